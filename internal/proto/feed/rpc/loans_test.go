package rpc

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/causal"
)

// wakeCold is a wake of a new process.
func (n *node) wakeCold(length time.Duration) {
	n.Graph = causal.New(n, wire.Direct{}, channel)
	n.client = New(n.client.Config, n, n.w.list)
	n.wake(length)
}

func (n *node) wake(length time.Duration) {
	n.client.Wake(n.w.now)
	n.look()
	n.w.run(length, nil)
	n.client.Sleep(n.w.now)
	n.endpoint.HangUp(n.w.now)
	n.w.run(20*time.Second, nil)
}

// refusedAuthor returns a phone with messages that the keepers refuse, and one without. Both sleep.
func refusedAuthor(w *world, refusal fleet.Refusal, count, size int) (ann, bob *node) {
	for _, k := range w.keepers {
		k.full = refusal
	}
	ann, bob = w.phone(), w.phone()
	ann.write(count, size)
	ann.client.Sleep(w.now)
	bob.client.Sleep(w.now)
	return ann, bob
}

func TestRefusedMessagesReachAPhoneThatIsNeverAwakeWithTheirHolder(t *testing.T) {
	for _, size := range []int{100, 8000} { // the second is more than a handler holds
		w := newWorld(t, 1)
		ann, bob := refusedAuthor(w, fleet.Full, 700, size)
		for i := 0; i < 40 && len(bob.log) < len(ann.log); i++ {
			ann.wakeCold(3 * time.Second)
			bob.wakeCold(3 * time.Second)
			if held := w.keepers[0].handler.loans.bytes; held > handlerLoans {
				t.Fatalf("a desk holds %d bytes", held)
			}
		}
		if len(bob.log) != 700 || len(w.keepers[0].log) > 0 || len(ann.unkept) != 700 {
			t.Errorf("of %d bytes each, Bob has %d, a keeper has logged %d, and %d are unkept", size, len(bob.log), len(w.keepers[0].log), len(ann.unkept))
		}
		if w.run(loanLife, nil); w.keepers[0].handler.loans.bytes > 0 || w.keepers[0].handler.noticeOfLoans(w.now) {
			t.Error("the loans outlast their life")
		}
	}
}

// Ann stays awake, so she makes no look of her own accord.
func TestAHolderThatStaysAwakeIsAskedToLend(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := refusedAuthor(w, fleet.Full, 100, 100)
	ann.client.Wake(w.now)
	ann.look()
	w.run(time.Minute, nil)
	var nudges Nudges
	for range 3 {
		bob.wakeCold(3 * time.Second)
		for seat, k := range w.keepers {
			if k.nudged > 0 {
				nudges.Receive(w.now, &mesh.Peer{Key: w.list.Keepers[seat].Key}, frame.KindNudge, ann.client)
			}
		}
		w.run(5*time.Second, nil)
	}
	if len(bob.log) != 100 {
		t.Errorf("Bob has %d of 100 messages", len(bob.log))
	}
}

func TestARevokedAccountGetsNoLoans(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := refusedAuthor(w, fleet.Revoked, 3, 100)
	for _, k := range w.keepers {
		k.summons.Unkept = ann.heads
	}
	for range 4 {
		ann.wakeCold(3 * time.Second)
		bob.wakeCold(3 * time.Second)
	}
	if len(bob.log) > 0 {
		t.Errorf("Bob has got %d messages", len(bob.log))
	}
}

func TestASlowLoanHoldsALookUpOnlyBriefly(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := w.phone(), w.phone()
	give(ann.chain(3, 60_000), ann)
	for _, k := range w.keepers {
		k.heads, k.downlink = ann.heads, 16_000 // they have expired
	}
	bob.wakeCold(time.Second)
	w.within(12, "the look", ann.look())
}

func TestLendingEndsOnceABranchIsTooLongToFollow(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := refusedAuthor(w, fleet.Full, 20_000, 1)
	for range 6 {
		ann.wakeCold(3 * time.Second)
		bob.wakeCold(time.Second)
	}
	before := ann.bytes
	if ann.wakeCold(3 * time.Second); ann.bytes-before > 1<<20 {
		t.Errorf("a further wake uploads %d bytes", ann.bytes-before)
	}
}
