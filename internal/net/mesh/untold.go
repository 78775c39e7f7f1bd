package mesh

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// tellSpacing spreads the dials of a node's channels. With 6,000 of them they take 30 s, by when the neighbours would
// have begun to dial it themselves.
const tellSpacing = 5 * time.Millisecond

// untold holds the members that were linked before a restart. After a crash they still count on those links, and one
// that only listens would hear nothing until its next check. So they are all dialled, needed here or not.
type untold struct {
	direct, relayed []link.Contact
	dueAt           mono.Time
	crowd           bool
}

// WasCrowded reports whether the group had a stream's links, in a channel that is not small, before the restart.
func (g *Group) WasCrowded() bool { return g.lost.untold.crowd }

func (g *Group) tellUntold(now mono.Time) {
	u := &g.lost.untold
	if len(u.direct)+len(u.relayed) == 0 {
		return
	}
	if u.dueAt == 0 {
		u.dueAt = now.Add(g.node.upTo(tellSpacing * time.Duration(len(g.node.groups)-1)))
	}
	if !g.due(now, u.dueAt) {
		return
	}
	for _, c := range u.direct {
		if !g.knows(c.ID) && !g.superseded(c) {
			g.dial(now, c, intent{purpose: link.Connect, rounds: helloRounds, call: true})
		}
	}
	u.direct = nil
	// An introducer relays only for members that have registered, and the one of the old link may be down.
	if v := g.rendezvous.registered(); v != nil {
		for _, c := range u.relayed {
			if !g.knows(c.ID) {
				g.dial(now, link.Contact{ID: c.ID, Addr: v.addr}, intent{purpose: link.Connect, rounds: helloRounds, relay: true})
			}
		}
		u.relayed = nil
	}
}

// registered returns the best introducer that has taken the group's registration, or nil.
func (r *rendezvous) registered() *visit {
	for i := range r.visits {
		if v := &r.visits[i]; v.rank != 0 && v.usable() {
			return v
		}
	}
	return nil
}
