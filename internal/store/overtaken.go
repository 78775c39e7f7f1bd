package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/logfile"
)

// A message is overtaken if the log already has one whose author may have written or read it earlier, and had then forgotten it.

// maxWalk is the most bundles that are read to see whether one message follows another. One that is further away is taken to follow.
const maxWalk = 512

// overtaker returns the message that has overtaken m, which has come in b.
func (s *Store) overtaker(b *wire.Bundle, m *wire.Message) (wire.ID, bool) {
	suspects, budget := s.overtakers.Suspects(m), maxWalk
	if len(suspects) == 0 || s.wasPassed(b, m) {
		return wire.ID{}, false
	}
	for _, id := range suspects {
		// A log that has lost its end gets that message again, after its ancestors.
		if (s.Has(id) || id.Height < s.Watermark()) && id != m.ID && !s.mayFollow(b, m, id, &budget) {
			return id, true
		}
	}
	return wire.ID{}, false
}

// Overtaken reports whether m, which is about to enter the log in b, is marked late for that reason.
func (s *Store) Overtaken(b *wire.Bundle, m *wire.Message) bool {
	_, found := s.overtaker(b, m)
	return found
}

// mayFollow reports whether ancestor is one of m's, or the log cannot show that it is not.
func (s *Store) mayFollow(b *wire.Bundle, m *wire.Message, ancestor wire.ID, budget *int) bool {
	seen := map[wire.ID]bool{}
	for open := slices.Clone(m.Deps); len(open) > 0; {
		id := open[len(open)-1]
		if open = open[:len(open)-1]; id == ancestor {
			return true
		}
		if id.Height <= ancestor.Height || seen[id] {
			continue
		}
		cited := s.Get(id)
		if packed := b.Find(id); packed != nil {
			cited = packed.Alone()
		} else {
			*budget--
		}
		if seen[id] = true; cited == nil || *budget < 0 {
			return true
		}
		if !cited.Solo() {
			open = append(append(open, cited.Cites...), cited.Contents.Messages...)
		} else if !s.overtakers.HasOvertaken(ancestor, &cited.Messages[0]) {
			open = append(open, cited.Cites...)
		}
	}
	return false
}

// noteOvertakers takes a record that has entered the log, or that a start has found there.
func (s *Store) noteOvertakers(h *logfile.RecordHead, b *wire.Bundle, isNew bool) {
	index := h.Before.Index
	for i := range b.Messages {
		if h.Skips.Has(i) {
			continue
		}
		index++
		m := &b.Messages[i]
		late := logfile.IsLate(h.Arrived, b, m)
		if late && isNew {
			if by, found := s.overtaker(b, m); found {
				s.overtakers.NoteOvertaken(m, index, by)
			}
		}
		s.overtakers.Note(m, index, late)
	}
}
