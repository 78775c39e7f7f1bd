package spread

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
)

// Any neighbour can supply any stripe. A relay has the stripe of its own colour early, and the others once it
// has rebuilt the bundle. A member orders each stripe from one parent, and only as many as its loss calls for.

// source is a way to get one stripe.
type source struct {
	peer   *mesh.Peer
	stripe int
	rank   rank
	// delay orders the sources of one rank.
	delay time.Duration
}

// rank is how good a kind of source is. The least is best.
type rank uint8

const (
	early     rank = iota // a relay of the stripe's colour
	late                  // any other member that has slots
	reluctant             // a member that would rather not relay
	shunned               // one that has failed, and is not counted on
	none
)

func (a source) compare(b source) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.delay, b.delay))
}

// chooseParents sets what is wanted of each neighbour.
func (s *Spreader) chooseParents(now mono.Time) {
	peers := s.group.Peers()
	for _, peer := range peers {
		l := s.links.At(peer)
		if l.missed >= silentBundles {
			l.shunnedAt = now
		}
		if l.wanted, l.use = 0, mesh.Unused; now.Sub(l.shunnedAt) < shunFor || l.offered() == 0 {
			l.use = mesh.Useless
		}
	}
	wanted, supplied := 0, 0
	if s.role.ready && !s.setting.Abstains {
		wanted = s.stripesWanted(now)
		s.stream.wanted, supplied = wanted, s.order(now, wanted)
	}
	granted := s.stream.gifts()
	for _, peer := range peers {
		l := s.links.At(peer)
		if l.wanted&l.told.Stripes == 0 {
			l.missed = 0
		}
		if l.use == mesh.Used {
			granted |= l.wanted & l.heard.Granted
		}
	}
	// Pushes cost as much as all stripes together, so a member that has been fed asks for them again only in dire need.
	enough := max((wanted+supplied)/2-2, piece.Needed+1)
	if s.stream.fed {
		enough = piece.Needed / 2
	}
	s.stream.fed = s.setting.Abstains || granted.Len() >= enough
	s.wishes.Short = wanted > 0 && (supplied < wanted-1 || s.fragile())
}

// order places orders until so many stripes can be counted on, and returns how many can.
func (s *Spreader) order(now mono.Time, wanted int) int {
	covered, colour := s.stream.gifts(), s.group.Colour()
	place := func(src source) {
		l := s.links.At(src.peer)
		if l.wanted, covered = l.wanted.With(src.stripe), covered.With(src.stripe); src.rank < reluctant {
			l.use = mesh.Used
		}
	}
	sources, before := s.earlySources(now)
	if s.role.relays { // its own stripe mostly comes unordered, but its children depend on it
		if covered = covered.With(colour); sources[colour].rank == early {
			place(sources[colour])
		}
	}
	slices.SortStableFunc(sources[:], source.compare)
	for _, src := range sources {
		if src.rank == early && covered.Len() < wanted && !covered.Has(src.stripe) {
			place(src)
		}
	}
	// Until the links stand, ties bring the bundles. Members that rebuilt for each other would only wait for each other.
	if !s.role.settled && !s.group.Symmetric() {
		return covered.Len()
	}
	doubtful := 0
	for _, among := range [...]piece.Set{before, ^before} {
		for stripe := range piece.Stripes {
			if covered.Len() >= wanted || covered.Has(stripe) || !among.Has(stripe) {
				continue
			}
			if src := s.standIn(now, stripe, true); src.rank < none {
				if place(src); src.rank == shunned {
					doubtful++
				}
			}
		}
	}
	return covered.Len() - doubtful
}

// earlySources returns the best relay of each colour, and the stripes that are on order.
func (s *Spreader) earlySources(now mono.Time) (sources [piece.Stripes]source, ordered piece.Set) {
	for stripe := range sources {
		sources[stripe].rank = none
	}
	for _, peer := range s.group.Peers() {
		l := s.links.At(peer)
		ordered |= l.told.Stripes
		if src := s.sourceAt(now, peer, peer.Colour); src.rank == early && l.offered() > 0 && src.compare(sources[src.stripe]) < 0 {
			sources[src.stripe] = src
		}
	}
	return sources, ordered
}

// sourceAt rates one neighbour for one stripe.
func (s *Spreader) sourceAt(now mono.Time, peer *mesh.Peer, stripe int) source {
	l := s.links.At(peer)
	src := source{peer, stripe, late, peer.RTT() / 2}
	switch {
	case peer.Relayed: // an introducer must not carry streams
		src.rank = none
	case peer.Doubted || now.Sub(l.shunnedAt) < shunFor:
		src.rank = shunned
	case !l.willing(peer):
		src.rank = reluctant
	case peer.Colour == stripe && peer.Relays:
		src.rank = early
		src.delay += time.Duration(l.heard.Depth)*s.hop()/frame.DepthPerHop + queueing(l.heard.Standing)
	}
	if l.told.Stripes.Has(stripe) {
		src.delay -= s.hop() * 3 / 2 // a change costs packets, and leaves a gap
	}
	return src
}

// hop returns about what one hop takes.
func (s *Spreader) hop() time.Duration { return s.standing.Near / 2 }

// standIn returns the source for a stripe that no relay of its colour offers. In a small channel, where
// colours are missing, all members and the publisher pick the same, so that it has the stripe early too.
// ToOrder leaves out those that have no more to give this member.
func (s *Spreader) standIn(now mono.Time, stripe int, toOrder bool) source {
	best, least := source{stripe: stripe, rank: none}, 0.0
	for _, peer := range s.group.Peers() {
		l := s.links.At(peer)
		if toOrder && l.wanted.Len() >= l.offered() {
			continue
		}
		src, lot := s.sourceAt(now, peer, stripe), lot(&peer.Key, stripe, l.heard.Standing)
		if src.rank < best.rank || src.rank == best.rank && lot < least {
			best, least = src, lot
		}
	}
	return best
}

// lot is a weighted rendezvous hash: a member draws the least for a share of the stripes that follows its slots.
func lot(key *wire.Key, stripe int, standing frame.Standing) float64 {
	hi, lo := bits.Mul64(binary.BigEndian.Uint64(key[:])^uint64(stripe)*0x9e3779b97f4a7c15, 0xd1342543de82ef95)
	return -math.Log((float64((hi^lo)>>11)+1)/(1<<53)) / float64(weight(standing))
}

// weight is coarse, so that news seldom moves a stripe.
func weight(standing frame.Standing) int { return 1 << bits.Len(uint(max(standing.Slots, 1))) }

// fragile reports whether the member's parents, less the greatest, cannot be trusted to supply a bundle at the peak rate.
func (s *Spreader) fragile() bool {
	total, greatest := 0, 0
	for _, peer := range s.group.Peers() {
		if l := s.links.At(peer); l.willing(peer) && !peer.Relayed && l.use != mesh.Useless {
			share := min(l.offered(), max(1, l.heard.Granted.Len()+l.heard.Standing.Slots-l.heard.Standing.Load))
			total, greatest = total+share, max(greatest, share)
		}
	}
	return total-greatest < piece.Needed+2
}

// stripesWanted returns how many stripes are worth their bytes.
func (s *Spreader) stripesWanted(now mono.Time) int {
	if s.stream.rebuilds >= piece.Stripes {
		return piece.Stripes // children wait for this member's whole bundle, so it takes the first that come
	}
	absent := absence
	if s.role.heavy { // its publisher cannot send every piece twice, so some are lost to everybody
		absent = max(absence, s.group.LossIn()/2)
	}
	loss, rate := min(s.group.LossIn()+absent, 0.9), float64(peakSlot)/2
	if s.Streaming(now) {
		rate = s.slotRate(now)
	}
	// One more stripe saves a request if exactly one too few of the others arrive, and it does. That share of
	// bundles rises with the count before it falls, so the search is from the top.
	for count := piece.Stripes; count > piece.Needed; count-- {
		saved := math.Pow(1-loss, piece.Needed) * math.Pow(loss, float64(count-piece.Needed))
		for i := 1; i < piece.Needed; i++ {
			saved *= float64(count-i) / float64(i)
		}
		// The loss is a noisy estimate, so the present count has the benefit of the doubt.
		if count <= s.stream.wanted {
			saved *= 1.5
		}
		if saved*askCost > rate {
			return count
		}
	}
	return piece.Needed + 1
}
