package mesh

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestALeaverIsUnlistedThoughItsFirstWordsAreLost(t *testing.T) {
	for name, before := range map[string]func(*member){
		"awake":       func(*member) {},
		"paused":      func(m *member) { m.Sleep(m.host.w.now) },
		"moved":       func(m *member) { m.host.move() },
		"registering": func(m *member) { m.registerAgain(m.host.w.now); m.host.w.run(time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(t *testing.T, w *world) {
				leaver := w.phone(link.Hidden).join(0)
				w.run(time.Minute)
				w.cut = func(from, _ *host) bool { return from == leaver.host }
				before(leaver)
				leaver.Leave(w.now)
				w.run(10 * time.Second)
				w.cut = nil
				w.within(3*time.Minute, "answered", func() bool { return len(leaver.node.deletions) == 0 })
				next := w.phone(link.Hidden).join(0)
				if w.run(10 * time.Second); !next.rendezvous.lonely || slices.Contains(next.rendezvous.seniors, leaver.id) {
					t.Error("the introducer still names it")
				}
			})
		})
	}
}
