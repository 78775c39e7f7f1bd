package causal

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// idSet is a set that is listed far more often than it changes. The zero value is empty.
type idSet struct {
	members map[wire.ID]struct{}
	// sorted is nil after a change, until the set is next listed.
	sorted []wire.ID
}

func (s *idSet) add(id wire.ID) {
	if s.members == nil {
		s.members = map[wire.ID]struct{}{}
	}
	s.members[id], s.sorted = struct{}{}, nil
}

func (s *idSet) remove(id wire.ID) {
	if _, has := s.members[id]; has {
		delete(s.members, id)
		s.sorted = nil
	}
}

// list returns the members in ascending order. The caller owns the slice.
func (s *idSet) list() []wire.ID {
	if s.sorted == nil && len(s.members) > 0 {
		s.sorted = ascending(s.members)
	}
	return slices.Clone(s.sorted)
}
