package mesh

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// mostMet is how many of the members that it lost last a group tries to meet.
const mostMet = 3

// MeetAbsent is for a member that must link to another within a moment. It dials those behind a NAT through
// a public neighbour at once, where the usual way waits for direct dials to fail. The caller repeats it while that moment lasts.
func (g *Group) MeetAbsent(now mono.Time) {
	via := g.find(func(p *Peer) bool { return p.reach == link.Public && !p.Relayed })
	if via == nil || g.node.self.reach == link.Public {
		return
	}
	apart := slices.DeleteFunc(g.Absent(), func(c link.Contact) bool { return c.Reach == link.Public })
	for _, c := range apart[:min(len(apart), mostMet)] {
		knocking := slices.ContainsFunc(g.pending, func(p *Peer) bool { return p.id == c.ID && p.Relayed && p.opening.sent < p.opening.rounds })
		if !knocking && g.linkTo(c.ID) == nil {
			g.dial(now, link.Contact{ID: c.ID, Addr: via.Addr}, intent{purpose: link.Fetch, rounds: helloRounds, relay: true})
		}
	}
}
