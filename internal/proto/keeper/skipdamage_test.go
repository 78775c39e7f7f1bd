package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

func TestHistoryFromBeforeASkipIsFetchedAgainAfterDamage(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(n *node, log string){
		"a bad sector": func(n *node, log string) {
			file := must(n.disk.Open(log))
			must(file.WriteAt(make([]byte, 4096), 4096))
		},
		"a deleted log": func(n *node, log string) { must(0, n.disk.Remove(log)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			ann, bob := w.attached(1), w.attached(1)
			w.run(time.Second)
			w.onlyCallKeepers()
			had := append(ann.backlog(), bob.keep("his own"))
			w.reaches(10*time.Second, had[69], bob)
			w.reaches(10*time.Second, had[70], ann, bob)
			bob.pause(true)
			skipped := ann.backlog()
			ann.bulk()
			had = append(had, skipped[30], ann.backlog()[69])
			bob.previewID(skipped[30])
			bob.skip()
			bob.pause(false)
			whole := func() bool { return !slices.ContainsFunc(had, func(id wire.ID) bool { return !bob.Holds(id) }) }
			w.within(10*time.Second, "the first catch-up", whole)
			ann.pause(true)
			w.run(time.Minute)
			w.hold = nil

			bob = bob.restart() // this empties the journal
			w.run(time.Second)
			for _, name := range bob.phone.disk.Files() {
				if strings.HasSuffix(name, ".log") {
					damage(bob.phone, name)
				}
			}
			if bob = bob.restart(); whole() {
				t.Fatal("the damage has taken nothing")
			}
			w.within(3*time.Minute, "the return of all that he had", whole)
			if w.run(time.Minute); bob.Holds(skipped[29]) || bob.Holds(skipped[69]) {
				t.Error("he has fetched the backlog too")
			}
		})
	}
}
