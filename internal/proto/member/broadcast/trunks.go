package broadcast

import (
	"cmp"
	"math"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
)

// In a very large channel a piece takes three or four hops among the relays of its colour. So the nearest of them become
// trunks: they have about three times the siblings, and no other children. The carrier seeds trunks, which saves most of a
// hop, and makes the others shorter. A channel with no trunks works as before.

const (
	// From tieredChannel members, a colour has more relays than the seeds have siblings.
	tieredChannel = 1100
	// A relay may become a trunk from trunkSlots, and stays one down to two thirds of that.
	trunkSlots = 27
	// A trunk has a sibling for each membersPerSibling, up to mostSiblings, in trunkFill of its slots. Signed pieces are longer.
	membersPerSibling, mostSiblings, trunkFill = 64, 36, 0.8
	// A relay with enoughTrunks among its siblings does not become one.
	enoughTrunks = 1
	// Trunks and other relays together have about tieredFanOut siblings each.
	tieredFanOut = 16
)

// tier says whether a relay is a trunk, and since when the grounds for that were last in doubt.
type tier struct {
	trunk bool
	since mono.Time
}

// chooseTier follows chooseRole.
func (s *Spreader) chooseTier(now mono.Time) {
	t, members, slots := &s.tier, s.setting.Members, s.standing.Slots
	s.wishes.Tiered = s.setting.Crewed && members >= tieredChannel
	switch able := s.role.ready && s.role.relays && !s.role.hosts && s.setting.Crewed; {
	case t.trunk:
		*t = tier{able && 3*slots >= 2*trunkSlots && 3*members >= 2*tieredChannel, now}
	case !able || !s.wishes.Tiered || slots < trunkSlots || s.wishes.Short || !s.foremost():
		t.since = now
	default:
		t.trunk = s.due(now, t.since.Add(news))
	}
	if s.wishes.Siblings = 0; t.trunk {
		s.wishes.Demand, s.wishes.Siblings = mesh.Busy, min(members/membersPerSibling, mostSiblings, int(trunkFill*float64(slots)))
	}
}

// foremost reports whether the siblings need another trunk, and none of them would make a better one.
func (s *Spreader) foremost() bool {
	better := func(peer *mesh.Peer) bool {
		theirs := s.links.At(peer).heard.Standing
		return peer.Doubted || !peer.Trunk() && theirs.Slots >= trunkSlots &&
			cmp.Or(cmp.Compare(lag(theirs), lag(s.standing)), slices.Compare(peer.Key[:], s.node.Key[32:])) < 0
	}
	siblings := s.stream.siblings
	return len(siblings) >= leastStripes && s.trunks() < enoughTrunks && !slices.ContainsFunc(siblings, better)
}

// trunks counts those among the siblings.
func (s *Spreader) trunks() (count int) {
	for _, peer := range s.stream.siblings {
		if peer.Trunk() && !peer.Doubted {
			count++
		}
	}
	return count
}

// keepToSiblings has a trunk take back what it has granted to others, and returns the load that is left.
func (s *Spreader) keepToSiblings(load int) int {
	for _, peer := range s.group.Peers() {
		if l := s.links.At(peer); s.tier.trunk && !s.isSibling(peer) {
			load -= l.granted.Len()
			l.granted, l.withheld = 0, piece.Stripes
		} else if peer.Trunk() && !peer.Doubted && s.setting.Reserved {
			l.use = mesh.Used
		}
	}
	return load
}

// unordered returns to how many siblings a piece goes that they have not ordered, in a colour with so many relays.
func (s *Spreader) unordered(f *frame.Stripe, relays float64) int {
	siblings := float64(len(s.stream.siblings))
	// As in any gossip, the copies that reach nearly all relays grow with the logarithm of their number.
	first := flood{max(relays, siblings+1), seedsOf(f.Seeds), siblings, max(stripeHeadShare, stripeHeadLog*math.Log(relays))}
	switch {
	case f.Seeds > maxSeeds: // a server has reached many itself
		first.copies = max(leastWideShare, first.copies*(1-first.seeds/first.members))
	case s.tier.trunk || s.trunks() > 0: // the seeds are trunks, and reach twice as many as later senders do
		first.seeds, first.fanOut, first.copies = 2*first.seeds, tieredFanOut, stripeHeadShare
	}
	first.copies = max(first.copies*min(1, heavySlot/max(s.stream.rate, 1)), 1)
	return int(math.Round(float64(s.headStart(int(f.Hop)-1, first)) * siblings / first.fanOut))
}
