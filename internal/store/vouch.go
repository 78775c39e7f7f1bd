package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// Format 1 kept no record of what it trimmed, so such a log may have had any message of that format under its floor.
// But all that is among the ancestors of a few IDs. So a message that another log took after those is new.

// maxVouched bounds the messages that are remembered as new: more than one outbox holds.
const maxVouched = 1 << 14

// TrimmedHeads returns the heads of what the log has trimmed, ascending: the absent IDs that it cites or ends in. If those
// are more than limit, or some record cannot be read, it returns the log's own heads, which cover them.
// What the node's unconfirmed messages cite stands in for them, since others may get those late.
func (s *Store) TrimmedHeads(limit int) []wire.ID {
	absent := func(ids []wire.ID) []wire.ID {
		return slices.DeleteFunc(slices.Clone(ids), func(id wire.ID) bool { return id.Height >= s.Floor() || s.Lookup(id) == Held || s.outbox.Holds(id) })
	}
	heads := absent(s.durableHeads)
	add := func(b *wire.Bundle) {
		heads = slices.Concat(heads, absent(b.Cites), absent(b.Contents.Messages))
		heads = slices.Compact(slices.SortedFunc(slices.Values(heads), wire.ID.Compare))
	}
	for i := 0; i < len(s.outbox.Bundles) && len(heads) <= limit; i++ {
		add(s.outbox.Bundles[i])
	}
	for _, g := range s.segments {
		for record := range g.Records {
			b, err := s.load(recordRef{g, record})
			if err != nil || len(heads) > limit {
				return slices.Clone(s.durableHeads)
			}
			add(b)
		}
	}
	return heads
}

// Doubts reports whether b has a message that only the floor of format 1 keeps out of the log. The node's own
// do not count, since TrimmedHeads leaves some out.
func (s *Store) Doubts(b *wire.Bundle) bool {
	for i := range b.Messages {
		if m := &b.Messages[i]; m.Format1 && m.Author != s.options.Author && !s.Has(m.ID) && s.covered(m) && !s.past.Forgotten.Covers(m.Chain(), m.ID.Height) {
			return true
		}
	}
	return false
}

// Vouch notes that this log had not had a message when it left format 1.
func (s *Store) Vouch(id wire.ID) {
	if s.vouched == nil || len(s.vouched) == maxVouched {
		s.vouched = map[wire.ID]bool{}
	}
	s.vouched[id] = true
}

// neverHad reports whether m is vouched for, and has not been logged and trimmed since.
func (s *Store) neverHad(m *wire.Message) bool {
	return s.vouched[m.ID] && m.Format1 && m.Author != s.options.Author && !s.past.Forgotten.Covers(m.Chain(), m.ID.Height)
}

// holdsVouched reports whether that is so of any message in b.
func (s *Store) holdsVouched(b *wire.Bundle) bool {
	return s.vouched != nil && slices.ContainsFunc(b.Messages, func(m wire.Message) bool { return s.neverHad(&m) })
}

// LoggedAfter reports whether this log took a message after all of heads, which shows that it is no ancestor of theirs.
// Known is false while that may yet become so.
func (s *Store) LoggedAfter(id wire.ID, heads []wire.ID) (after, known bool) {
	at, err := s.find(&id)
	if at.segment == nil || id.Height < s.WholeFrom() { // a message that came late may follow its descendants
		return false, err == nil && (at.segment != nil || s.Lookup(id) != Absent)
	}
	for _, head := range heads {
		switch other, err := s.find(&head); {
		case err != nil:
			return false, false
		case other.segment != nil && other.precedes(at), other.segment == nil && s.Had(head):
		default:
			return false, true
		}
	}
	return true, true
}
