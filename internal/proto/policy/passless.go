package policy

import (
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// After a rejoin or a restore an app has messages whose passes its node lacks. Joins come last, and to a visitor perhaps never.

// invitesUnder returns the Invites that a seat may name.
func (s *State) invitesUnder(seat Seat) (invites []*act) {
	for _, a := range s.arrived {
		if a.Kind == record.Invite && a.ID.Ref() == seat.Under {
			invites = append(invites, a)
		}
	}
	return invites
}

// VoidByAnyJoin reports whether a message names an Invite, and would be void if its author's Join to that were held.
func (s *State) VoidByAnyJoin(channel wire.ChannelID, h Header) bool {
	return slices.ContainsFunc(s.invitesUnder(h.Seat), func(invite *act) bool {
		join := record.Draft{Kind: record.Join, Under: invite.ID, Subject: h.Author}.Sign(channel).ID
		return !s.judge(invite, &join) || s.roleFor(h.Author, invite, (*record.ID)(&h.Post)) < record.Writer
	})
}

// mutedAhead reports whether a Lower that forbids a key to write under a grant has arrived before that grant.
func (s *State) mutedAhead(key wire.Key, grant *act) bool {
	return grant.Role >= record.Writer && slices.ContainsFunc(s.about[key], func(a *act) bool {
		return a.mutes() && !lifts(grant, a) && slices.Index(s.arrived, a) < slices.Index(s.arrived, grant)
	})
}
