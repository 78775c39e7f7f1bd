package policy

import (
	"crypto/sha256"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// VoidTries returns the grants under which another try of a message that counts is void or replaced. For such a one it returns none.
func (s *State) VoidTries(m *wire.Message) (void []wire.GrantRef) {
	try := HeaderOf(m)
	if !s.counts(try) {
		return nil
	}
	for grant := range s.passes(m.Author) {
		if try.Under = grant.ID.Ref(); !s.counts(try) {
			void = append(void, try.Under)
		}
	}
	return void
}

func (s *State) counts(h Header) bool { return s.Stands(h) && !s.Replaced(h) }

// replacedMark in a Lower's list says that a try was void, and that a retry was shown in its place. It changes no verdict.
func replacedMark(h Header) wire.PostID {
	sum := sha256.Sum256(slices.Concat([]byte("skein/5 replaced try "), h.Post[:], h.Under[:]))
	return wire.PostID(sum[:])
}

// Replaced reports whether a try stands only because a Lower has kept its retry, which has the same post.
func (s *State) Replaced(h Header) bool {
	return s.anyPass(h.Seat, func(grant *act, _ bool) bool {
		return slices.ContainsFunc(s.about[h.Author], func(a *act) bool {
			return a.mutes() && a.Lists(record.ID(replacedMark(h))) && s.reaches(a, h.Author, grant)
		})
	}) && s.Stands(h)
}

// ReplacedMarks returns what a Lower that keeps these posts must list for those void tries whose retries count.
func (s *State) ReplacedMarks(tries []Header, keep map[wire.PostID]bool) (marks []wire.PostID) {
	shown := map[wire.PostID]bool{}
	var hidden []Header
	for _, h := range tries {
		if s.counts(h) {
			shown[h.Post] = true
		} else {
			hidden = append(hidden, h)
		}
	}
	for _, h := range hidden {
		if keep[h.Post] && shown[h.Post] {
			marks = append(marks, replacedMark(h))
		}
	}
	return marks
}
