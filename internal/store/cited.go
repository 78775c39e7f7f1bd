package store

import (
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Whoever cites holds. A bundle that this node has packed may have reached nobody, and those who get it later may have
// forgotten what it cites. So that stays in the log until the bundle is proven. The heads and Limits.Keep lead to all
// such bundles: one that another member's bundle cites has spread.

// maxPacked bounds the unproven bundles that are followed: 100 s of a carrier's.
const maxPacked = 1024

// packed is what retention knows of one.
type packed struct {
	// through is the index of its last entry.
	through uint64
	// first is the cite that stands first in the log, or zero if the log holds none.
	first wire.ID
}

// followPacked brings the list of unproven bundles up to date.
func (s *Store) followPacked() {
	r := &s.retention
	if r.packed == nil {
		r.packed = map[wire.ID]packed{}
	}
	maps.DeleteFunc(r.packed, func(_ wire.ID, p packed) bool { return p.through <= r.limits.Proven })
	for open := slices.Concat(r.limits.Keep, s.durableHeads); len(open) > 0 && len(r.packed) < maxPacked; open = open[1:] {
		id := open[0]
		if _, known := r.packed[id]; known {
			continue
		}
		if b, through := s.unprovenPacked(id); b != nil {
			r.packed[id], open = packed{through, s.firstLogged(b.Cites)}, append(open, b.Parents...)
		}
	}
	if s.unread.err != nil { // a lookup may have failed, and nothing is trimmed meanwhile
		clear(r.packed)
	}
}

// unprovenPacked returns the bundle id and the index of its last entry, if this node has packed it and it is not proven.
func (s *Store) unprovenPacked(id wire.ID) (*wire.Bundle, uint64) {
	at, _ := s.find(&id)
	if at.segment == nil {
		return nil, 0
	}
	p, err := s.place(at.segment, at.record)
	if err != nil || p.ID != id || p.Through <= s.retention.limits.Proven {
		return nil, 0
	}
	if b, err := s.load(at); err == nil && b.Publisher == s.options.Author && !b.Solo() {
		return b, p.Through
	}
	return nil, 0
}

func (s *Store) firstLogged(ids []wire.ID) (first wire.ID) {
	var firstAt recordRef
	for _, id := range ids {
		if at, _ := s.find(&id); at.segment != nil && (firstAt.segment == nil || at.precedes(firstAt)) {
			first, firstAt = id, at
		}
	}
	return first
}

// uncited lowers a count of g's first records until no unproven bundle cites one of them. If that holds any up, it asks for a proof.
func (s *Store) uncited(g *segment, count int) int {
	s.followPacked()
	free := count
	for _, id := range slices.SortedFunc(maps.Keys(s.retention.packed), wire.ID.Compare) { // the order decides which pages are read
		p := s.retention.packed[id]
		if at, _ := s.find(&p.first); at.segment == g && at.record < count {
			free, s.retention.citedBy = min(free, at.record), max(s.retention.citedBy, p.through)
		}
	}
	return free
}
