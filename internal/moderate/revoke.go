package moderate

import (
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// Revocation is a call that closes an invite.
type Revocation struct {
	Invite wire.Key
	// Except holds the keys to shut out.
	Except []wire.Key
	// Partial takes what the node knows for enough.
	Partial bool
}

// Run carries it out.
func (r Revocation) Run(n Node) error {
	if err := try(n, func(g policy.Signer) ([]record.Draft, error) { return g.Revoke(r.Invite, nil) }); err != nil {
		return err
	}
	var s survey
	if !r.Partial {
		if err := n.CatchUp(true); err != nil {
			return err
		}
	}
	if except := setOf(r.Except); len(except) > 0 {
		if err := s.scan(n, func(h policy.Header) bool { return except[h.Author] }); err != nil {
			return err
		}
	}
	if err := n.Sign(func(g policy.Signer) ([]record.Draft, error) { return r.draft(g, &s) }); err != nil {
		return err
	}
	return n.Look(func(g policy.Signer) error {
		if slices.ContainsFunc(r.Except, g.State().Admits) {
			return errOvertaken
		}
		return nil
	})
}

// draft also bans each excepted key that would keep a role. What that has written under another grant or invite stands.
func (r Revocation) draft(g policy.Signer, s *survey) ([]record.Draft, error) {
	drafts, err := g.Revoke(r.Invite, r.Except)
	if err != nil {
		return nil, err
	}
	for _, key := range r.Except {
		kept, otherwise := g.Outlasts(key, r.Invite)
		if !kept && !otherwise {
			// A void join does not spread, so later members learn of the key by a Grant that gives it nothing.
			if g.State().Admits(key) {
				drafts = append(drafts, record.Draft{Kind: record.Grant, Under: g.Under, Subject: key, Role: record.None})
			}
			continue
		}
		ban, err := g.Lower(key, record.None, s.posts(func(h policy.Header) bool {
			return h.Author == key && !g.State().CameBy(h.Seat, r.Invite) && g.State().Stands(h)
		}))
		switch {
		case err != nil:
			return nil, err
		case otherwise && s.gapped != nil && !r.Partial:
			return nil, s.gapped
		}
		drafts = append(drafts, ban...)
	}
	return drafts, nil
}
