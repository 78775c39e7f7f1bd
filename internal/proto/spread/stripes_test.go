package spread_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/spread"
)

func sibling(p *mesh.Peer) { p.Colour = 0 }

// relay returns a relay with two leaves and a sibling as its children, and ten more siblings.
func relay(t *testing.T) (r *rig, leaves, ordering, others []*mesh.Peer) {
	r = ready(t)
	leaves, ordering, others = r.children(2, 1, leaf), r.children(1, 1, sibling), r.children(10, 0, sibling)
	for _, p := range r.peers {
		r.say(p, func(o *frame.Order) { o.Flags = frame.OrderFed })
	}
	r.stream(time.Second, bundleBytes)
	r.reset()
	return r, leaves, ordering, others
}

func TestStripeGoesOnOnceAndSignedOnlyToSiblings(t *testing.T) {
	r, leaves, ordering, others := relay(t)
	b := r.packed(bundleBytes)
	for range 2 {
		r.Stripe(r.now, r.peers[0], stripe(r.publisher, b, 0, 5), false)
	}
	r.Arrived(r.now, spread.Arrival{Bundle: b, Striped: true})
	r.expect("plain to the leaves", r.sum(leaves, plain), 2, 2)
	r.expect("signed to the sibling", r.sum(ordering, signed), 1, 1)
	r.expect("all else", r.sum(leaves, signed)+r.sum(ordering, plain)+r.sum(others, signed), 0, 0)
}

func TestSeedGoesToAllSiblings(t *testing.T) {
	r, _, _, others := relay(t)
	r.Stripe(r.now, r.peers[1], stripe(r.publisher, r.packed(bundleBytes), 0, 0), false)
	r.expect("signed to siblings that have not ordered it", r.sum(others, signed), 10, 10)
}

func TestNothingUnverifiedIsRelayed(t *testing.T) {
	r, _, _, _ := relay(t)
	f := stripe(r.publisher, r.packed(bundleBytes), 0, 0)
	r.Piece(r.peers[0], f.Piece)
	f.Signature[0]++
	r.Stripe(r.now, r.peers[0], f, false)
	r.wait(time.Second)
	r.expect("pieces relayed", r.sum(r.peers, plain)+r.sum(r.peers, signed), 0, 0)
	r.expect("rejected", int(r.Counters.Rejected), 1, 1)
}

func TestMissedStripeIsCutFromTheBundleWhileItIsFresh(t *testing.T) {
	r, leaves, _, _ := relay(t)
	r.Arrived(r.now, spread.Arrival{Bundle: r.packed(bundleBytes), Striped: true, Age: time.Second})
	r.expect("pieces of a stale bundle", r.sum(leaves, plain), 0, 0)
	r.Arrived(r.now, spread.Arrival{Bundle: r.packed(3 * piece.MaxStriped * 9 / 10), Striped: true, Holders: leaves[1:]})
	if r.deliver(); !slices.Equal(r.neighbours[leaves[0]].plain, []int{0, 16, 32}) || r.sum(leaves[1:], plain) > 0 {
		t.Errorf("the leaves get %v and %v", r.neighbours[leaves[0]].plain, r.neighbours[leaves[1]].plain)
	}
}

func TestLiarCannotUseUpARelay(t *testing.T) {
	r, leaves, _, _ := relay(t)
	honest := func() {
		b := r.packed(bundleBytes)
		r.Stripe(r.now, r.peers[0], stripe(r.publisher, b, 0, 5), false)
		r.Arrived(r.now, spread.Arrival{Bundle: b, Striped: true})
	}
	honest()
	r.reset()
	for i := range 300 { // under ever new keys, each time with more than it has paid for
		small, large := r.packed(300), r.packed(2*piece.MaxStriped)
		large.ID = small.ID
		r.Stripe(r.now, r.peers[1], stripe(keyOf(byte(3+i%250)), small, 0, 5), false)
		r.Stripe(r.now, r.peers[1], stripe(keyOf(byte(3+i%250)), large, 16, 5), false)
	}
	r.expect("false pieces relayed", r.sum(leaves[:1], plain), 1, 130)
	r.reset()
	before := r.Counters.OverQuota
	for range 300 {
		honest()
	}
	r.expect("true pieces turned away", int(r.Counters.OverQuota-before), 0, 0)
}

func TestSeedsFollowTheLossAndTheUplink(t *testing.T) {
	for _, c := range []struct {
		loss, uplink float64
		least, most  int
	}{{0, 10 * mbit, 16, 16}, {0.15, 10 * mbit, 38, 48}, {0.15, 4 * mbit, 32, 36}, {0.15, 1.4 * mbit, 16, 17}} {
		r := ready(t)
		r.loss = c.loss
		r.uplink(c.uplink)
		for range 200 {
			r.reset()
			r.Publish(r.now, r.packed(bundleBytes))
			r.wait(gap)
		}
		r.expect("seeds", r.sum(r.peers, signed), c.least, c.most)
		for _, p := range r.peers {
			if got := r.neighbours[p].signed; len(got) == 0 || got[0] != p.Colour {
				t.Errorf("the relay of colour %d gets %v", p.Colour, got)
			}
		}
	}
}

func TestNewPublisherSeedsByTheRateOfTheStreamThatItTakesOver(t *testing.T) {
	r := ready(t)
	r.stream(5*time.Second, bundleBytes)
	r.reset()
	r.Publish(r.now, r.packed(bundleBytes))
	r.expect("seeds", r.sum(r.peers, signed), 38, 44)
}

func TestAnyMemberStripesAMessageOfAnySizeOnce(t *testing.T) {
	r := ready(t)
	b := r.solo(wire.MaxPayload)
	r.Publish(r.now, b)
	r.expect("seeds", r.sum(r.peers, signed), 144, 160)
	r.reset()
	r.Publish(r.now, b)
	r.expect("copies the second time", r.sum(r.peers, signed)+r.sum(r.peers, pushes), 0, 0)
	r.expect("offers", r.sum(r.peers, offers), 4, 4)
}

func TestStreamGoesOverTiesUntilANeighbourIsFed(t *testing.T) {
	r := ready(t)
	for _, c := range []struct {
		flags  frame.OrderFlags
		pushes int
	}{{0, 4 * 11}, {frame.OrderFed, 0}} {
		for _, p := range r.peers {
			r.say(p, func(o *frame.Order) { o.Flags = c.flags })
		}
		r.stream(time.Second, bundleBytes)
		r.reset()
		r.stream(gap, bundleBytes)
		r.expect("pieces pushed", r.sum(r.peers, pushes), c.pushes, c.pushes)
	}
}
