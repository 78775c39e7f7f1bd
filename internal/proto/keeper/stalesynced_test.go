package keeper_test

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

// syncedWithout returns how long after a message is kept a client that lacks it last says that it is synced.
func syncedWithout(t *testing.T, sends bool, lost func(w *world, bob *node, p packet) bool) (last time.Duration) {
	w := newWorld(t)
	ann := w.attached(1)
	ann.keep("welcome")
	bob := fleetClientOf(ann, engine.Settings{})
	w.sleep(ann, bob)
	w.run(time.Minute)
	bob.visit()
	w.run(time.Second)
	w.drop(func(p packet) bool {
		return p.from == ann.phone.addr && p.to == bob.phone.addr || p.from == bob.phone.addr && p.to == ann.phone.addr || lost(w, bob.phone, p)
	})
	ann.phone.Wake(w.now)
	for range 3 {
		ann.send(strings.Repeat("x", 60_000))
	}
	id := ann.keep("last")
	for since := time.Duration(0); since < 30*time.Second && bob.State(id) == engine.Unknown; since += time.Second / 2 {
		if bob.Status().Synced {
			last = since
		}
		if sends {
			bob.send("hi")
		}
		w.run(time.Second / 2)
	}
	return last
}

func TestAClientWhoseDownloadStallsIsNotSynced(t *testing.T) {
	t.Parallel()
	for _, sends := range []bool{false, true} {
		for _, passed := range []int{3, 70, 130} {
			count := 0
			stalls := func(_ *world, bob *node, p packet) bool {
				long := p.to == bob.addr && len(p.data) > 600
				if long {
					count++
				}
				return long && count > passed
			}
			if last := syncedWithout(t, sends, stalls); last > 3*time.Second {
				t.Errorf("sending: %v; after %d packets it is synced for %v more", sends, passed, last)
			}
		}
	}
}

func TestAClientThatWatchesACutOffKeeperIsNotSynced(t *testing.T) {
	t.Parallel()
	for seat := range 3 {
		apart := func(w *world, bob *node, p packet) bool {
			k := w.keepers[seat].addr
			return p.to == k && p.from != bob.addr || p.from == k && p.to != bob.addr
		}
		if last := syncedWithout(t, false, apart); last > 3*time.Second {
			t.Errorf("with keeper %d cut off it is synced for %v", seat, last)
		}
	}
}

func TestAClientWhosePathDropsEveryLongPacket(t *testing.T) {
	t.Parallel()
	last := syncedWithout(t, false, func(_ *world, bob *node, p packet) bool { return p.to == bob.addr && len(p.data) > 600 })
	if last > 3*time.Second {
		t.Errorf("it is synced for %v", last)
	}
}
