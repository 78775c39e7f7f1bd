package election

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// crew is the state of a member that the roster names.
type crew struct {
	rank int
	// rankedAt is when it got this rank.
	rankedAt                   mono.Time
	beatAt, reviewAt, handedAt mono.Time
	beats                      int

	// As a standby: the last beat from a lower rank, and the first message that came after it, or Never.
	heardAt, unansweredAt mono.Time
	period                time.Duration
	// coverAt is when it starts to publish, or once it is covering, when it takes the carrier's place.
	coverAt  mono.Time
	covering bool
	// mistakes counts the times that it covered for a carrier that was alive. Each after the first doubles its patience.
	mistakes flow.Meter

	// As the carrier: when each rank was last a neighbour, and when it joined the crew.
	seenAt, joinedAt [frame.CrewSize]mono.Time
	// outdone counts the reviews in a row at which a standby was the better carrier.
	outdone int
	intake  intake
	// Until frugalUntil it asks for one copy of each hand-over, since it has lagged.
	frugalUntil mono.Time
}

// rank returns this member's place in the roster, or -1. Two folders may share a key, so the address counts too.
func (e *Election) rank() int {
	addr, _ := e.Member.Address()
	if e.roster.Carrier == e.self() && (e.hidden() || e.roster.Crew[0] == addr) {
		return 0
	}
	if at := slices.Index(e.roster.Crew[1:], addr); at >= 0 && addr.IsValid() {
		return 1 + at
	}
	return -1
}

// takePlace gives this member the rank that the roster names.
func (e *Election) takePlace(now mono.Time, before *frame.Roster) {
	rank := e.rank()
	if rank < 0 || e.Abstains || !e.roster.Staffed() {
		e.crew = nil
		return
	}
	if e.crew == nil {
		e.crew = &crew{rank: -1, handedAt: mono.LongAgo}
	}
	c := e.crew
	if c.rank != rank || before.Carrier != e.roster.Carrier {
		c.rank, c.rankedAt, c.beatAt, c.reviewAt = rank, now, now, now
		c.heardAt, c.unansweredAt, c.coverAt, c.covering = now, mono.Never, mono.Never, false
		c.outdone = 0
	}
	for rank, addr := range e.roster.Crew {
		if addr != before.Crew[rank] || before.Carrier != e.roster.Carrier {
			c.seenAt[rank], c.joinedAt[rank] = now, now
		}
	}
}

// Handed notes that an author has handed this member a fragment of so many bytes, or 0 for a message of its own.
func (e *Election) Handed(now mono.Time, bytes int) {
	c, own := e.crew, bytes == 0
	if c == nil {
		return
	}
	if !own {
		e.arrived(now)
		c.intake.add(now, bytes+mesh.PacketOverhead)
	}
	if now.Sub(c.handedAt) >= slowBeat {
		c.beatAt = now
	}
	c.handedAt, c.unansweredAt = now, min(c.unansweredAt, now)
	// A standby that hears neither beats nor authors may be the one that is cut off. So it takes a message
	// that comes late in the silence to start the last part of the wait.
	if period := e.standbyPeriod(now); !own && c.rank > 0 && c.coverAt == mono.Never && now.Sub(c.unansweredAt) >= (beatsMissed-2)*period {
		c.coverAt = now.Add(2 * period)
	}
}

// Beat takes a beat.
func (e *Election) Beat(now mono.Time, beat frame.Beat) {
	if c := e.crew; c != nil && beat.Rank < c.rank {
		if c.covering {
			c.mistakes.Add(now, turnoverMemory, 1)
		}
		c.heardAt, c.period = now, min(beat.Period, slowBeat)
		c.unansweredAt, c.coverAt, c.covering = mono.Never, mono.Never, false
	}
}

// period returns the time between this member's beats while it is handed messages.
func (e *Election) period(now mono.Time) time.Duration {
	const beatBytes = mesh.LetterOverhead + 4
	affordable := mono.Seconds(beatBytes / (beatShare * e.Out.Uplink().Rate))
	return min(max(e.leastPeriod(now), affordable), slowBeat)
}

// leastPeriod follows the round trip, as a phone's outages and queues do. Servers have neither.
func (e *Election) leastPeriod(now mono.Time) time.Duration {
	period := max(leastBeat, e.Trip()/beatsMissed)
	if e.Server && e.roster.Servers > 1 {
		period = leastBeat
	}
	if float64(e.Members(now)) >= veryLarge*margin {
		return time.Duration(quickerBeats * float64(period))
	}
	return period
}

// standbyPeriod returns what this member counts as one missed beat. A reserve waits three times as long as the
// standby, so that it hears from that one first.
func (e *Election) standbyPeriod(now mono.Time) time.Duration {
	mistakes := e.crew.mistakes
	backoff := math.Exp2(min(max(0, mistakes.Count(now, turnoverMemory)-1), maxDoublings))
	return time.Duration(backoff * float64(2*e.crew.rank-1) * float64(max(e.crew.period, e.leastPeriod(now))))
}

func (e *Election) tickCrew(now mono.Time) {
	if c := e.crew; c != nil && c.coverAt <= now {
		e.cover(now)
	}
	if c := e.crew; c != nil && c.reviewAt <= now {
		c.reviewAt = now.Add(slowBeat)
		e.review(now)
	}
	if c := e.crew; c != nil && c.beatAt <= now {
		e.beat(now)
	}
}

// cover has a standby publish in a silent carrier's stead, and take its place if the silence lasts.
func (e *Election) cover(now mono.Time) {
	c := e.crew
	switch c.coverAt = mono.Never; {
	case !e.Member.Able():
	case c.covering && e.flows(now, e.roster.Carrier): // an outage has hidden its beats, or its last bundles are still recent
		c.coverAt = now.Add(e.Trip())
	case c.covering:
		e.takeOver(now)
	default:
		c.covering, c.beatAt, c.coverAt = true, now, now.Add(2*beatsMissed*e.standbyPeriod(now))
	}
}

func (e *Election) takeOver(now mono.Time) {
	var crew [frame.CrewSize]netip.AddrPort
	copy(crew[:], e.roster.Crew[e.crew.rank:])
	e.lead(now, crew)
}

// beat tells the higher ranks that this member publishes. One that cannot falls silent, and so is replaced.
func (e *Election) beat(now mono.Time) {
	c, period := e.crew, e.period(now)
	quick := now.Sub(c.handedAt) < slowBeat
	switch {
	case !e.Publishing():
		c.beatAt = mono.Never
		return
	case quick:
		c.beatAt = now.Add(period)
	default:
		c.beatAt = now.Add(slowBeat)
	}
	c.beats++
	if !e.Member.Able() || !quick && !e.awake {
		return
	}
	terms := pace.Terms{Class: pace.Control, Life: beatsMissed * period, Key: pace.Key(frame.KindBeat, 0)}
	for rank := c.rank + 1; rank < frame.CrewSize; rank++ {
		if !quick || c.beats%rank == 0 {
			e.routes[rank].ByLetter().Send(now, e.Out, terms, frame.Beat{Rank: c.rank, Period: period, Pending: e.Member.Pending()}.Append(nil))
		}
	}
}

// review is each crew member's slow chore.
func (e *Election) review(now mono.Time) {
	c := e.crew
	e.renewCensus(now)
	c.intake.measure(now)
	lags := e.Out.Uplink().Lag > 0
	if lags {
		c.frugalUntil = now.Add(turnoverMemory)
	}
	switch {
	case lags && c.rank == 0 && e.roster.Copies > 1 && e.Busy(now):
		e.lead(now, e.roster.Crew)
	case c.rank == 0 && e.awake && !lags && e.Member.Outclassed():
		e.resign(now)
	case !e.awake || lags || !e.Member.Able() || len(e.Member.Peers()) == 0 || e.CutOff(now): // silence then says nothing of the others
		c.heardAt = now
		for rank := range c.seenAt {
			c.seenAt[rank] = now
		}
	case c.rank == 0 && e.Member.Rivalled(): // its best neighbours may follow the other roster, and would not carry
	case c.rank == 0:
		e.reviewCrew(now)
	case now.Sub(c.heardAt) >= time.Duration(c.rank)*beatsMissed*slowBeat:
		e.takeOver(now)
	}
}
