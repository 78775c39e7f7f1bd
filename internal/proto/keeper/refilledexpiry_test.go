package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/unmet"
)

func TestExpiredHistoryStaysGoneFromRefilledKeepersOnceAMessageFollows(t *testing.T) {
	for wiped := range 4 {
		w := newWorld(t)
		ann := w.attached(1)
		for range 40 {
			ann.send("older news")
		}
		old := ann.keep("old news")
		w.run(15 * time.Second)
		ann.phone.Sleep(w.now)
		w.change(func(l *fleet.List) { l.Policy.RetainAge = 30 * time.Second })
		w.run(time.Minute)
		for _, k := range w.keepers[:wiped] {
			k.wipe()
			w.run(time.Second)
			w.within(5*time.Second, "the refill", k.ready)
		}
		ann = ann.reopened()
		ann.phone.Wake(w.now)
		for range 3 {
			ann.keep("news")
			w.run(5 * time.Second)
		}
		if slices.ContainsFunc(w.keepers, func(k *node) bool { return k.Channel(ann.ID()).Bundle(old) != nil }) {
			t.Errorf("with %d refilled, it is back", wiped)
		}
	}
}

func TestAMemberThatIsBehindBringsRefilledKeepersNoExpiredHistory(t *testing.T) {
	for _, wiped := range []int{1, 3} {
		for _, writes := range []bool{false, true} {
			w := newWorld(t)
			ann, bob := w.attached(1), w.attached(1)
			for range 100 {
				ann.send("older news")
			}
			ann.keep("old news")
			w.run(15 * time.Second)
			bob.phone.Node = nil
			ann.keep("the line that Bob misses")
			ann.phone.Node = nil
			w.change(func(l *fleet.List) { l.Policy.RetainAge = 30 * time.Second })
			w.run(time.Minute)
			for _, k := range w.keepers[:wiped] {
				k.wipe()
				w.run(time.Second)
				w.within(5*time.Second, "the refill", k.ready)
			}
			bob = bob.restart()
			for range 3 {
				if writes {
					bob.keep("news")
				}
				w.run(5 * time.Second)
			}
			c := w.keepers[0].Channel(bob.ID())
			count := c.End().Index - c.First().Index
			unmet.Bound(t, count <= 10, "a refilled keeper has no cut of what has expired: with %d refilled and writes %v, it has %d messages", wiped, writes, count)
		}
	}
}
