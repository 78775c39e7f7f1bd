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
	late                  // any other relay
	reluctant             // a member that would rather not relay
	shunned               // one that has refused or failed, and is not counted on
	none
)

func (a source) compare(b source) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.delay, b.delay))
}

// chooseParents sets what is wanted of each neighbour.
func (s *Spreader) chooseParents(now mono.Time) {
	peers := s.group.Peers()
	var sources [piece.Stripes]source
	count := 0
	if s.role.ready {
		count = s.chooseSources(now, &sources)
	}
	for _, peer := range peers {
		l := s.links.At(peer)
		l.wanted, l.use = 0, mesh.Unused
		if now.Sub(l.shunnedAt) < shunFor {
			l.use = mesh.Useless
		}
	}
	supplied := 0
	for _, source := range sources[:count] {
		l := s.links.At(source.peer)
		if l.wanted = l.wanted.With(source.stripe); source.rank < shunned {
			supplied++
		}
		if l.use == mesh.Unused && source.rank < reluctant {
			l.use = mesh.Used
		}
	}
	// Whoever gets a few stripes of each bundle knows of it, and can ask for the rest.
	for _, peer := range peers {
		l := s.links.At(peer)
		if l.fed = supplied >= piece.Needed/2; l.wanted&l.told.Stripes == 0 {
			l.missed = 0
		}
	}
	s.wishes.Short = s.role.ready && s.short()
}

// chooseSources fills in the sources to order from, and returns how many they are.
func (s *Spreader) chooseSources(now mono.Time, sources *[piece.Stripes]source) int {
	for stripe := range sources {
		sources[stripe] = source{stripe: stripe, rank: none}
	}
	for _, peer := range s.group.Peers() {
		l := s.links.At(peer)
		if l.missed >= silentBundles || l.acked() && l.told.Stripes&^l.heard.Granted != 0 && now.Sub(l.shunnedAt) >= shunFor {
			l.shunnedAt = now
		}
		if own := s.sourceAt(now, peer, peer.Colour); own.rank == early && own.compare(sources[peer.Colour]) < 0 {
			sources[peer.Colour] = own
		}
	}
	gifts := s.stream.gifts()
	if s.role.relays {
		gifts = gifts.With(s.group.Colour())
	}
	wanted, found := max(0, s.stripesWanted(now)-gifts.Len()), 0
	for stripe := range sources {
		if gifts.Has(stripe) {
			sources[stripe].rank = none
		} else if sources[stripe].rank == early {
			found++
		}
	}
	for stripe := range sources {
		if found < wanted && sources[stripe].rank == none && !gifts.Has(stripe) {
			sources[stripe] = s.standIn(now, stripe)
		}
	}
	slices.SortStableFunc(sources[:], source.compare)
	if count := slices.IndexFunc(sources[:wanted], func(a source) bool { return a.rank == none }); count >= 0 {
		return count
	}
	return wanted
}

// sourceAt rates one neighbour for one stripe.
func (s *Spreader) sourceAt(now mono.Time, peer *mesh.Peer, stripe int) source {
	l := s.links.At(peer)
	src := source{peer, stripe, late, peer.RTT() / 2}
	kept := l.told.Stripes.Has(stripe) && (l.heard.Granted.Has(stripe) || !l.acked()) && l.missed < silentBundles
	switch {
	case peer.Relayed:
		src.rank = none // an introducer must not carry streams
	case peer.Doubted || !kept && now.Sub(l.shunnedAt) < shunFor:
		src.rank = shunned
	case !peer.Relays:
		src.rank = reluctant
	case peer.Colour == stripe:
		src.rank = early
		src.delay += time.Duration(l.heard.Depth) * s.hop() / perHop
	}
	if l.told.Stripes.Has(stripe) {
		src.delay -= s.hop() / 2 // a change costs packets, and leaves a gap
	}
	return src
}

// hop returns about what one hop takes.
func (s *Spreader) hop() time.Duration { return s.standing.Near / 2 }

// standIn returns the source for a stripe that no relay of its colour offers. In a small channel, where
// colours are missing, all members and the publisher pick the same, so that it has the stripe early too.
func (s *Spreader) standIn(now mono.Time, stripe int) source {
	best, least := source{stripe: stripe, rank: none}, 0.0
	for _, peer := range s.group.Peers() {
		src, lot := s.sourceAt(now, peer, stripe), lot(&peer.Key, stripe, s.links.At(peer).heard.Standing)
		if src.rank < best.rank || src.rank == best.rank && lot < least {
			best, least = src, lot
		}
	}
	return best
}

// lot is a weighted rendezvous hash: a member draws the least for a share of the stripes that follows its slots.
func lot(key *wire.Key, stripe int, standing frame.Standing) float64 {
	hi, lo := bits.Mul64(binary.BigEndian.Uint64(key[:])^uint64(stripe)*0x9e3779b97f4a7c15, 0xd1342543de82ef95)
	weight := uint64(1) << bits.Len(uint(max(standing.Slots, 1))) // coarse, so that news seldom moves a stripe
	return -math.Log((float64((hi^lo)>>11)+1)/(1<<53)) / float64(weight)
}

// short reports whether the member needs more parents: those that it has, less the greatest, cannot be
// trusted to supply a bundle at the peak rate.
func (s *Spreader) short() bool {
	total, greatest := 0, 0
	for _, peer := range s.group.Peers() {
		l := s.links.At(peer)
		if !peer.Relays || peer.Relayed {
			continue
		}
		share := l.heard.Granted.Len()
		if l.use != mesh.Useless {
			share = max(1, min(piece.Stripes, share+l.heard.Standing.Slots-l.heard.Standing.Load))
		}
		total, greatest = total+share, max(greatest, share)
	}
	return total-greatest < piece.Needed+2
}

// stripesWanted returns how many stripes are worth their bytes.
func (s *Spreader) stripesWanted(now mono.Time) int {
	loss, rate := min(s.group.LossIn()+absence, 0.9), float64(peakSlot)/2
	if s.Streaming(now) {
		rate = s.stream.slotRate(now)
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
			saved *= 1.3
		}
		if saved*askCost > rate {
			s.stream.wanted = count
			return count
		}
	}
	return piece.Needed + 1
}
