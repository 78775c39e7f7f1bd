package rpc

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
)

// startUntilItHas allows the phone 40 runs of 2 s.
func (n *node) startUntilItHas(id wire.ID) {
	w := n.w
	w.Helper()
	for runs := 0; !n.Has(id); runs++ {
		if runs == 40 {
			w.Fatalf("the log has %d messages", len(n.ids))
		}
		n.Graph, n.client = causal.New(n, wire.Direct{}, channel), New(n.client.Config, n, w.list)
		n.client.Wake(w.now)
		w.run(2*time.Second, n.look())
		n.client.Sleep(w.now)
		w.run(time.Minute, nil)
	}
}

// The backlog begins far under the top of Bob's log, and is longer than a run.
func TestBriefWakesReachTheEndOfADeepBranch(t *testing.T) {
	for _, own := range []int{50, 3000} {
		w := newWorld(t, 1)
		bob := w.phone()
		backlog := bob.chain(8000, 200)
		give(backlog, w.keepers...)
		give(bob.chain(own, 10), append(w.keepers, bob)...)
		bob.downlink = 250_000
		bob.startUntilItHas(backlog[len(backlog)-1].ID)
	}
}

// The line carries the backlog in 16 s.
func TestBriefWakesOnAThinLineAddUp(t *testing.T) {
	for _, size := range []int{100, 2000, 30_000} {
		w := newWorld(t, 1)
		bob := w.phone()
		backlog := bob.chain(1_000_000/(size+130), size)
		give(backlog, w.keepers...)
		bob.downlink = 62_500
		bob.startUntilItHas(backlog[len(backlog)-1].ID)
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
		ann.client.Wake(w.now)
		w.run(2*time.Second, nil)
		ann.client.Sleep(w.now)
		w.run(time.Minute, nil)
	}
	if ann.thin.Up {
		t.Error("the next deposit would begin with small pages")
	}
}

func TestABusyKeeperStillDeniesWhatItLacks(t *testing.T) {
	w := newWorld(t, 1)
	bob, k := w.phone(), w.keepers[0]
	backlog := bob.chain(3, 50_000)
	give(backlog[:2], k)
	for i, want := range []byte{pageWhole, pageBusy, pageWhole} {
		var forms []byte
		if i > 0 {
			k.allowance.swampedUntil = mono.Never
		}
		bob.client.call(w.now, 0, kindFetch, fetch{named: []wire.ID{backlog[i].ID}}.append(nil), func(_ mono.Time, _ standing, rest *wire.Reader) {
			forms = append(forms, rest.Byte())
		})
		if w.within(20, "the answer", func() bool { return len(forms) > 0 }); forms[0] != want {
			t.Errorf("answer %d has the form %d, want %d", i, forms[0], want)
		}
	}
}
