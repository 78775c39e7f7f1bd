package causal

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// stashedCost is what a stashed bundle takes in memory beyond its encoded bytes.
const stashedCost = 80

// Stash keeps verified bundles whose turn is far off, as their bytes alone. That takes a third of the
// memory of parking, and nothing is done about what they cite. So a member can keep the live stream
// through a long catch-up, and is up to date the moment that it has the history.
type Stash struct {
	limit, cost int
	bundles     []stashed // ascending
	messages    int
}

type stashed struct {
	id       wire.ID
	base     uint64
	raw      []byte
	messages uint16
	source   uint8
}

// NewStash returns a stash that takes at most about limit bytes of memory.
func NewStash(limit int) Stash { return Stash{limit: limit} }

func (s *Stash) search(ref wire.ID) (at int, found bool) {
	return slices.BinarySearchFunc(s.bundles, ref, func(b stashed, ref wire.ID) int { return b.id.Compare(ref) })
}

// Put keeps b, and reports whether there was room.
func (s *Stash) Put(b *wire.Bundle, from Source) bool {
	at, found := s.search(b.ID)
	if found || s.cost+len(b.Raw)+stashedCost > s.limit {
		return false
	}
	s.bundles = slices.Insert(s.bundles, at, stashed{b.ID, Base(b), b.Raw, uint16(len(b.Messages)), uint8(from)})
	s.cost, s.messages = s.cost+len(b.Raw)+stashedCost, s.messages+len(b.Messages)
	return true
}

// Find returns the ID and the bytes of the bundle that ref names. The bytes are nil if there is none.
func (s *Stash) Find(ref wire.ID) (wire.ID, []byte) {
	if at, found := s.search(ref); found {
		return s.bundles[at].id, s.bundles[at].raw
	}
	return wire.ID{}, nil
}

// Lowest returns the height and the Base of the lowest bundle, if there is any.
func (s *Stash) Lowest() (height, base uint64, ok bool) {
	if len(s.bundles) == 0 {
		return 0, 0, false
	}
	return s.bundles[0].id.Height, s.bundles[0].base, true
}

// Base returns the greatest height that b cites. A packed bundle may itself be hundreds of heights above it.
func Base(b *wire.Bundle) uint64 {
	if len(b.Cites) == 0 {
		return 0
	}
	return highest(b).Height
}

// Take removes the lowest bundle, and returns its bytes and its source.
func (s *Stash) Take() ([]byte, Source) {
	b := s.bundles[0]
	if s.bundles[0], s.bundles = (stashed{}), s.bundles[1:]; len(s.bundles) == 0 {
		s.bundles = nil
	}
	s.cost, s.messages = s.cost-len(b.raw)-stashedCost, s.messages-int(b.messages)
	return b.raw, Source(b.source)
}

// Messages returns how many messages are stashed.
func (s *Stash) Messages() int { return s.messages }
