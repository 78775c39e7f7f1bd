package mesh

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

const (
	// searchRound is the time that a walk and its handshake usually take.
	searchRound = 600 * time.Millisecond
	// eagerRounds is how many rounds go by at that pace. After them the colour probably has no more
	// members, and a single walk goes out at ever longer intervals: a newcomer searches for itself.
	eagerRounds = 3
	// firstSearch is how long an introduced group walks after it joins. Walks find the neighbours of other channels.
	firstSearch = 30 * time.Second
)

// search is the schedule of walks.
type search struct {
	dueAt  [Colours + 1]mono.Time
	rounds [Colours + 1]uint8 // since the last progress
	demand Demand             // for which it began
	// until is when an introduced group stops walking.
	until mono.Time
	// enough is the links that an Idle group had when it last walked in vain, after so many rounds.
	enough      int
	enoughAfter uint8
}

// gained takes a new link as a sign that there are more to be had.
func (s *search) gained(now mono.Time, colour int) {
	for _, c := range [...]int{colour, anyColour} {
		if s.rounds[c] >= eagerRounds {
			s.rounds[c], s.dueAt[c] = eagerRounds-1, min(s.dueAt[c], now.Add(searchRound))
		}
	}
}

func (s *search) dropped(now mono.Time, colour int) {
	for _, c := range [...]int{colour, anyColour} {
		s.rounds[c], s.dueAt[c] = min(s.rounds[c], 1), min(s.dueAt[c], now)
	}
}

// introduced reports whether the group needs so few links that rosters supply them. A walk costs twenty times
// as much, so it walks only when it is new.
func (g *Group) introduced() bool { return g.demand == Idle && g.relaxed() }

// reconsider starts the search afresh for a new shape.
func (g *Group) reconsider(now mono.Time) {
	if !g.introduced() || g.search.demand != Idle {
		g.search = search{demand: g.demand, until: now.Add(firstSearch)}
	}
	g.pruning = pruning{steadyAt: now.Add(patientPrune)}
	if g.demand >= Leaf {
		g.pruning.steadyAt = now.Add(promptPrune) // it will hardly want more than this
	}
	for _, p := range g.peers {
		p.offers = 0
	}
	g.wake(now)
}

func (g *Group) tickSearch(now mono.Time) {
	if len(g.peers) == 0 || !g.node.self.addr.IsValid() {
		return
	}
	s, c := g.shapeFor(g.demand), g.count(now)
	var others [12]colourSet // the other colours share walks: one for each neighbour wanted of each
	for colour := range Colours {
		for i := range min(g.round(now, colour, g.shortfall(s, &c, colour)), len(others)) {
			if colour == g.Colour() && g.demand.relays() {
				g.seek(now, 1<<colour, anybody)
			} else {
				others[i] |= 1 << colour
			}
		}
	}
	for _, colours := range others {
		if colours != 0 {
			g.seek(now, colours, anybody)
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
	want := anybody
	if publicOnly {
		want = publicMember
	}
	if short <= 0 && g.wishes.Short && g.search.rounds[anyColour] > 0 {
		short, want = 2, freeSlots
	} else if g.wishes.Short {
		short = max(short, 1)
	}
	trials := maxTrials
	if g.wishes.Kept && g.introduced() {
		short, trials = 0, keptTrials
	} else if g.settled(now) {
		short = 0
	} else if g.demand == Idle {
		g.resumeBackoff(now, c.colours[anyColour])
	}
	trial := short <= 0 && self.reach == link.Hidden && self.trials < trials
	if trial {
		short = 1
	}
	for range g.round(now, anyColour, short) {
		if trial {
			self.trials++
		}
		g.seek(now, 1<<anyColour, want)
	}
}

// resumeBackoff ends the eager search of a group that again has as many links as its channel had to give.
func (g *Group) resumeBackoff(now mono.Time, links int) {
	s := &g.search
	if rounds := s.rounds[anyColour]; rounds > eagerRounds {
		s.enough, s.enoughAfter = max(s.enough, links), rounds
	} else if s.enough > 0 && links >= s.enough {
		s.rounds[anyColour], s.dueAt[anyColour] = s.enoughAfter, g.node.withKeepAlive(now, g.searchPause(int(s.enoughAfter)))
	}
}

// round starts a round of the search for one colour, if one is due, and returns how many to look for.
func (g *Group) round(now mono.Time, colour, short int) int {
	s := &g.search
	if short <= 0 || !g.due(now, s.dueAt[colour]) {
		return 0
	}
	rounds := int(s.rounds[colour])
	s.rounds[colour] = uint8(min(rounds+1, 64))
	s.dueAt[colour] = g.node.withKeepAlive(now, g.searchPause(rounds))
	g.wake(s.dueAt[colour])
	return g.walksFor(colour, short, rounds)
}

// walksFor returns how many walks to start. A link serves both its ends, so when a whole channel
// changes its demand at once, each member at first looks for only half of what it lacks.
func (g *Group) walksFor(colour, short, rounds int) int {
	ahead := (colour - g.Colour() + Colours) % Colours
	switch {
	case colour != anyColour && rounds < eagerRounds && !g.demand.relays():
		return short // nobody looks for this member
	case rounds >= eagerRounds || colour == g.Colour() && rounds > 0 && short >= g.shapeFor(g.demand).siblings*3/4:
		return 1
	case colour == anyColour && g.demand >= Leaf && rounds == 0:
		return 0
	case colour == anyColour || ahead == 0:
		if rounds == 0 || colour != anyColour { // and a sibling that needs no link hands over a second
			return (short + 1) / 2
		}
		return min(short, (short+3)/2)
	case rounds == 0 && (ahead > Colours/2 || ahead == Colours/2 && colour < ahead):
		return 0
	default:
		return short
	}
}

// searchPause has no jitter, so that the colours stay in step and share their walks.
func (g *Group) searchPause(rounds int) time.Duration {
	doublings, limit := 2*(rounds+1-eagerRounds), 5*time.Minute
	switch s := g.shapeFor(g.demand); {
	case g.demand == Idle:
		limit = time.Hour
	case 2*len(g.peers) < min(s.siblings+s.perColour*(Colours-1), cmp.Or(g.wishes.Members, MaxPeers)):
		// With this few links it is the walks that are being lost.
		doublings /= 4
	}
	return backoff.Doubled(g.node.atPace(searchRound), doublings, limit)
}
