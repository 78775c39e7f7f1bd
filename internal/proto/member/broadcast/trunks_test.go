package broadcast_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/broadcast"
)

// siblings adds so many strong relays of the member's colour, whose round trips are near.
func (r *rig) siblings(count int, near time.Duration, changes ...func(*mesh.Peer)) (added []*mesh.Peer) {
	for range count {
		p := r.link(0, changes...)
		r.say(p, func(o *frame.Order) { o.Standing = frame.Standing{Uplink: 10 * mbit, Near: near, Slots: 39, Load: 39} })
		added = append(added, p)
	}
	return added
}

func TestOnlyTheNearestStrongRelayOfAVeryLargeChannelBecomesATrunk(t *testing.T) {
	for when, c := range map[string]struct {
		change func(*rig)
		want   mesh.Demand
	}{
		"as the nearest":          {func(*rig) {}, mesh.Busy},
		"beside a nearer sibling": {func(r *rig) { r.siblings(1, rtt/2) }, mesh.Ready},
		"beside a trunk":          {func(r *rig) { r.siblings(1, 2*rtt, mesh.MakeTrunk) }, mesh.Ready},
		"on a thin uplink":        {func(r *rig) { r.uplink(3 * mbit) }, mesh.Ready},
		"with a symmetric child":  {func(r *rig) { r.children(1, 1, symmetric) }, mesh.Ready},
		"among 500 members":       {func(r *rig) { r.Set(r.now, broadcast.Setting{Members: 500, Crewed: true}) }, mesh.Ready},
	} {
		r := ready(t)
		r.siblings(12, 2*rtt)
		c.change(r)
		r.wait(10 * time.Second)
		r.expectDemand(when, c.want)
	}
}

func TestTrunkServesAllItsSiblingsAndNobodyElseUntilItsUplinkFalls(t *testing.T) {
	r := ready(t)
	r.Set(r.now, broadcast.Setting{Members: 20_000, Crewed: true})
	children, siblings := r.children(10, 1, leaf), r.siblings(30, 2*rtt)
	r.wait(10 * time.Second)
	r.expect("siblings wished for", r.Wishes().Siblings, 28, 36)
	r.expect("slots of other children", r.sum(children, granted), 0, 0)
	r.Stripe(r.now, r.peers[1], stripe(r.publisher, r.aligned(bundleBytes), 0, 0), false)
	r.expect("copies of a seed", r.sum(siblings, signed), 30, 30)

	r.uplink(2 * mbit)
	r.stream(time.Second, bundleBytes)
	r.expectDemand("on a thin uplink", mesh.Ready)
	r.expect("slots of other children then", r.sum(children, granted), 10, 10)
}

func TestCarrierSeedsTrunksFirstAndKeepsItsLinksToThem(t *testing.T) {
	r := ready(t)
	r.Set(r.now, broadcast.Setting{Members: 20_000, Crewed: true, Reserved: true})
	others, trunks := r.siblings(3, rtt), r.siblings(3, rtt, mesh.MakeTrunk)
	r.wait(time.Second)
	r.Publish(r.now, r.aligned(bundleBytes))
	r.expect("seeds to trunks", r.sum(trunks, signed), 3, 3)
	r.expect("seeds to other relays", r.sum(others, signed), 0, 0)
	for _, p := range trunks {
		r.expect("the use of a trunk", int(r.Use(p)), int(mesh.Used), int(mesh.Used))
	}
}
