package elect

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/pace"
)

// mate is a standby's last bid. Its cost is 0 until one has come.
type mate struct {
	frame.Bid
	heardAt mono.Time
}

// succession is what a carrier knows of those who could follow it.
type succession struct {
	mates [frame.CrewSize]mate // by rank
	// volunteer is the best bid from outside the crew since the roster changed at changedAt.
	volunteer frame.Bid
	changedAt mono.Time
	// inherited is the cost of the carrier that made way for this one, or 0.
	inherited time.Duration
	// outbid counts the reviews in a row at which a standby was the better carrier.
	outbid int
}

// seat lines up the mates with a new roster.
func (s *succession) seat(now mono.Time, roster *frame.Roster) {
	known := *s
	for rank, addr := range roster.Crew {
		s.mates[rank] = mate{frame.Bid{Addr: addr}, now}
		if at := slices.IndexFunc(known.mates[:], func(m mate) bool { return m.Addr == addr }); at >= 0 && addr.IsValid() {
			s.mates[rank] = known.mates[at]
		} else if addr == known.volunteer.Addr {
			s.mates[rank].Bid = known.volunteer
		}
	}
	s.volunteer, s.changedAt = frame.Bid{}, now
}

// cost is the one score by which carriers are chosen: about what this member would add to a message's wait.
// Each message crosses the carrier's connection twice, again for each loss, and waits for the bundle's upload.
// A downlink with no room for a burst counts against it too.
func (e *Election) cost(now mono.Time) time.Duration {
	seeds := float64(seedBytes)
	if e.Busy(now) {
		seeds *= min(1, e.traffic.lastRate/peakRate)
	}
	// Queues are left out, since any member that took its place would have the same ones.
	trip := e.medianTrip(make([]time.Duration, 0, costSamples), (*mesh.Peer).MinRTT)
	cost := time.Duration(float64(trip)*(1+2*e.Member.Loss()) + seeds/max(e.Out.Uplink().Proven, 1)*float64(time.Second))
	if e.crew != nil {
		cost += time.Duration(float64(cost) * 4 * max(0, e.crew.intake.fullness-roomy))
	}
	if _, public := e.Member.Address(); !public {
		cost *= 3 // for the hops that each hand-over takes
	}
	if now.Sub(e.madeWayAt) < costMemory {
		cost = max(cost, e.lastCost)
	}
	if e.declines() {
		return frame.MaxDelay
	}
	return min(cost, frame.MaxDelay)
}

func beats(cost, other time.Duration) bool { return cost > 0 && float64(cost) < margin*float64(other) }

// volunteer bids for a place in the crew if this member would be clearly better than one who has it.
// It looks again ever more rarely, since its uplink may have yet to prove itself.
func (e *Election) volunteer(now mono.Time) {
	e.bidAt = now.Add(max(busyHold, now.Sub(e.notices.adoptedAt)/2))
	if _, public := e.Member.Address(); public && e.crew == nil && e.Member.Able() && e.cost(now) < e.roster.Bar {
		e.bid(now)
	}
}

// bid sends two copies, so that a standby whose bids stop is soon known to be gone.
func (e *Election) bid(now mono.Time) {
	if addr, _ := e.Member.Address(); addr.IsValid() {
		bid := frame.Bid{Key: e.self(), Addr: addr, Cost: e.cost(now), Ready: e.crew != nil && now.Sub(e.crew.since) >= settling}
		for range 2 {
			e.routes[0].ByLetter().Send(now, e.Out, pace.Terms{Class: pace.Control, Life: slowBeat, Apart: true}, bid.Append(nil))
		}
	}
}

// Bid takes a bid.
func (e *Election) Bid(now mono.Time, bid frame.Bid) {
	if !e.Carrying() {
		return
	}
	c := e.crew
	if rank := slices.Index(e.roster.Crew[:], bid.Addr); rank > 0 {
		c.mates[rank] = mate{bid, now}
	} else if rank < 0 && (c.volunteer.Cost == 0 || bid.Cost < c.volunteer.Cost) {
		c.volunteer = bid
	}
}

// candidate returns the nearest neighbour that could carry and is neither in taken nor in the roster, or nil.
func (e *Election) candidate(now mono.Time, taken []netip.AddrPort) (best *mesh.Peer) {
	distance := func(p *mesh.Peer) time.Duration {
		if now.Sub(p.Heard) > beatsMissed*slowBeat/2 {
			return p.RTT() + slowBeat // it may be gone
		}
		return p.RTT()
	}
	for _, p := range e.Member.Peers() {
		if l := e.notices.links.At(p); p.Public && !p.Relayed && l.known && !l.declines && (best == nil || distance(p) < distance(best)) &&
			!slices.Contains(taken, p.Addr) && !slices.Contains(e.roster.Crew[:], p.Addr) {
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
		if !crew[rank].IsValid() {
			if p := e.candidate(now, crew[:]); p != nil {
				crew[rank] = p.Addr
			}
		}
	}
	return crew
}

// lead issues a roster with this member as carrier.
func (e *Election) lead(now mono.Time, crew [frame.CrewSize]netip.AddrPort) {
	crew = e.fill(now, crew)
	e.issue(now, frame.Roster{Carrier: e.self(), Copies: e.copies(), Bar: e.bar(now, crew), Crew: crew})
}

// copies returns how many copies of a message it takes for about 99% to reach this member at the first try.
func (e *Election) copies() int {
	if e.Member.Loss() < 0.005 && e.crew != nil {
		return 1
	}
	return frame.MaxCopies
}

// bar returns the cost under which a member would be clearly better than the worst of a crew.
func (e *Election) bar(now mono.Time, crew [frame.CrewSize]netip.AddrPort) time.Duration {
	if e.crew == nil {
		return 0 // its own cost is not known yet
	}
	worst := e.cost(now)
	if e.Carrying() {
		for _, m := range e.crew.mates[1:] {
			if slices.Contains(crew[:], m.Addr) {
				worst = max(worst, m.Cost)
			}
		}
	}
	return time.Duration(margin * float64(worst))
}

// reviewCrew has the carrier retire, make way, or mend its crew.
func (e *Election) reviewCrew(now mono.Time) {
	c := e.crew
	if !e.wanted(now) && now.Sub(c.rankedAt) >= busyHold {
		e.issue(now, frame.Roster{})
		return
	}
	if e.makeWay(now) {
		return
	}
	crew := e.improved(now)
	// A greater rival would win at the stream's next pause, so a carrier outbids one that is smaller or stays silent.
	outbids := e.rival != nil && e.rival.Compare(&e.roster) > 0 && (e.flows(now, e.rival.Carrier) || now.Sub(e.rivalAt) >= 2*settling)
	stale := outbids || e.roster.Bar == 0 && now.Sub(c.since) >= 2*settling || e.copies() > e.roster.Copies ||
		now.Sub(c.changedAt) >= busyHold && (e.copies() < e.roster.Copies || beats(e.roster.Bar, e.bar(now, crew)/2))
	// A nominee lets the election end first. A new term would start it again.
	if (crew != e.roster.Crew || stale) && now.Sub(c.changedAt) >= min(e.pause(), slowBeat) {
		e.lead(now, crew)
		return
	}
	for rank := 1; rank < frame.CrewSize; rank++ {
		if now.Sub(c.mates[rank].heardAt) >= 2*slowBeat {
			e.tellCrew(now, rank)
		}
	}
}

// improved returns the crew without those who have fallen silent, and with the better standby first.
func (e *Election) improved(now mono.Time) [frame.CrewSize]netip.AddrPort {
	c, crew := e.crew, e.roster.Crew
	if addr, public := e.Member.Address(); public {
		crew[0] = addr
	}
	for rank := 1; rank < frame.CrewSize; rank++ {
		if now.Sub(c.mates[rank].heardAt) >= beatsMissed/2*slowBeat {
			crew[rank] = netip.AddrPort{}
		}
	}
	standby, reserve := c.mates[1], c.mates[2]
	switch {
	case now.Sub(c.changedAt) < max(settling, now.Sub(c.rankedAt)/2): // ever more rarely, since costs are noisy
	case reserve.Ready && beats(reserve.Cost, standby.Cost):
		crew[1], crew[2] = crew[2], crew[1]
	case c.volunteer.Cost == 0:
	case !crew[2].IsValid() || beats(c.volunteer.Cost, max(standby.Cost, reserve.Cost, e.cost(now))) && c.volunteer.Cost < reserve.Cost:
		crew[2] = c.volunteer.Addr
	case beats(c.volunteer.Cost, standby.Cost):
		crew[1], crew[2] = crew[2], c.volunteer.Addr
	}
	return e.fill(now, crew)
}

// makeWay hands the channel to a standby that has been clearly the better carrier at two reviews in a row.
func (e *Election) makeWay(now mono.Time) bool {
	c, cost := e.crew, e.cost(now)
	next, other := c.mates[1], c.mates[2]
	if other.Ready && (!next.Ready || other.Cost < next.Cost) {
		next, other = other, next
	}
	// A standby is judged without the load. If the last change gained nothing, the load is the cause, not the carrier.
	futile := now.Sub(c.rankedAt) < costMemory && c.inherited > 0 && !beats(cost, c.inherited) && !beats(2*next.Cost, c.inherited/2)
	if futile || !next.Ready || now.Sub(next.heardAt) > 2*slowBeat || !beats(next.Cost, cost) {
		c.outbid = 0
		return false
	}
	if c.outbid++; c.outbid < 2 || !e.hadItsChance(now, settling) {
		return false
	}
	e.lastCost, e.madeWayAt = cost, now
	e.issue(now, frame.Roster{
		Carrier: next.Key, Copies: frame.MaxCopies, Bar: time.Duration(margin * float64(cost)), Crew: [frame.CrewSize]netip.AddrPort{next.Addr, other.Addr},
	})
	return true
}
