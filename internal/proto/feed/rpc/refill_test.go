package rpc

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/shared/linkplan"
)

// wantBack makes gaps of some bundles. The given keepers hold them, but no head leads to them.
func (n *node) wantBack(history []*wire.Bundle, holders ...*node) {
	give(history, holders...)
	for _, k := range holders {
		k.heads = nil
	}
	n.client.Refills = func() (gaps []wire.ID) {
		for _, b := range history {
			gaps = append(gaps, b.ID)
		}
		return slices.DeleteFunc(gaps, n.Has)
	}
}

// Each run starts a new client, so only what was stored carries over. The app stops as soon as its Sync has ended.
func TestBriefWakesOnAThinLineRefillAGap(t *testing.T) {
	for _, c := range []struct{ size, bytesPerSecond int }{{10_000, 25_000}, {60_000, 50_000}, {60_000, 12_500}} {
		w := newWorld(t, 1)
		bob := w.phone()
		history := bob.chain(10, c.size)
		bob.wantBack(history, w.keepers...)
		bob.downlink = c.bytesPerSecond
		allowed := 10 * c.size / longBundle // each run must add at least one part
		for runs := 0; len(bob.client.Refills()) > 0; runs++ {
			if runs == allowed {
				t.Fatalf("%+v: %d gaps are left after %d runs", c, len(bob.client.Refills()), runs)
			}
			bob.Graph, bob.client = causal.New(bob, wire.Direct{}, channel), New(bob.client.Config, bob, w.list)
			bob.client.Wake(w.now)
			if !w.run(3*time.Second, bob.look()) {
				t.Fatalf("%+v: the refill has held up a Sync", c)
			}
			bob.client.Sleep(w.now)
			w.run(time.Minute, nil)
		}
	}
}

func TestARefillGoesOnAfterItsLookHasEnded(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	bob.wantBack(bob.chain(40, 10_000), w.keepers...)
	bob.downlink = 50_000
	bob.look()
	if !w.run(time.Minute, func() bool { return len(bob.client.Refills()) == 0 }) {
		t.Fatalf("%d gaps are left", len(bob.client.Refills()))
	}
}

func TestAClientLinksForAGapOnlyIfTheKeepersLackIt(t *testing.T) {
	for holders, links := range []bool{0: true, 3: false} {
		if holders == 1 { // which two keepers answer first is left open
			continue
		}
		w := newWorld(t, 1)
		bob := w.phone()
		bob.wantBack(bob.chain(3, 100), w.keepers[:holders]...)
		w.within(20, "the look", bob.look())
		var needs linkplan.List
		if bob.client.Needs(&needs, false); (needs != linkplan.List{}) != links {
			t.Errorf("with %d keepers that hold the gaps, its needs are %+v", holders, needs)
		}
	}
}

// One request names 256 IDs, and nobody holds the lowest 300.
func TestAClientAsksForAllOfManyGaps(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	held := bob.chain(5, 100)
	bob.wantBack(held, w.keepers...)
	lacking := bob.client.Refills
	bob.client.Refills = func() []wire.ID {
		gaps := lacking()
		for i := range 300 {
			gaps = append(gaps, wire.ID{Height: 1, Hash: [wire.HashSize]byte{0, 0, byte(i), byte(i >> 8)}})
		}
		return gaps
	}
	bob.look()
	if !w.run(time.Minute, func() bool { return len(lacking()) == 0 }) {
		t.Fatalf("%d of the gaps that keepers hold are left", len(lacking()))
	}
}
