package visit

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/causal"
)

// The line carries the backlog in 16 s, and each wake is a start that lasts 2 s.
func TestBriefWakesOnAThinLineAddUp(t *testing.T) {
	for _, size := range []int{100, 2000, 30_000} {
		w := newWorld(t, 1)
		bob := w.phone()
		backlog := bob.chain(1_000_000/(size+130), size)
		give(backlog, w.keepers...)
		bob.downlink = 62_500
		wakes := 0
		for ; !bob.Has(backlog[len(backlog)-1].ID); wakes++ {
			if wakes == 40 {
				t.Fatalf("%d of %d messages have come", len(bob.ids), len(backlog))
			}
			bob.Graph, bob.visitor = causal.New(bob, wire.Direct{}, channel), New(bob.visitor.Config, bob, w.list)
			bob.visitor.Wake(w.now)
			w.run(2*time.Second, bob.look())
			bob.visitor.Sleep(w.now)
			w.run(time.Minute, nil)
		}
		if t.Log(size, wakes); bob.thin.Down {
			t.Error("the next catch-up would begin with small pages")
		}
	}
}

// The keepers' downlinks stand in for her uplink, since she sends to one at a time. A usual page would take 4 s.
func TestBriefWakesOnAThinLineEmptyTheOutbox(t *testing.T) {
	w := newWorld(t, 1)
	for _, k := range w.keepers {
		k.downlink = 31_250
	}
	ann := w.phone()
	ann.write(100, 2000)
	for wakes := 0; !ann.allKept(); wakes++ {
		if wakes == 30 {
			t.Fatalf("%d messages are left", len(ann.unkept))
		}
		ann.visitor.Wake(w.now)
		w.run(2*time.Second, nil)
		ann.visitor.Sleep(w.now)
		w.run(time.Minute, nil)
	}
	if ann.thin.Up {
		t.Error("the next deposit would begin with small pages")
	}
}
