package fleetclient

import (
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// A fleet that has lost all three folders of a shard no longer knows its channels, and phones that only wake briefly may
// then never meet. So the member that attached the fleet keeps the ticket's fields, and hands the ticket over again.
// In an owned channel that is left to a moderator's app, since this member may lack bans that the fleet has lost.

// reattachAfter gives the app the time to hear of the loss first, and to attach the fleet with a pass of its own choice.
const reattachAfter = time.Minute

// noteAttached stores what the keepers have just accepted.
func (a *attaching) noteAttached() {
	if a.config.Guard == nil {
		a.config.Settings.Fleet.Attached = &folder.Attached{Fleet: a.pass.List.Fleet, Token: a.pass.Token, Introducers: a.introducers}
	}
}

// tickReattach tries while two keepers say that they have no ticket, and again after a refusal, since an account may be restored
// or get room. A member that is leaving does not, or its account would pay for a channel that it has given up.
func (g *Client) tickReattach() {
	v, stored := g.member.Client(), g.config.Settings.Fleet.Attached
	if v == nil || v.Refusal() != fleet.NoTicket || !g.member.Awake() {
		g.reattached = false
		return
	}
	if g.reattached || g.Busy() || stored == nil || stored.Fleet != g.list.Fleet || g.config.Settings.Departing {
		return
	}
	if stored.LostAt == 0 {
		g.noteLostAt(g.member.Wall().Unix())
	}
	if lost := g.member.Wall().Sub(time.Unix(g.config.Settings.Fleet.Attached.LostAt, 0)).Abs(); lost < reattachAfter {
		g.member.ReviewIn(reattachAfter - lost)
		return
	}
	g.reattached = true
	ticket := fleet.Ticket{Secret: g.config.Settings.Secret.Link(), Token: stored.Token, Introducers: stored.Introducers}
	g.start(rpc.Attach(g.member.Now(), g.member.Calls(), g.list, ticket, nil), func(err error) {
		switch {
		case g.closed || g.member.Client() == nil:
		case err != nil:
			g.reattached = false
			g.noteLostAt(g.member.Wall().Unix())
		default:
			g.noteLostAt(0)
			g.member.Client().Retry(g.member.Now())
		}
	})
}

// noteLostAt replaces the record, since a commit may be reading the old one.
func (g *Client) noteLostAt(at int64) {
	next := *g.config.Settings.Fleet.Attached
	next.LostAt = at
	g.config.Writer.Amend(func(s *folder.Settings) { s.Fleet.Attached = &next })
}
