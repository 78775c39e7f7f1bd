package mesh

import (
	"time"

	"kestrel.example/skein/internal/link"
	"kestrel.example/skein/internal/mono"
)

const (
	// searchRound is the time that a walk and its handshake usually take.
	searchRound = 600 * time.Millisecond
	// eagerRounds is how many rounds go by at that pace. After them the colour probably has no more
	// members, and a single walk goes out at ever longer intervals: a newcomer searches for itself.
	eagerRounds = 3

	// pruneAfter is how long a link, and the demand, must stand before the link may be closed as
	// surplus. It lets a neighbour catch up through the link that healed a split.
	pruneAfter = 10 * time.Second
	// pruneEvery spaces requests to close, so that each is answered before the next.
	pruneEvery = time.Second
	// maxReleases is how often one end asks to close a link. It allows for a lost packet; when the
	// other end no longer needs the link, it asks in its turn.
	maxReleases = 2
)

// search is the schedule of walks, and of pruning.
type search struct {
	dueAt   [Colours + 1]mono.Time
	rounds  [Colours + 1]uint8 // since the last progress
	pruneAt mono.Time
	// steadyAt is when the demand will have stood long enough to be trusted.
	steadyAt mono.Time
}

func (s *search) gained(colour int) {
	for _, c := range [...]int{colour, anyColour} {
		s.rounds[c] = min(s.rounds[c], eagerRounds-1)
	}
}

func (s *search) dropped(now mono.Time, colour int) {
	for _, c := range [...]int{colour, anyColour} {
		s.rounds[c], s.dueAt[c] = min(s.rounds[c], 1), min(s.dueAt[c], now)
	}
}

// reconsider starts the search afresh for a new shape.
func (g *Group) reconsider(now mono.Time) {
	g.search = search{pruneAt: now.Add(pruneAfter), steadyAt: now.Add(pruneAfter)}
	for _, p := range g.peers {
		p.releases = 0
	}
	g.wake(now)
}

func (g *Group) tickSearch(now mono.Time) {
	if len(g.peers) == 0 || !g.node.self.addr.IsValid() {
		return
	}
	s, c := g.shapeFor(g.demand), g.count(now)
	var others [3]colourSet // the other colours share walks: one for each neighbour wanted of each
	for colour := range Colours {
		for i := range g.round(now, colour, g.shortfall(s, &c, colour)) {
			if colour == g.Colour() {
				g.seek(now, 1<<colour, false)
			} else {
				others[i] |= 1 << colour
			}
		}
	}
	for _, colours := range others {
		if colours != 0 {
			g.seek(now, colours, false)
		}
	}
	g.seekAnyColour(now, s, &c)
}

func (g *Group) seekAnyColour(now mono.Time, s shape, c *census) {
	self, short := &g.node.self, g.shortfall(s, c, anyColour)
	publicOnly := s.public > c.public && (short <= 0 || g.search.rounds[anyColour] < 2)
	if publicOnly {
		short = s.public - c.public
	}
	trial := short <= 0 && self.reach == link.Hidden && self.trials < maxTrials
	if trial {
		short = 1
	}
	for range g.round(now, anyColour, short) {
		if trial {
			self.trials++
		}
		g.seek(now, 1<<anyColour, publicOnly)
	}
}

// round starts a round of the search for one colour, if one is due, and returns how many to look for.
func (g *Group) round(now mono.Time, colour, short int) int {
	s := &g.search
	if short <= 0 || !g.due(now, s.dueAt[colour]) {
		return 0
	}
	rounds := int(s.rounds[colour])
	s.rounds[colour] = uint8(min(rounds+1, 32))
	s.dueAt[colour] = g.node.withKeepAlive(now, g.searchPause(rounds))
	g.wake(s.dueAt[colour])
	return g.walksFor(colour, short, rounds)
}

// walksFor returns how many walks to start. A link serves both its ends, so when a whole channel
// changes its demand at once, each member at first looks for only half of what it lacks.
func (g *Group) walksFor(colour, short, rounds int) int {
	ahead := (colour - g.Colour() + Colours) % Colours
	switch {
	case rounds >= eagerRounds || colour == g.Colour() && rounds > 0 && short >= g.shapeFor(g.demand).siblings*3/4:
		return 1
	case colour == anyColour && g.demand >= Ready && rounds == 0:
		return 0
	case colour == anyColour || ahead == 0:
		if rounds == 0 {
			return (short + 1) / 2
		}
		return min(short, (short+3)/2)
	case rounds == 0 && g.demand != Carrier && (ahead > Colours/2 || ahead == Colours/2 && colour < ahead):
		return 0
	default:
		return short
	}
}

// searchPause has no jitter, so that the colours stay in step and share their walks.
func (g *Group) searchPause(rounds int) time.Duration {
	limit := 5 * time.Minute
	if g.demand == Idle {
		limit = time.Hour
	}
	return backoff(g.node.atPace(searchRound), 2*(rounds+1-eagerRounds), limit)
}

// holdsTogether reports whether p is the link by which the node hangs from those that came before it.
func (g *Group) holdsTogether(p *Peer) bool { return p.id == g.sponsor || p.id == g.rendezvous.anchor }

// spare reports whether the group can do without p.
func (g *Group) spare(now mono.Time, p *Peer) bool {
	if g.holdsTogether(p) {
		return false
	}
	var rest census
	for _, q := range g.peers {
		// A link that this end has just offered to close may be gone already.
		if q != p && !q.Relayed && !q.shed && q.probes < resumeAfter && (q.releases == 0 || now.Sub(q.since) >= pruneEvery) {
			rest.add(q, 1)
		}
	}
	s := g.shapeFor(g.demand)
	return g.shortfall(s, &rest, anyColour) <= 0 && g.shortfall(s, &rest, p.Colour) <= 0 &&
		(!p.Public || rest.public >= max(s.public, 1))
}

// tickPrune offers to close one surplus link. A link closes only if neither end needs it, so that
// pruning sets off no search, unless this end is so full that it would not take the link now.
func (g *Group) tickPrune(now mono.Time) {
	if len(g.peers) <= g.shapeFor(g.demand).links || !g.due(now, g.search.pruneAt) {
		return
	}
	g.search.pruneAt = now.Add(g.node.about(pruneEvery * 3 / 2))
	offer := func(p *Peer) bool {
		return p.releases < maxReleases && g.due(now, p.since.Add(pruneAfter)) && g.spare(now, p)
	}
	p := g.pick(func(p *Peer) bool { return (p.Relayed || p.shed || p.reach == link.Hidden) && offer(p) })
	if p == nil {
		p = g.pick(offer)
	}
	if p != nil {
		p.releases++
		p.since = now
		if len(g.peers) > g.roomFor(p.state()) {
			g.control(now, p, controlShed)
		} else {
			g.control(now, p, controlRelease)
		}
		g.expectAnswer(now, p) // or a lost goodbye would leave a link that only this end believes in
		g.wake(g.search.pruneAt)
	}
}

// receiveRelease closes a link if it can. If not, and the other end is overfull, it looks for another.
func (g *Group) receiveRelease(now mono.Time, p *Peer, shed bool) {
	steady := now >= g.search.steadyAt
	if steady && g.spare(now, p) {
		g.goodbye(now, p, byeForget)
		return
	}
	g.control(now, p)
	if steady && shed && !p.shed && !g.holdsTogether(p) {
		p.shed, p.releases = true, 0
		g.search.dropped(now, p.Colour)
		g.wake(now)
	}
}
