package mesh

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

const (
	// promptPrune is how long a link that a walk found stands before it may be closed as surplus. While
	// a channel grows, members that stayed full for longer would leave newcomers to link among themselves.
	promptPrune = time.Second
	// patientPrune is that time for any other link, which may have healed a split and be carrying a
	// catch-up. It is also how long a low demand must stand, since after a start it is about to rise.
	patientPrune = 10 * time.Second
	// pruneEvery spaces offers to close, and offerLife is how long the answer to one may take.
	pruneEvery = 200 * time.Millisecond
	offerLife  = 500 * time.Millisecond
	// maxOffers is how often one end offers to close a link. When the other end no longer needs the
	// link, it offers in its turn.
	maxOffers = 2
)

// pruning is the schedule of closing surplus links. A link closes only if neither end needs it, so
// pruning sets off no search, unless one end is so full that it would not take the link now.
type pruning struct {
	// steadyAt is when the demand will have stood long enough to be trusted.
	steadyAt mono.Time
	dueAt    mono.Time
}

// holdsTogether reports whether p is a link by which the node hangs from those that came before it, or gets old history.
func (g *Group) holdsTogether(p *Peer) bool {
	return !p.shunned && (p.id == g.sponsor || p.id == g.rendezvous.anchor || p.id == g.lost.approached || g.rendezvous.surveyedAt(p.id) != nil)
}

// dependable reports whether p counts among the links that will stay.
func (g *Group) dependable(now mono.Time, p *Peer) bool {
	return !p.Relayed && !p.shed && p.probes < doubtAfter && now.Sub(p.offeredAt) >= g.node.atPace(offerLife)
}

func (g *Group) countDependable(now mono.Time) (c census) {
	for _, p := range g.peers {
		if g.dependable(now, p) {
			c.add(p, 1)
		}
	}
	return c
}

// spare reports whether the group can do without p. Rest is the census of dependable links.
func (g *Group) spare(now mono.Time, p *Peer, s shape, rest census) bool {
	if g.dependable(now, p) {
		rest.add(p, -1)
	}
	return g.shortfall(s, &rest, p.Colour) <= 0 && g.shortfall(s, &rest, anyColour) <= 0 &&
		(!p.Public || rest.public >= max(s.public, 1)) && !g.holdsTogether(p) && p.use != Used
}

// tickPrune offers to close one surplus link.
func (g *Group) tickPrune(now mono.Time) {
	s := g.shapeFor(g.demand)
	// A public member's links cost it no keep-alives, and whoever pays for one offers to close it. But each would
	// carry every flood, so it offers to close those that were made for a stream.
	hosts := g.demand == Idle && g.node.self.reach == link.Public && !g.node.metered && len(g.peers) <= g.scarceRoom()
	closable := func(p *Peer) bool { return !hosts || p.planned }
	if len(g.peers) <= s.links || !slices.ContainsFunc(g.peers, closable) || !g.due(now, max(g.pruning.steadyAt, g.pruning.dueAt)) {
		return
	}
	offers := uint8(maxOffers)
	if g.settled(now) { // it is mostly refused, and the link costs little
		offers = 1
	}
	c := g.countDependable(now)
	offer := func(p *Peer) bool {
		return closable(p) && p.offers < offers && g.spare(now, p, s, c) && g.due(now, p.keepUntil)
	}
	p := g.pick(func(p *Peer) bool { return (p.Relayed || p.shed || !p.Public) && offer(p) })
	if p == nil {
		p = g.pick(offer)
	}
	if p == nil {
		return
	}
	kind := controlRelease
	if !p.shed && len(g.peers) > g.roomFor(p.state()) {
		kind = controlShed
	}
	g.control(now, p, kind)
	g.expectAnswer(now, p) // or a lost goodbye would leave a link that only this end believes in
	p.offers++
	p.offeredAt, p.keepUntil = now, now.Add(patientPrune/2)
	g.pruning.dueAt = now.Add(g.node.atPace(pruneEvery))
	g.wake(g.pruning.dueAt)
	g.wake(p.keepUntil)
}

// receiveRelease closes a link if it can. If not, and the other end is overfull, it looks for another.
func (g *Group) receiveRelease(now mono.Time, p *Peer, shed bool) {
	steady := now >= g.pruning.steadyAt
	if steady && g.spare(now, p, g.shapeFor(g.demand), g.countDependable(now)) {
		g.goodbye(now, p, g.parting(p))
		return
	}
	g.control(now, p)
	if steady && shed && !p.shed && !g.holdsTogether(p) {
		g.replace(now, p)
		g.search.dropped(now, p.Colour)
	}
}

// replace stops counting on p, and closes it once there is another.
func (g *Group) replace(now mono.Time, p *Peer) {
	p.shed, p.offers, p.keepUntil = true, 0, now
	g.wake(now)
}
