package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/past"
)

// A message is overtaken if the log already has one that it does not follow, and whose author may have written or read it earlier.

// A walk may read maxWalk small bundles at once, and all walks together walkPerRecord for each record that is logged.
const maxWalk, walkPerRecord = 1 << 14, 4

// walks remembers what the searches through messages' ancestors have cost and found.
type walks struct {
	spent int
	// follows says of some pairs whether the first follows the second. It is dropped once nothing is spent.
	follows map[[2]wire.ID]bool
}

// Overtaken reports whether m, which is about to enter the log in b, is marked late for that reason.
func (s *Store) Overtaken(b *wire.Bundle, m *wire.Message) bool {
	suspects := s.overtakers.Suspects(m)
	if len(suspects) == 0 || s.wasPassed(b, m) || !slices.ContainsFunc(s.heads, func(head wire.ID) bool { return !slices.Contains(m.Deps, head) }) {
		return false
	}
	return slices.ContainsFunc(suspects, func(suspect past.Suspect) bool {
		// A log that has lost its end gets that message again, after its ancestors. One that was trimmed is both low and early.
		lost := !s.Has(suspect.ID) && (suspect.ID.Height >= s.Watermark() || suspect.Index > s.First().Index)
		if suspect.ID == m.ID || lost {
			return false
		}
		follows, known := s.follows(b, m, suspect.ID)
		return known && !follows || !known && suspect.Likely
	})
}

// follows reports whether ancestor is one of m's. That is not known if the way there is too long, or the log lacks a part of it.
func (s *Store) follows(b *wire.Bundle, m *wire.Message, ancestor wire.ID) (follows, known bool) {
	w := &s.walks
	if w.follows == nil || len(w.follows) > 2*maxWalk {
		w.follows = map[[2]wire.ID]bool{}
	}
	if follows, known = w.follows[[2]wire.ID{m.ID, ancestor}]; known {
		return follows, true
	}
	seen := map[wire.ID]bool{m.ID: true}
	for open := slices.Clone(m.Deps); len(open) > 0 && !follows; {
		id := open[len(open)-1]
		open = open[:len(open)-1]
		follows, known = w.follows[[2]wire.ID{id, ancestor}]
		if follows = follows || id == ancestor; known || id.Height <= ancestor.Height || seen[id] {
			continue
		}
		cited := s.readForWalk(b, id)
		if cited == nil {
			return false, false
		}
		seen[id], follows, open = true, cited.Find(ancestor) != nil, append(open, cited.Cites...)
	}
	for id := range seen {
		if !follows || id == m.ID {
			w.follows[[2]wire.ID{id, ancestor}] = follows
		}
	}
	w.spent = max(w.spent, 2*walkPerRecord) // so that the next message of the branch finds them
	return follows, true
}

// readForWalk returns a bundle or a message of b or the log, or nil if it cannot, or the walks have cost too much.
func (s *Store) readForWalk(b *wire.Bundle, id wire.ID) *wire.Bundle {
	if m := b.Find(id); m != nil {
		return m.Alone()
	}
	if s.walks.spent >= maxWalk {
		return nil
	}
	cited := s.Get(id)
	if cited != nil {
		s.walks.spent += 1 + len(cited.Messages)/8
	}
	return cited
}

// noteOvertakers takes a record that has entered the log, or that a start has found there.
func (s *Store) noteOvertakers(h *logfile.RecordHead, b *wire.Bundle) {
	index := h.Before.Index
	for i := range b.Messages {
		if m := &b.Messages[i]; !h.Skips.Has(i) {
			index++
			s.overtakers.Note(m, index, logfile.IsLate(h.Arrived, b, m))
		}
	}
	if s.walks.spent -= walkPerRecord; s.walks.spent <= 0 {
		s.walks = walks{}
	}
}
