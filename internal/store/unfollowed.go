package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A borrowed cut covers all the ancestors of its history, and so marks them late. But if a copy of a folder has forked its chain, the
// cut also covers lone messages that are no part of that history. So a member notes the cites of those that it has not followed.
// One that comes and is not covered proves such a fork, and then anything lower may be an ancestor of what the log has.

// maxUnfollowed is how many of those cites are remembered.
const maxUnfollowed = 256

// Unfollowed returns the cites to note before b is logged, which are usually none.
func (s *Store) Unfollowed(b *wire.Bundle) []wire.ID {
	v := &s.waivers
	if !b.Solo() || b.ID.Height <= v.lateUnder || !v.borrowed.Reached(&b.Messages[0]) || v.borrowed.Names(&b.Messages[0]) || s.Old(b) {
		return nil
	}
	ids := slices.DeleteFunc(slices.Clone(b.Cites), func(id wire.ID) bool { return s.Has(id) || s.GivenUp(id) })
	if !slices.ContainsFunc(ids, func(id wire.ID) bool { return !slices.Contains(v.unfollowed, id) }) {
		return nil
	}
	return ids
}

// ForkUnder returns the height under which all must be marked late before b or its ancestors are logged, or 0.
func (s *Store) ForkUnder(b *wire.Bundle) (under uint64) {
	v := &s.waivers
	if b.Contents.Low >= v.floor {
		return 0
	}
	noted := func(id wire.ID) bool { return id.Height >= v.lateUnder && slices.Contains(v.unfollowed, id) }
	for i := range b.Messages {
		m := &b.Messages[i]
		for _, id := range [...]wire.ID{m.ID, b.ID} {
			if noted(id) && !v.borrowed.CoversMessage(m) && !s.Has(m.ID) && !s.covered(m) {
				under = max(under, id.Height+1)
			}
		}
	}
	return under
}

// noteUnfollowed makes ids the newest of the list.
func (v *waived) noteUnfollowed(ids []wire.ID) {
	older := slices.DeleteFunc(slices.Clone(v.unfollowed), func(id wire.ID) bool { return slices.Contains(ids, id) })
	v.unfollowed = append(older[max(0, len(older)-max(0, maxUnfollowed-len(ids))):], ids...)
}
