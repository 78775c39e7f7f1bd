package election

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// A carrier has links to three relays of each colour, and hears how well each is placed. It keeps the best two as its
// standbys, and makes way for one that is clearly better than itself. So the channel climbs to a near and strong carrier.

// cost is about what a neighbour, or with nil this member, would add to a message's wait as carrier. Each message
// crosses the carrier's connection twice, again for each loss, and waits for the bundle's upload.
// A downlink with no room for a burst of hand-overs counts against the carrier too.
func (e *Election) cost(now mono.Time, p *mesh.Peer) time.Duration {
	standing, seeds := e.Member.Standing(p), float64(seedBytes)
	if e.Busy(now) {
		seeds *= min(1, e.traffic.lastRate/peakRate)
	}
	trip := standing.Near
	switch _, public := e.Member.Address(); {
	case p == nil && (e.declines() || e.Member.Stalled()) || p != nil && e.replacedLately(now, p):
		return frame.MaxDelay
	case e.serves(p):
		return e.serverCost(p)
	case p == nil && !public:
		trip *= 3 // for the hops that each hand-over takes
	case p == nil:
		trip += time.Duration(float64(trip) * 4 * max(0, e.crew.intake.fullness-roomy))
	case standing.Near == 0: // it has not said
		trip, standing.Uplink = 2*p.RTT(), seeds/p.RTT().Seconds()
	}
	// A thin uplink queues the seeds of a burst, as a queue with random arrivals does.
	idle := func(uplink float64) float64 { return max(1-burstUpload*seeds/seedBytes/max(uplink, 1), leastIdle) }
	seeds *= idle(max(standing.Uplink, ampleUplink)) / idle(standing.Uplink)
	lossy := 1 + 2*float64(standing.Loss)/piece.LossUnits
	return time.Duration(float64(trip)*lossy + min(seeds/max(standing.Uplink, 1), 1)*float64(time.Second))
}

// former is a carrier that has been replaced.
type former struct {
	key wire.Key
	at  mono.Time
	// yielded says that it made way, and did not die.
	yielded bool
}

// replacedLately reports whether a member is the last choice for a crew. Whatever made it fail, or look worse under
// load than without, probably still holds. A server that died gets its place back.
func (e *Election) replacedLately(now mono.Time, p *mesh.Peer) bool {
	return slices.ContainsFunc(e.formers, func(f former) bool {
		return f.key == p.Key && now.Sub(f.at) < formerMemory && (f.yielded || !e.serves(p))
	})
}

func beats(cost, other time.Duration) bool { return float64(cost) < margin*float64(other) }

// fit reports whether a neighbour could carry. The crew is sent every message again, so one that the stream has outrun
// would never catch up in it.
func (e *Election) fit(p *mesh.Peer) bool {
	l := e.notices.links.At(p)
	return p.Public && !p.Relayed && !p.Doubted && l.known && !l.declines && !e.Member.Outrun(p) && !e.lostSeat(p.Key)
}

// candidate returns the best neighbour that could carry and is neither in taken nor in the roster, or nil.
func (e *Election) candidate(now mono.Time, taken []netip.AddrPort) (best *mesh.Peer) {
	for _, p := range e.Member.Peers() {
		if e.fit(p) && !slices.Contains(taken, p.Addr) && !e.names(p) && (best == nil || e.cost(now, p) < e.cost(now, best)) {
			best = p
		}
	}
	return best
}

// fill closes the ranks of a crew that this member leads, and recruits for the vacant places.
func (e *Election) fill(now mono.Time, crew [frame.CrewSize]netip.AddrPort) [frame.CrewSize]netip.AddrPort {
	if !crew[1].IsValid() {
		crew[1], crew[2] = crew[2], crew[1]
	}
	for rank := 1; rank < frame.CrewSize; rank++ {
		if p := e.candidate(now, crew[:]); p != nil && !crew[rank].IsValid() {
			crew[rank] = p.Addr
		}
	}
	return crew
}

// lead issues a roster with this member as carrier.
func (e *Election) lead(now mono.Time, crew [frame.CrewSize]netip.AddrPort) {
	e.issue(now, frame.Roster{Carrier: e.self(), Copies: e.copies(now), Crew: e.fill(now, crew)})
}

// copies returns how many copies of a message it takes for about 99% to reach this member at the first try, or
// fewer if they fill its downlink.
func (e *Election) copies(now mono.Time) int {
	switch c := e.crew; {
	case c == nil:
	case e.Member.Loss() < 0.005 || now < c.frugalUntil:
		return 1
	case c.intake.fullness > roomy && 2*e.Trip() > 3*e.Member.Standing(nil).Near, c.intake.fullness > roomy/2 && e.roster.Copies < frame.MaxCopies:
		return frame.MaxCopies - 1
	}
	return frame.MaxCopies
}

// reviewCrew has the carrier make way, or mend its crew.
func (e *Election) reviewCrew(now mono.Time) {
	age := now.Sub(e.notices.adoptedAt)
	if e.makeWay(now) {
		return
	}
	crew := e.improved(now)
	stale := e.copies(now) != e.roster.Copies && (e.copies(now) > 1 || age >= 2*settling)
	// A nominee lets the election end first. A new term would start it again.
	if (crew != e.roster.Crew || stale) && age >= min(e.pause(), slowBeat) {
		e.lead(now, crew)
	}
}

// Dismiss has a carrier take a banned neighbour out of its crew at once, since authors hand the crew their messages.
func (e *Election) Dismiss(now mono.Time, p *mesh.Peer) {
	if crew := e.roster.Crew; e.Carrying() && slices.Contains(crew[1:], p.Addr) {
		crew[slices.Index(crew[:], p.Addr)] = netip.AddrPort{}
		e.lead(now, crew)
	}
}

// mate returns the link to the crew member of a rank, if it could carry.
func (e *Election) mate(rank int) *mesh.Peer {
	if p := e.routes[rank].Peer; p != nil && e.fit(p) {
		return p
	}
	return nil
}

// improved returns the crew without those who have gone, and with a clearly better neighbour as its standby.
func (e *Election) improved(now mono.Time) [frame.CrewSize]netip.AddrPort {
	c, crew := e.crew, e.roster.Crew
	if addr, public := e.Member.Address(); public {
		crew[0] = addr
	}
	for rank := 1; rank < frame.CrewSize; rank++ {
		if e.mate(rank) != nil {
			c.seenAt[rank] = now
		} else if now.Sub(c.seenAt[rank]) >= settling {
			crew[rank] = netip.AddrPort{}
		}
	}
	// Costs are noisy, and every member must hear of a change, so changes are made ever more rarely.
	best, standby := e.candidate(now, nil), e.mate(1)
	switch reserve := e.mate(2); {
	case best == nil || standby == nil:
	case e.cost(now, best) < e.cost(now, standby) && (e.serves(best) ||
		beats(e.cost(now, best), max(e.cost(now, standby), e.cost(now, nil))) && now.Sub(c.joinedAt[1]) >= max(settling, now.Sub(c.rankedAt)/2)):
		crew[1], crew[2] = best.Addr, crew[1]
	case reserve != nil && e.serves(best) && e.cost(now, best) < e.cost(now, reserve):
		crew[2] = best.Addr
	}
	return e.fill(now, crew)
}

// makeWay hands the channel to a standby that has been clearly the better carrier at two reviews in a row.
func (e *Election) makeWay(now mono.Time) bool {
	// The successor is known by its rank, since its link may have moved from the address in the roster.
	c, rank, next, other := e.crew, 1, e.mate(1), e.roster.Crew[2]
	if reserve := e.mate(2); reserve != nil && (next == nil || e.cost(now, reserve) < e.cost(now, next)) {
		rank, next, other = 2, reserve, e.roster.Crew[1]
	}
	if next == nil || !beats(e.cost(now, next), e.cost(now, nil)) {
		c.outdone = 0
		return false
	}
	c.outdone++
	if c.outdone < 2 && !e.Member.Stalled() || !e.hadItsChance(now, settling) || now.Sub(c.joinedAt[rank]) < settling {
		return false
	}
	e.issue(now, frame.Roster{Carrier: next.Key, Copies: max(e.roster.Copies, frame.MaxCopies-1), Crew: [frame.CrewSize]netip.AddrPort{next.Addr, other}})
	return true
}

// resign has a carrier whose uplink cannot take the stream name a successor at once. Falling silent would not do. Its standbys
// are waiting for the bundles that its uplink has dropped, and a standby with such a gap does not take over.
func (e *Election) resign(now mono.Time) {
	next := e.candidate(now, nil)
	if next == nil {
		return
	}
	// A standby already has the pending messages and a carrier's links, so it goes first unless it is clearly worse.
	for rank := 1; rank < frame.CrewSize; rank++ {
		standby := e.mate(rank)
		if standby != nil && !beats(e.cost(now, next), e.cost(now, standby)) {
			next = standby
			break
		}
	}
	e.issue(now, frame.Roster{Carrier: next.Key, Copies: frame.MaxCopies, Crew: [frame.CrewSize]netip.AddrPort{next.Addr}})
}
