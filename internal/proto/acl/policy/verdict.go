package policy

import (
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// Seat is an author, and the grant that it writes under.
type Seat struct {
	Author wire.Key
	Under  wire.GrantRef
}

// Header is all that the policy needs of a message.
type Header struct {
	Seat
	Post wire.PostID
}

// HeaderOf returns m's header.
func HeaderOf(m *wire.Message) Header { return Header{Seat{m.Author, m.Under}, m.Post()} }

// anyPass reports whether one of a seat's passes meets a test. Two grants may have one reference, and the better counts.
func (s *State) anyPass(seat Seat, test func(grant *act, stands bool) bool) bool {
	for grant, stands := range s.passes(seat.Author) {
		if grant.ID.Ref() == seat.Under && test(grant, stands) {
			return true
		}
	}
	return false
}

// HasPass reports whether a seat's messages may be delivered, if only as void ones. More records never undo that.
func (s *State) HasPass(seat Seat) bool {
	return s.anyPass(seat, func(*act, bool) bool { return true })
}

// CameBy reports whether a seat rests on a join by an invite.
func (s *State) CameBy(seat Seat, invite wire.Key) bool {
	return s.anyPass(seat, func(grant *act, _ bool) bool { return grant.Subject == invite })
}

// Stands reports whether a message is to be shown.
func (s *State) Stands(h Header) bool {
	return s.anyPass(h.Seat, func(grant *act, stands bool) bool {
		return stands && s.roleFor(h.Author, grant, (*record.ID)(&h.Post)) >= record.Writer
	})
}

// spares reports whether a Redact may not erase a seat's posts. A moderator may erase its own.
func (s *State) spares(redact *act, seat Seat) bool {
	return s.signer(redact) != seat.Author && s.anyPass(seat, func(grant *act, _ bool) bool { return !s.reaches(redact, seat.Author, grant) })
}

// Redacted reports whether the text of a message that has its pass must be erased.
func (s *State) Redacted(h Header) bool {
	return slices.ContainsFunc(s.redacts[record.ID(h.Post)], func(redact *act) bool { return redact.stands && !s.spares(redact, h.Seat) })
}

// Excuses reports whether a neighbour may pass on such a message without its text. It may have erased that before it
// heard that the Redact is void.
func (s *State) Excuses(h Header) bool { return s.Excuse(h) != nil }

// Excuse returns a Redact for which Excuses is true, or nil.
func (s *State) Excuse(h Header) *record.Record {
	for _, redact := range s.redacts[record.ID(h.Post)] {
		if !s.spares(redact, h.Seat) {
			return redact.Record
		}
	}
	return nil
}

// Posts returns those that a Redact names.
func (s *State) Posts(redact record.ID) (posts []wire.PostID) {
	if a := s.held[redact]; a != nil {
		for _, id := range a.List {
			if s.held[id] == nil {
				posts = append(posts, wire.PostID(id))
			}
		}
	}
	return posts
}

// Erases returns a test of whether a Redact now erases a message, or nil if it is void. Any goroutine may run the test.
func (s *State) Erases(redact record.ID) func(*wire.Message) bool {
	a := s.held[redact]
	if a == nil || !a.stands {
		return nil
	}
	r, spared := a.Record, map[Seat]bool{}
	for _, grant := range s.standing[record.OfOwner] {
		seat := Seat{grant.Subject, grant.ID.Ref()}
		spared[seat] = s.spares(a, seat)
	}
	return func(m *wire.Message) bool { return r.Lists(record.ID(m.Post())) && !spared[HeaderOf(m).Seat] }
}
