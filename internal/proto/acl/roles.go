package acl

import (
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// Roles returns the meaning of the channel's records, or nil if it has no owner.
func (g *Guard) Roles() *policy.State {
	if g == nil {
		return nil
	}
	return g.aclLog.State
}

// Reinstated reports whether the member has a role again, after a ban.
func (g *Guard) Reinstated() bool {
	banned := func(r *record.Record) bool {
		return r.Kind == record.Lower && r.Subject == g.self() && r.Role == record.None
	}
	return g != nil && g.aclLog.Admits(g.self()) && slices.ContainsFunc(g.aclLog.Credentials(g.self()), banned)
}

// BarsFleet reports whether the member is a keeper whose fleet is banned. Such a keeper serves nobody, so that its clients
// turn to the other members.
func (g *Guard) BarsFleet() bool {
	return g != nil && g.config.Settings.Ticket != nil && g.aclLog.Bars(g.Principal(g.self()))
}
