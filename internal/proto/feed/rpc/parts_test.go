package rpc

import (
	"testing"
	"time"
)

func TestALongMessageIsFetchedOverSeveralColdWakes(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := w.phone(), w.phone()
	give(ann.write(1, 60_000), w.keepers...)
	give(ann.write(1, 100), w.keepers...)
	bob.downlink = 16_000
	for range 14 {
		bob.wakeCold(2 * time.Second)
	}
	if len(bob.log) != 2 || bob.thin.Part.Bytes != "" {
		t.Errorf("Bob has %d messages, and stores a part of %d bytes", len(bob.log), len(bob.thin.Part.Bytes))
	}
}

func TestALongMessageIsDepositedOverSeveralColdWakes(t *testing.T) {
	w := newWorld(t, 1)
	for _, k := range w.keepers {
		k.downlink = 16_000
	}
	ann := w.phone()
	ann.write(1, 100)
	ann.write(1, 60_000)
	ann.write(1, 100)
	for range 12 {
		ann.wakeCold(2 * time.Second)
	}
	if !ann.allKept() {
		t.Errorf("%d messages are not kept", len(ann.unkept))
	}
}

// Pages that span too many heights are cut short, and those above the first are then parked in vain.
func TestLaterWakesKnowHowDenseTheBacklogIs(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(bob.chain(2000, 2000), w.keepers...)
	w.loss = 0.15
	for range 15 {
		bob.wakeCold(10 * trip)
	}
	if len(bob.log) != 2000 {
		t.Errorf("Bob has %d messages", len(bob.log))
	}
}

func TestABranchUnderTheStartIsFetchedOverSeveralWakes(t *testing.T) {
	for _, c := range []struct{ count, size, since int }{{1, 60_000, 5}, {3, 60_000, 3000}, {20, 5000, 5}} {
		w := newWorld(t, 1)
		ann, cay := w.sleeper(nil), w.sleeper(nil)
		history := ann.chain(100+c.since, 10)
		bob := w.sleeper(history)
		bob.floor, bob.downlink = 100, 16_000
		give(append(history, cay.chain(c.count, c.size)...), append(w.keepers, ann)...)
		for range 15 {
			give(ann.chain(1, 10), append(w.keepers, ann)...)
			bob.wake(3 * time.Second)
		}
		if !bob.hasAllOf(ann) {
			t.Errorf("%+v: Bob lacks %d messages", c, len(ann.log)-len(bob.log))
		}
	}
}

// Each wake's first pass brings only the head of the branch.
func TestAShortPageDoesNotProveThatALineIsWide(t *testing.T) {
	w := newWorld(t, 1)
	ann := w.sleeper(nil)
	history := ann.chain(20, 10)
	bob, cay := w.sleeper(history), w.sleeper(history[:5])
	give(append(history, cay.chain(1, 60_000)...), append(w.keepers, ann)...)
	give(ann.chain(1, 10), append(w.keepers, ann)...)
	bob.downlink = 16_000
	for range 15 {
		bob.wakeCold(3 * time.Second)
	}
	if !bob.hasAllOf(ann) {
		t.Errorf("Bob lacks %d messages", len(ann.log)-len(bob.log))
	}
}
