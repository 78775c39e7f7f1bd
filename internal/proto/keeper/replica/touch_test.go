package replica

import (
	"testing"
	"time"
)

// The two that a keeper no longer hears can keep a ban or a message, which the one that it hears knows nothing of.
func TestTheWordOfAnEmptySiblingAloneInformsNobody(t *testing.T) {
	for name, empty := range map[string]func(w *world, c *keeper) *keeper{
		"a newcomer": (*world).replace,
		"a lost folder": func(_ *world, c *keeper) *keeper {
			c.disk = emptyDisk()
			c.start()
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := trio(t)
			w.run(time.Second)
			w.sever(a, b, true)
			w.sever(a, c, true)
			d := empty(w, c)
			w.sever(d, b, true)
			w.sever(d, c, true)
			w.sever(d, d, false)
			w.sever(d, a, false)
			if w.run(lease + time.Second); a.seats.Informed(w.now, room) || a.seats.KeepsUp(w.now, room) {
				t.Errorf("informed: %v, keeps up: %v", a.seats.Informed(w.now, room), a.seats.KeepsUp(w.now, room))
			}
			clear(w.cut)
			if w.run(10 * time.Second); !a.seats.Informed(w.now, room) || !a.seats.KeepsUp(w.now, room) {
				t.Error("it does not recover")
			}
		})
	}
}

func TestAKeeperStaysInformedWhileItsDeadSiblingIsReplaced(t *testing.T) {
	w, a, _, c := trio(t)
	w.run(time.Second)
	c.seats = nil
	w.run(10 * time.Second)
	w.replace(c)
	for range 500 {
		if w.run(10 * time.Millisecond); !a.seats.Informed(w.now, room) {
			t.Fatalf("it is not informed at %v", w.now)
		}
	}
}
