package moderate

import (
	"fmt"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

var errUnseen = fmt.Errorf("%w: it has redacted the posts, but lacks one, which stays if another moderator wrote it", ErrPartial)

// Redaction is a call that erases posts.
type Redaction []wire.PostID

// Run carries it out. It catches up only if it must find out who wrote a post.
func (r Redaction) Run(n Node) error {
	var owner bool
	err := n.Look(func(g policy.Signer) error {
		owner = g.IsOwner()
		return nil
	})
	if err != nil {
		return err
	}
	var s survey
	named, self := setOf(r), n.Key()
	isNamed := func(h policy.Header) bool { return named[h.Post] }
	unseen := func() bool { return !owner && len(setOf(s.posts(isNamed))) < len(named) }
	if err = s.scan(n, isNamed); err == nil && unseen() {
		_ = n.CatchUp(false) // the next scan tells
		err = s.scan(n, isNamed)
	}
	if err != nil {
		return err
	}
	seats := make([]policy.Seat, len(s.messages))
	for i, h := range s.messages {
		seats[i] = h.Seat
	}
	if err := n.Sign(func(g policy.Signer) ([]record.Draft, error) { return g.Redact(r, seats) }); err != nil {
		return err
	}
	return n.Look(func(g policy.Signer) error {
		switch {
		case slices.ContainsFunc(s.messages, func(h policy.Header) bool { return !g.State().Redacted(h) }):
			return errOvertaken
		case unseen() && slices.ContainsFunc(g.State().Members(), func(m policy.Member) bool { return m.Role == record.Moderator && m.Key != self }):
			return errUnseen
		}
		return nil
	})
}
