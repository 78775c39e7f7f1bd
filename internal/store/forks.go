package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// SkipsAncestors reports whether logging b may leave ancestors behind that the borrowed cut would not mark late.
//
// That cut covers all the ancestors of its own history. But if a copy of a folder has forked its chain, it also covers
// lone messages that are no part of that history, and nothing shows which. So once a member takes a lone message
// without its cites, and the cut does not name it exactly, anything lower may be an ancestor of what the log has.
func (s *Store) SkipsAncestors(b *wire.Bundle) bool {
	v := &s.waivers
	if !b.Solo() || b.ID.Height <= v.LateUnder || !v.Borrowed.Reached(&b.Messages[0]) || v.Borrowed.Names(&b.Messages[0]) || s.Old(b) {
		return false
	}
	return slices.ContainsFunc(b.Cites, func(id wire.ID) bool { return !s.Has(id) && !s.GivenUp(id) })
}
