package channelserver

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
)

// Repost has the channel's answer on the board replaced. The channel may be nil.
func (c *Channel) Repost() {
	if c != nil && c.poster != nil {
		c.poster.Touch()
	}
}

// AuditBoard is [rpc.Poster.Audit].
func (c *Channel) AuditBoard(now mono.Time, wall time.Time, client wire.Key) error {
	if c.poster == nil {
		return nil
	}
	return c.poster.Audit(now, wall, client)
}

func (s backend) ServingView() fleet.View {
	view, refusal := s.View()
	if refusal != 0 || s.config.Guard.BarsFleet() {
		return fleet.View{}
	}
	return view
}

func (s backend) Restless() bool {
	return len(s.Peers()) > 0 || s.Busy() || len(s.offers)+len(s.unkept)+len(s.Unlogged()) > 0 || len(s.Sought(1)) > 0 || s.jammed()
}

func (s backend) Roles() *policy.State { return s.config.Guard.Roles() }
