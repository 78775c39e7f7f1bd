package store

import "kestrel.example/skein/internal/format/wire"

// IDAt returns the ID of the durable record at a cursor. It returns zero if there is none, or its index cannot be read.
func (s *Store) IDAt(at Cursor) wire.ID {
	ref, found := s.recordAt(at)
	if !found {
		return wire.ID{}
	}
	p, _ := s.place(ref.segment, ref.record)
	return p.ID
}

// BundleAt returns the durable record at a cursor, in the form in which the log has it. It returns nil if there is none, or
// it cannot be read.
func (s *Store) BundleAt(at Cursor) *wire.Bundle {
	ref, found := s.recordAt(at)
	if !found {
		return nil
	}
	b, _ := s.load(ref) // it notes the damage
	return b
}

func (s *Store) recordAt(at Cursor) (ref recordRef, found bool) {
	segments := s.segmentsFrom(at)
	if len(segments) == 0 {
		return ref, false
	}
	ref = recordRef{segments[0], firstRecord(segments[0], at)}
	return ref, cursorAt(ref.segment, ref.record) == at && ref.record < s.durableRecords(ref.segment)
}
