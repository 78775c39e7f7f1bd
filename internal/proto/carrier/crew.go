package carrier

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
	"kestrel.example/skein/internal/proto/spread"
)

const (
	// doubling is how soon the odds that somebody appoints itself double: about the time that a roster
	// takes to spread, so that few do so at once.
	doubling = 250 * time.Millisecond
	// A roster's term may be at most baseTerms, plus termsPerHeight for each height of the channel. So a
	// member cannot issue a roster that nobody can ever outbid.
	baseTerms, termsPerHeight = 1 << 16, 16

	// A standby takes over once it has published most messages for takeOver, and at least takeOverCount.
	takeOver      = 300 * time.Millisecond
	takeOverCount = 3
	// mateSilence is when a member of the crew counts as gone: six slow beats.
	mateSilence = 3 * time.Second
	// settling is how long a new standby takes to find the neighbours that a carrier needs. It is also the
	// least time between changes that merely improve a crew.
	settling = 1500 * time.Millisecond
	// farBehind is how many heights behind a neighbour's summary shows it to be catching up, and so unable to carry.
	farBehind = 1024
	// quicker is by how much a member's round trips must be shorter for it to be given another's place.
	quicker = 8 * time.Millisecond
)

// Hear takes a neighbour's roster.
func (c *Carrier) Hear(roster *frame.Roster) {
	if roster.Compare(&c.roster) <= 0 || roster.Term > c.lastTerm() {
		return
	}
	if roster.Term < c.lastTerm() && c.outbids(roster) {
		c.tenure.outbidAt = c.links.Now
		c.adopt(frame.Roster{Term: roster.Term + 1, Crew: c.roster.Crew})
		return
	}
	c.adopt(*roster)
}

func (c *Carrier) lastTerm() uint64 { return baseTerms + termsPerHeight*c.host.Top() }

// issue names a crew. If the last was choked, this one is taken to be until it has shown otherwise.
func (c *Carrier) issue(crew ...netip.AddrPort) { c.issueAs(c.roster.Choked && len(crew) > 0, crew) }

func (c *Carrier) issueAs(choked bool, crew []netip.AddrPort) {
	roster := frame.Roster{Term: c.roster.Term + 1, Choked: choked}
	if copy(roster.Crew[:], crew); roster.Term <= c.lastTerm() {
		c.adopt(roster)
	}
}

func (c *Carrier) adopt(roster frame.Roster) {
	now := c.links.Now
	if c.roster.Len() == 0 && roster.Len() > 0 {
		c.Joined()
	} else if roster.Len() == 0 && roster.Term > 0 {
		c.interest.Add(now, c.linger(), min(0, keepInterest-c.currentInterest()))
	}
	if roster.Crew[0] != c.roster.Crew[0] {
		c.carriedAt, c.solos = now, 0
		c.unseat()
	}
	c.roster, c.standAt = roster, mono.Never
	if c.InCrew() || c.duty != nil {
		c.onDuty().reseat()
	}
	c.host.RosterChanged()
}

// reseat lines up what is known of the mates with a new roster.
func (d *duty) reseat() {
	now, known := d.links.Now, d.mates
	for rank, addr := range d.roster.Crew {
		d.mates[rank] = mate{addr: addr, heardAt: now}
		if at := slices.IndexFunc(known[:], func(m mate) bool { return m.addr == addr }); at >= 0 {
			d.mates[rank] = known[at]
		}
	}
	d.changedAt, d.covered, d.unanswered, d.beatAt = now, 0, mono.Never, now
	if len(d.pool) > 0 {
		d.publishAt = now
	}
}

// Reconsider starts this member's countdown to appointing itself if the channel lacks a working crew.
// Each member draws its own, so that the first ends after about one doubling whatever their number.
func (c *Carrier) Reconsider() {
	switch {
	case c.duty == nil && c.InCrew():
		c.onDuty().reseat() // it has learnt its own address only now
	case c.Working() || !c.wanted(callInterest, busyRate):
		c.standAt = mono.Never
	case c.standAt == mono.Never:
		odds := c.links.Rand.ExpFloat64() * float64(c.links.Members)
		c.standAt = c.links.Now.Add(time.Duration(math.Log2(1+odds) * float64(doubling)))
	}
}

func (c *Carrier) stand() {
	c.standAt = mono.Never
	if c.Working() || !c.wanted(callInterest, busyRate) {
		return
	}
	if addr, _ := c.host.Reachable(); c.fit() {
		c.issue(c.recruit(addr)...)
		c.carriedAt, c.solos = c.links.Now, 0
	}
	if !c.Working() {
		c.standAt = c.links.Now.Add(mateSilence + time.Duration(c.links.Rand.Int64N(int64(mateSilence))))
	}
}

func (c *Carrier) fit() bool {
	_, public := c.host.Reachable()
	return public && !c.links.Metered && !c.outclassed() && c.host.Able() && !c.host.Behind()
}

// ready reports whether this member could carry at once. In a large channel that takes two neighbours of
// each colour, or a lost packet or a dead neighbour would cost everybody that colour's stripe.
func (d *duty) ready() bool {
	var seeds [mesh.Colours]int
	for _, link := range d.links.All {
		seeds[link.Colour]++
	}
	age := d.links.Now.Sub(d.since)
	return d.fit() && age >= settling && (slices.Min(seeds[:]) >= 2 || d.links.Members < spread.SmallChannel || age >= 4*settling)
}

// recruit fills a crew up with the nearest neighbours that could carry.
func (c *Carrier) recruit(crew ...netip.AddrPort) []netip.AddrPort {
	for len(crew) < frame.CrewSize {
		link := c.candidate(crew)
		if link == nil {
			break
		}
		crew = append(crew, link.Addr)
	}
	return crew
}

// candidate returns the strongest and then nearest neighbour that could carry and is in neither crew nor
// the roster, or nil.
func (c *Carrier) candidate(crew []netip.AddrPort) *neighbour.Link {
	return c.links.Best(func(link *neighbour.Link) int {
		if !link.Public || link.Relayed || !link.Known || link.Spent() || slices.Contains(crew, link.Addr) || c.rankOf(link.Addr) >= 0 {
			return 0
		}
		score := max(1, int((time.Minute-link.MinRTT())/time.Millisecond))
		if c.links.Now.Sub(link.Heard) < mateSilence && link.Top+farBehind >= c.host.Top() {
			score += int(time.Minute/time.Millisecond) + int(1000*c.strength(link.Uplink()))
		}
		return score
	})
}

// noteCovered counts messages that this member has published, and takes over if it is doing the carrier's work.
func (d *duty) noteCovered(count int) {
	now, self := d.links.Now, d.rank()
	if self < 0 && d.caretaking() && d.fit() {
		d.issue(d.recruit(d.tenure.settled)...)
	}
	if self <= 0 {
		return
	}
	if d.covered == 0 {
		d.coveredSince = now
	}
	if d.covered += count; d.covered >= takeOverCount && now.Sub(d.coveredSince) >= takeOver && d.fit() {
		d.succeed(self)
	}
}

// succeed makes this standby the carrier, in place of all before it.
func (d *duty) succeed(self int) {
	d.issue(d.recruit(slices.Clone(d.roster.Crew[self:d.roster.Len()])...)...)
}

// review changes the roster if a member of the crew is gone, a better one is at hand, or none is needed.
func (d *duty) review() {
	now, self := d.links.Now, d.rank()
	gone := func(m mate) bool { return now.Sub(m.heardAt) > mateSilence }
	switch {
	case self < 0 || !d.hearsOthers():
	case self > 0:
		if !slices.ContainsFunc(d.mates[:self], func(m mate) bool { return !gone(m) }) && d.fit() {
			d.succeed(self)
		}
	case !d.wanted(keepInterest, calmRate) && now.Sub(d.changedAt) > mateSilence:
		d.issue()
	default:
		crew := []netip.AddrPort{d.roster.Crew[0]}
		for _, m := range d.mates[1:d.roster.Len()] {
			if !gone(m) {
				crew = append(crew, m.addr)
			}
		}
		if len(crew) == frame.CrewSize || len(crew) == d.roster.Len() && d.candidate(crew) == nil {
			d.improve()
		} else {
			d.issue(d.recruit(crew...)...)
		}
	}
}

// hearsOthers reports whether packets reach this member, so that a mate's silence is the mate's own.
func (d *duty) hearsOthers() bool {
	recently := d.links.Now.Add(-mateSilence / 2)
	return slices.ContainsFunc(d.links.All, func(link *neighbour.Link) bool { return link.Heard > recently }) ||
		slices.ContainsFunc(d.mates[:], func(m mate) bool { return m.heardAt > max(recently, d.changedAt) })
}

// improve hands over to a standby with shorter round trips. Every message crosses the carrier's
// connection twice, so a quick one shortens every wait.
func (d *duty) improve() {
	if d.easeLoad() {
		return
	}
	if d.links.Now.Sub(d.changedAt) < settling+16*d.slowness || d.relieve() {
		return
	}
	best, lag, least := 0, d.distance()-quicker, d.ownStrength()
	if !d.fit() && !d.host.Behind() {
		lag, least = time.Hour, 0
	}
	for rank, m := range d.mates[:d.roster.Len()] {
		if rank > 0 && m.lag > 0 && m.lag < lag && d.strengthAt(m.addr) >= least {
			best, lag = rank, m.lag
		}
	}
	if best > 0 {
		d.handOver(best)
		return
	}
	// A nearer neighbour becomes a standby first, so that it has a carrier's links when its turn comes.
	crew := slices.Clone(d.roster.Crew[:d.roster.Len()])
	nearest := slices.MinFunc(append(d.standbyTrips(), time.Hour), cmp.Compare)
	if link := d.candidate(crew); link != nil && len(crew) == frame.CrewSize && nearest < time.Hour && link.MinRTT() < nearest-quicker {
		d.issue(crew[0], crew[1], link.Addr)
	}
}

// handOver makes a standby the carrier. This member leaves the crew, and passes on what it is still handed.
func (d *duty) handOver(rank int) {
	others := slices.Delete(slices.Clone(d.roster.Crew[1:d.roster.Len()]), rank-1, rank)
	d.issue(append([]netip.AddrPort{d.roster.Crew[rank]}, others...)...)
}

// standbyTrips returns the round trips to the standbys that are neighbours.
func (d *duty) standbyTrips() (trips []time.Duration) {
	for _, link := range d.links.All {
		if d.rankOf(link.Addr) > 0 {
			trips = append(trips, link.MinRTT())
		}
	}
	return trips
}
