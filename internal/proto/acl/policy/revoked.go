package policy

import (
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
)

// A Join that a revocation has made void does not spread. A node that has rejoined or was restored therefore never gets it,
// although its app may have stored messages that were written under it. This file judges those messages without the Join.

// Revoked reports whether a seat names an invite whose revocation makes the author's Join void, even if that Join is not held.
// A Join's ID does not cover its signatures, so the invite and the author's key are enough to work it out.
func (s *State) Revoked(channel wire.ChannelID, seat Seat) bool {
	at := slices.IndexFunc(s.arrived, func(a *act) bool { return a.Kind == record.Invite && a.ID.Ref() == seat.Under })
	if at < 0 {
		return false
	}
	invite := s.arrived[at]
	join := record.Draft{Kind: record.Join, Under: invite.ID, Subject: seat.Author}.Sign(channel).ID
	return s.roleFor(invite.Subject, invite, &join) < invite.Role
}

// leftOut reports whether some revocation of a Join's invite does not list it. If so, Revoked may have been true of it earlier.
func (s *State) leftOut(j *join) bool {
	return slices.ContainsFunc(s.about[j.grant.Subject], func(a *act) bool { return a.Kind == record.Lower && !a.Lists(j.id) })
}

// exceptedBy returns the Grants of the keys whose messages a new record may have made void although their Joins are not held.
// A revocation gives each key in its Except such a Grant of no role, and the invite, the Lower and the Grant arrive in any order.
func (s *State) exceptedBy(added *act) (grants []*record.Record) {
	isException := func(a *act) bool {
		return a.Kind == record.Grant && a.Role == record.None && len(s.joins.of(a.Subject)) == 0
	}
	if isException(added) {
		return []*record.Record{added.Record}
	}
	if !s.IsInvite(added.Subject) || !slices.ContainsFunc(s.about[added.Subject], (*act).lowers) {
		return nil
	}
	for _, a := range s.arrived {
		if isException(a) {
			grants = append(grants, a.Record)
		}
	}
	return grants
}
