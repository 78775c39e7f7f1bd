package keeper_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

func TestShortWakesOnAThinLineAddUpToALongRecord(t *testing.T) {
	t.Parallel()
	for _, cold := range []bool{false, true} {
		w := newOwnedWorld(t)
		bob := w.sleeper()
		w.mod.phone.Sleep(w.now)
		w.redactMany(1, 7000) // 140 KB
		w.mod.callIn()
		offered, freeAt := 0, w.now
		w.hold = func(p packet) bool { // Bob's line passes 16 KB a second of long packets, and loses what exceeds it
			if len(p.data) > 600 && p.to == bob.phone.addr {
				if freeAt.Sub(w.now) > 500*time.Millisecond {
					clear(p.data)
				} else {
					offered, freeAt = offered+len(p.data), max(freeAt, w.now).Add(time.Duration(len(p.data))*time.Second/16_000)
				}
			}
			return false
		}
		for wakes := 0; len(must(bob.Policy()).Redactions(wire.PostID{1})) == 0; wakes++ {
			if wakes == 10 { // each wake passes 40 KB
				t.Fatalf("cold: %v: the wakes do not add up, although %d bytes have come", cold, offered)
			}
			bob.wakeFor(2*time.Second, cold)
		}
	}
}
