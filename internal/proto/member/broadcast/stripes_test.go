package broadcast_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/broadcast"
	"kestrel.example/skein/internal/unmet"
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
	b := r.aligned(bundleBytes)
	for range 2 {
		r.Stripe(r.now, r.peers[0], stripe(r.publisher, b, 0, 5), false)
	}
	r.Arrived(r.now, broadcast.Arrival{Bundle: b, Striped: true})
	r.expect("plain to the leaves", r.sum(leaves, plain), 2, 2)
	r.expect("signed to the sibling", r.sum(ordering, signed), 1, 1)
	r.expect("all else", r.sum(leaves, signed)+r.sum(ordering, plain)+r.sum(others, signed), 0, 0)
}

func TestSeedGoesToAllSiblings(t *testing.T) {
	r, _, _, others := relay(t)
	r.Stripe(r.now, r.peers[1], stripe(r.publisher, r.aligned(bundleBytes), 0, 0), false)
	r.expect("signed to siblings that have not ordered it", r.sum(others, signed), 10, 10)
}

func TestNothingUnverifiedIsRelayed(t *testing.T) {
	r, _, _, _ := relay(t)
	f := stripe(r.publisher, r.aligned(bundleBytes), 0, 0)
	r.Piece(r.now, r.peers[0], f.Piece)
	f.Signature[0]++
	r.Stripe(r.now, r.peers[0], f, false)
	r.wait(time.Second)
	r.expect("pieces relayed", r.sum(r.peers, plain)+r.sum(r.peers, signed), 0, 0)
	r.expect("rejected", int(r.Counters.Rejected), 1, 1)
}

func TestMissedStripeIsCutFromTheBundleWhileItIsFresh(t *testing.T) {
	r, leaves, _, _ := relay(t)
	r.Arrived(r.now, broadcast.Arrival{Bundle: r.aligned(bundleBytes), Striped: true, Age: time.Second})
	r.expect("pieces of a stale bundle", r.sum(leaves, plain), 0, 0)
	r.Arrived(r.now, broadcast.Arrival{Bundle: r.aligned(3 * 8 * piece.MaxLen * 9 / 10), Striped: true, Holders: leaves[1:]})
	if r.deliver(); !slices.Equal(r.neighbours[leaves[0]].plain, []int{0, 16, 32}) || r.sum(leaves[1:], plain) > 0 {
		t.Errorf("the leaves get %v and %v", r.neighbours[leaves[0]].plain, r.neighbours[leaves[1]].plain)
	}
}

func TestLiarCannotUseUpARelay(t *testing.T) {
	r, leaves, _, _ := relay(t)
	honest := func() {
		b := r.aligned(bundleBytes)
		r.Stripe(r.now, r.peers[0], stripe(r.publisher, b, 0, 5), false)
		r.Arrived(r.now, broadcast.Arrival{Bundle: b, Striped: true})
	}
	honest()
	r.reset()
	for i := range 300 { // under ever new keys, each time with more than it has paid for
		small, large := r.aligned(300), r.packed(2*8*piece.MaxLen)
		large.ID = small.ID
		r.Stripe(r.now, r.peers[1], stripe(keyOf(byte(3+i%250)), small, 0, 5), false)
		r.Stripe(r.now, r.peers[1], stripe(keyOf(byte(3+i%250)), large, 16, 5), false)
	}
	r.expect("false pieces relayed", r.sum(leaves[:1], plain), 1, 50)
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
	}{{0, 10 * mbit, 7, 7}, {0.15, 10 * mbit, 28, 33}, {0.15, 4 * mbit, 23, 25}, {0.15, 1.4 * mbit, 14, 14}} {
		r := ready(t)
		r.loss = c.loss
		r.uplink(c.uplink)
		for range 200 {
			r.reset()
			r.Publish(r.now, r.packed(bundleBytes))
			r.wait(gap)
		}
		r.expect("seeds", r.sum(r.peers, signed), c.least, c.most)
		for range 20 { // each bundle uses only some of the stripes
			r.Publish(r.now, r.packed(bundleBytes))
			r.wait(gap)
		}
		for _, p := range r.peers {
			if got := r.neighbours[p].signed; len(got) == 0 || slices.ContainsFunc(got, func(stripe int) bool { return stripe != p.Colour }) {
				t.Errorf("the relay of colour %d gets %v", p.Colour, got)
			}
		}
	}
}

func TestAServerSpendsNoMoreOnSeedsThanItsRateForThem(t *testing.T) {
	seeds := func(rate float64) int {
		r := ready(t)
		for i := range 7 * piece.Stripes {
			r.link(i % piece.Stripes)
		}
		r.uplink(100 * mbit)
		r.Set(r.now, broadcast.Setting{Members: 2000, Crewed: true, Seeds: 8, StreamRate: rate})
		for range 200 {
			r.reset()
			r.Publish(r.now, r.packed(bundleBytes))
			r.wait(gap)
		}
		return r.sum(r.peers, signed)
	}
	if free, bounded := seeds(0), seeds(3*bundleBytes/gap.Seconds()); bounded > 3*7 || free < 8*7 {
		t.Errorf("a bundle of seven pieces gets %d seeds at three times the stream's rate, and %d with no bound", bounded, free)
	}
}

func TestAServerRelaysNoMoreThanItsRateForTheStream(t *testing.T) {
	r := ready(t)
	r.uplink(1000 * mbit)
	r.Set(r.now, broadcast.Setting{Members: 2000, Crewed: true, StreamRate: 10 * mbit})
	children := r.children(100, piece.All, symmetric)
	r.stream(2*time.Second, bundleBytes)
	r.expect("slots granted", r.sum(children, granted), 100, 200)
}

func TestSeedsGoAgainTwiceAfterAnOutage(t *testing.T) {
	for mute, again := range map[int]int{2: 0, piece.Stripes: 2 * 14} {
		r := ready(t)
		r.uplink(mbit)
		r.loss = 0.15
		for _, p := range r.peers[:mute] {
			r.neighbours[p].mute = true
		}
		r.Publish(r.now, r.packed(bundleBytes))
		r.reset()
		r.wait(5 * time.Second)
		r.expect("seeds sent again", r.sum(r.peers, signed), again, again)
	}
}

func TestOnlyASeedIsAcknowledged(t *testing.T) {
	r := ready(t)
	b := r.aligned(bundleBytes)
	r.Stripe(r.now, r.peers[1], stripe(r.publisher, b, 0, 0), false)
	r.Stripe(r.now, r.peers[2], stripe(r.publisher, b, 0, 1), false)
	acks := func(n *neighbour) int { return n.acks }
	r.expect("acks to the publisher", r.sum(r.peers[1:2], acks), 1, 1)
	r.expect("acks in all", r.sum(r.peers, acks), 1, 1)
}

func TestNewPublisherSeedsByTheRateOfTheStreamThatItTakesOver(t *testing.T) {
	r := ready(t)
	r.stream(5*time.Second, bundleBytes)
	r.reset()
	r.Publish(r.now, r.packed(bundleBytes))
	r.expect("seeds", r.sum(r.peers, signed), 33, 39)
}

func TestAnyMemberStripesAMessageOfAnySizeOnce(t *testing.T) {
	r := ready(t)
	b := r.solo(wire.MaxPayload)
	r.Publish(r.now, b)
	r.expect("seeds", r.sum(r.peers, signed), 104, 120)
	unmet.Bound(t, r.sum(r.peers, signed) >= 144, "the largest message gets %d seeds, want at least 144", r.sum(r.peers, signed))
	r.reset()
	r.Publish(r.now, b)
	r.expect("copies the second time", r.sum(r.peers, signed)+r.sum(r.peers, pushes), 0, 0)
	r.expect("offers", r.sum(r.peers, offers), 4, 4)
}

func TestStreamIsOfferedOverTiesUntilANeighbourIsFed(t *testing.T) {
	r := ready(t)
	for _, c := range []struct {
		flags  frame.OrderFlags
		offers int
	}{{0, 4}, {frame.OrderFed, 0}} {
		for _, p := range r.peers {
			r.say(p, func(o *frame.Order) { o.Flags = c.flags })
		}
		r.stream(time.Second, bundleBytes)
		r.reset()
		r.stream(gap, bundleBytes)
		r.expect("offers", r.sum(r.peers, offers), c.offers, c.offers)
	}
}

func TestChildGetsOnlyThePiecesThatItsLossCallsFor(t *testing.T) {
	for _, c := range []struct {
		loss         float64
		size, pieces int
	}{{0.02, bundleBytes, 7}, {0.17, bundleBytes, 11}, {0.32, bundleBytes, 15}, {0.17, 400, 3}, {0.17, 1200, 4}, {0.02, 60_000, 69}, {0.17, 60_000, 90}} {
		r := ready(t)
		child := r.children(1, piece.All, leaf)
		r.say(child[0], func(o *frame.Order) { o.Misses = piece.LossOf(c.loss) })
		r.wait(time.Second)
		r.reset()
		r.stream(gap, c.size)
		r.expect("pieces", r.sum(child, plain), c.pieces, c.pieces)
	}
}

// small returns a member of a busy channel of five.
func small(t *testing.T) *rig {
	r := quiet(t)
	r.Set(r.now, broadcast.Setting{Members: 5, Crewed: true})
	for colour := range 4 {
		r.link(1 + colour)
	}
	r.wait(5 * time.Second)
	return r
}

func TestSmallChannelsPublisherDealsOneCopyByUplink(t *testing.T) {
	r := small(t)
	r.loss = 0
	for i, p := range r.peers {
		r.say(p, func(o *frame.Order) { o.Standing.Uplink, o.Flags = []float64{1, 1, 2, 4}[i]*mbit, frame.OrderFed })
	}
	r.reset()
	r.Publish(r.now, r.solo(60_000))
	r.expect("pieces in all", r.sum(r.peers, signed), 65, 72)
	r.expect("to the weakest", r.sum(r.peers[:1], signed), 8, 10)
	r.expect("to the strongest", r.sum(r.peers[3:], signed), 32, 40)
}

func TestSmallChannelDealsAsSoonAsItIsLinkedAndUntilItDoubles(t *testing.T) {
	r := quiet(t)
	r.Set(r.now, broadcast.Setting{Members: 5, Crewed: true})
	for colour := range 4 {
		r.link(1 + colour)
	}
	r.wait(gap)
	if r.Floods() {
		t.Error("it floods although all members are linked")
	}
	r.stream(time.Second, bundleBytes)
	for _, members := range []int{25, 40} {
		r.Set(r.now, broadcast.Setting{Members: members, Crewed: true})
		r.wait(gap)
		if got := r.Wishes().Members <= mesh.FullyLinked; got != (members == 25) {
			t.Errorf("at %d members, links to all are wished for: %v", members, got)
		}
	}
}

func TestDealtPieceGoesToAllOtherNeighboursAndEndsTheirOrders(t *testing.T) {
	r := small(t)
	r.expect("stripes ordered at first", r.sum(r.peers, wanted), piece.Stripes, piece.Stripes)
	for range 20 {
		r.reset()
		b := r.packed(bundleBytes)
		for index := range piece.Stripes {
			f := stripe(r.publisher, b, index, 0)
			f.Seeds = 0
			r.Stripe(r.now, r.peers[0], f, false)
		}
		r.Arrived(r.now, broadcast.Arrival{Bundle: b, Striped: true})
		r.expect("pieces to the others", r.sum(r.peers[1:], plain), 3*piece.Stripes, 3*piece.Stripes)
		r.expect("pieces back to the publisher", r.sum(r.peers[:1], plain), 0, 0)
		r.wait(gap)
	}
	r.expect("stripes ordered later", r.sum(r.peers, wanted), 0, 0)
	r.wait(time.Minute)
	r.expect("stripes ordered after a silence", r.sum(r.peers, wanted), piece.Stripes, piece.Stripes)
}

func TestOnlyNeighbourIsPushedOneCopyOfAnyBundle(t *testing.T) {
	r := quiet(t)
	r.loss = 0
	r.link(1)
	r.wait(time.Second)
	r.Publish(r.now, r.solo(60_000))
	r.expect("pieces pushed", r.sum(r.peers, pushes), 65, 65)
}

func TestMemberThatAbstainsIsDealtNothing(t *testing.T) {
	r := small(t)
	r.say(r.peers[1], func(o *frame.Order) { o.Flags = frame.OrderAbstains })
	r.reset()
	f := stripe(r.publisher, r.packed(bundleBytes), 0, 0)
	f.Seeds = 0
	r.Stripe(r.now, r.peers[0], f, false)
	r.Publish(r.now, r.packed(bundleBytes))
	r.expect("pieces", r.sum(r.peers[1:2], plain)+r.sum(r.peers[1:2], signed), 0, 0)
}
