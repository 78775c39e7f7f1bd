package mesh

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// Wishes are what relaying asks of the mesh. A slot is one stripe for one neighbour.
type Wishes struct {
	Demand Demand
	// Members estimates the size of the channel, or is 0.
	Members int
	// Slots is how many the member can supply with ease, or 0 if it does not know. It has room for as many more links.
	Slots int
	// Free is how many of those are left, and Scarce how many for members that can reach only public ones.
	Free, Scarce int
	// Seeds is how many relays of each colour a Carrier wants, if it is a server.
	Seeds int
	// Tiered says that the channel is large enough to have trunks, and Siblings how many this member wants as one.
	Tiered   bool
	Siblings int
	// Full says that the member could not supply one more at all.
	Full bool
	// Short asks for more neighbours with free slots, of any colour.
	Short bool
	// Talking says that the channel has had several messages lately, so that somebody is likely to wait for the next.
	Talking bool
	// Kept says that it has keepers. A quiet newcomer then takes its links from rosters alone.
	Kept bool
}

// Use is what relaying makes of a link.
type Use uint8

const (
	// Unused leaves the link to the mesh.
	Unused Use = iota
	// Used keeps it from being closed as surplus.
	Used
	// Useless has another neighbour of its colour looked for.
	Useless
)

// SetWishes changes the set of neighbours that the group aims for.
func (g *Group) SetWishes(now mono.Time, w Wishes) {
	if w.Short && !g.wishes.Short || w.Talking && !g.wishes.Talking || w.Tiered && !g.wishes.Tiered {
		g.wake(now)
	}
	if w.Seeds > g.wishes.Seeds {
		g.reconsider(now)
	}
	g.wishes = w
	if w.Demand >= Leaf {
		g.mostLinks = g.most()
	}
	g.SetDemand(now, w.Demand)
}

// SetUse says what relaying makes of a link.
func (g *Group) SetUse(now mono.Time, p *Peer, use Use) {
	if use == p.use {
		return
	}
	p.use = use
	if use != Used {
		p.offers = 0
		g.wake(now)
	}
	if use == Useless { // a parent that has failed may be gone, and must not be chosen again meanwhile
		g.suspect(now, p)
		if p.Doubted {
			g.search.dropped(now, p.Colour)
		}
	}
}

// Symmetric reports whether the node can link only to public members.
func (g *Group) Symmetric() bool { return g.node.self.reach == link.Symmetric }

// freeFor returns the slots that are left for a member, once the links on their way have taken one each.
func (g *Group) freeFor(reach link.Reach) int {
	if reach == link.Symmetric {
		return g.wishes.Scarce - len(g.pending)
	}
	return g.wishes.Free - len(g.pending)
}
