package broadcast

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// Any neighbour can supply any stripe. A relay has the stripe of its own colour early, and the others once it
// has rebuilt the bundle. A member orders each stripe from one parent, and states its loss. The parents then
// send only the first pieces of each bundle, as many as that loss calls for.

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
	peers, silence := s.group.Peers(), s.silence()
	for _, peer := range peers {
		l := s.links.At(peer)
		if l.missed >= silence {
			l.shunnedAt = now
		}
		l.wanted, l.use = 0, mesh.Unused
		if now.Sub(l.shunnedAt) < shunFor || l.offered() == 0 || peer.Doubted && s.role.ready {
			l.use = mesh.Useless
		}
	}
	s.wishes.Short = false
	if s.role.ready && !s.setting.Abstains {
		prompt, delayed := s.order(now)
		s.wishes.Short = prompt+delayed < enoughStripes || s.fragile()
		share := (float64(prompt) + float64(delayed)/2) / piece.Stripes
		loss := s.group.LossIn()
		if s.role.relays && !s.small() { // its own stripe comes in several copies
			loss -= loss / piece.Stripes
		}
		followLoss(&s.stream.misses, 1-(1-loss-absence)*share)
	}
	granted := s.gifts(now)
	for _, peer := range peers {
		l := s.links.At(peer)
		if l.wanted&l.told.Stripes == 0 {
			l.missed = 0
		}
		if l.use == mesh.Used {
			granted |= l.wanted & l.heard.Granted
		}
	}
	// Fetching what is offered costs as much as all stripes together, so a member that has been fed does it again only in dire need.
	enough := fedStripes
	if s.stream.fed {
		enough = leastStripes / 2
	}
	s.stream.fed = s.setting.Abstains || granted.Len() >= enough
}

// order places an order for each stripe that has a source. It returns how many stripes will come promptly, and how
// many from parents that must first rebuild the bundle, and so may be waiting for this member in turn.
func (s *Spreader) order(now mono.Time) (prompt, delayed int) {
	if s.small() && !s.role.settled && !s.group.Symmetric() {
		return piece.Stripes, 0 // they will be dealt, and it is too soon to know which do not reach this member
	}
	covered, colour := s.gifts(now), s.group.Colour()
	if s.role.metered && !s.small() { // a dealt stripe may move at any time to a member that it has no link to
		covered = 0
	}
	place := func(src source) {
		l := s.links.At(src.peer)
		l.wanted, covered = l.wanted.With(src.stripe), covered.With(src.stripe)
		if src.rank < reluctant {
			l.use = mesh.Used
		}
	}
	sources, before := s.earlySources(now)
	if s.role.relays && !s.small() { // its own stripe mostly comes unordered, but its children depend on it
		covered = covered.With(colour)
		if sources[colour].rank == early {
			place(sources[colour])
		}
	}
	for _, src := range sources {
		if src.rank == early && !covered.Has(src.stripe) {
			place(src)
		}
	}
	prompt = covered.Len()
	// Until the links stand, ties bring the bundles. Members that rebuilt for each other would only wait for each other.
	if !s.role.settled && !s.group.Symmetric() {
		return prompt, 0
	}
	for _, among := range [...]piece.Set{before, ^before} {
		for stripe := range piece.Stripes {
			if covered.Has(stripe) || !among.Has(stripe) {
				continue
			}
			src := s.lateSource(now, stripe)
			if src.rank == none || src.rank >= reluctant && covered.Len() >= enoughStripes && !s.small() {
				continue
			}
			place(src)
			if src.rank < shunned {
				delayed++
			}
		}
	}
	if s.group.Symmetric() { // its parents never depend on it
		return prompt + delayed, 0
	}
	return prompt, delayed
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
		src.delay += queueing(l.heard.Standing)
	}
	if l.told.Stripes.Has(stripe) {
		src.delay -= s.hop() * 3 / 2 // a change costs packets, and leaves a gap
	}
	return src
}

// hop returns about what one hop takes.
func (s *Spreader) hop() time.Duration { return s.standing.Near / 2 }

// lateSource returns the source for a stripe that no relay of its colour offers. A hash picks it, so that the
// choice seldom changes.
func (s *Spreader) lateSource(now mono.Time, stripe int) source {
	best, least := source{stripe: stripe, rank: none}, 0.0
	for _, peer := range s.group.Peers() {
		l := s.links.At(peer)
		if l.wanted.Len() >= l.offered() {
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
	return total-greatest < leastStripes+2
}

// silence returns after how many bundles without a stripe a parent has failed. The last one's may still be on its way.
func (s *Spreader) silence() uint8 {
	return max(silentBundles, 1+uint8(math.Round(math.Log(falseAlarm)/math.Log(s.ownLoss().Share()))))
}

// ownLoss returns the share of pieces that this member would miss if it had a parent for every stripe.
func (s *Spreader) ownLoss() piece.Loss { return piece.LossOf(s.group.LossIn() + absence) }
