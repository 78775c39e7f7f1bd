package session

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
)

// A server that falls behind limits how many sessions begin in a second, so that those which stand are served promptly.
// Late answers would have their callers repeat, dial anew and probe, which costs the server several times what the work does.
//
// The limit is a token bucket, whose rate follows the server's delay. A caller that has waited longer may empty the bucket further.
// So the level settles where only the oldest callers get in, and the server stores nothing about those that wait.

const (
	// A server is behind if all its packets of a whole period have waited for over standingDelay, as in CoDel (RFC 8289).
	period, standingDelay = 100 * time.Millisecond, 40 * time.Millisecond
	// The line of full handshakes is like a second bucket, which is empty at fullLine. It counts only while they wait for standingDelay, and tickets pass it.
	fullLine = MaxGreetings / 2
	// From the second such period in a row, each cuts the rate by a factor. Each other one in which the rate binds raises it by growth,
	// and by as much more for each second since the last cut. It adds idleGrowth if no packet has waited for half of standingDelay.
	cut, growth, idleGrowth = 0.8, 0.03, 0.1
	// The rate is at least leastRate a second, and one session for so many packets, so a server that stays behind shuts nobody out.
	leastRate, packetsPerSession = 5, 128
	// The bucket holds burstTime of the rate, and at least leastBurst. The limit ends after limitLife in which it is neither cut nor binds.
	burstTime, leastBurst, limitLife = 200 * time.Millisecond, 8, 2 * time.Second
	// A server is strained from when it has been behind for strainAfter, until it has not been for strainLife. It then sends no spares
	// and no parity, repeats more slowly, and has its callers do the same.
	strainAfter, strainLife = 500 * time.Millisecond, 2 * time.Second
	// A wake with a ticket that ends with its welcome costs only as much as two refusals. So tickets pass the limit while
	// under one wake in briefWakes goes on after that. The socket then drops any surplus. A wake is a session with early calls.
	briefWakes = 3
	// ratesMemory is over about how long sessions and packets are counted.
	ratesMemory = 500 * time.Millisecond
	// A new caller must leave fullEnough of the bucket, and one that has waited for halfwayAge half as much.
	fullEnough, halfwayAge = 0.75, 20 * time.Second
	// A hello that is no knock tells no age. One goes first after every knocksPerHello that are admitted.
	knocksPerHello = 8
	// Callers are told to come back at overbooking times the rate, so that the server can choose the oldest, and can raise the rate.
	overbooking = 2
	// A pause lasts at least shortestPause. It is at most twice as long as the caller has waited, but firstPause is always allowed, and longestPause never exceeded.
	shortestPause, firstPause, longestPause = 50 * time.Millisecond, 4 * time.Second, 10 * time.Second
)

// Priority says who waits for a call. A busy server admits the higher ones first.
type Priority uint8

const (
	// Routine is for a call that nobody waits for.
	Routine Priority = iota
	// Awaited is for one that an app waits for.
	Awaited
	// Sending is for one that brings a message, for which other members wait too.
	Sending
	priorities
)

// A caller counts as if it had waited for its headStart already. So a lower priority is delayed by that much at most, and never starves.
// Its session takes price from the bucket. Senders pay little, so they still get in at the least rate.
var (
	headStart = [priorities]time.Duration{Awaited: 30 * time.Second, Sending: 2 * time.Minute}
	price     = [priorities]float64{Routine: 1, Awaited: 1, Sending: 0.125}
)

// rank is 0 for a routine caller that has just come, and nears 1 as it waits.
func (c Claim) rank() float64 {
	seniority := c.Age + headStart[c.Priority]
	return float64(seniority) / float64(halfwayAge+seniority)
}

// admission is the state of that limit. The zero value has none.
type admission struct {
	// told is true once Waited has been called.
	told bool
	// rate is in sessions a second, or 0 for no limit. Level is the share of the bucket that was full at levelAt.
	rate, level float64
	levelAt     mono.Time
	// The present period began at periodAt. Its delays, if it has had any, range from leastDelay to mostDelay.
	periodAt              mono.Time
	leastDelay, mostDelay time.Duration
	sampled               bool
	// lastDelay is that of the period before.
	lastDelay time.Duration
	// In the present period it has read so many packets, and so many wakes have gone on, and so many have been resumed.
	further, resumed         int
	furtherRate, resumedRate flow.Meter
	// brief is true while tickets pass the limit.
	brief                 bool
	packets               int
	packetRate, admitRate flow.Meter
	// takenAt is when the bucket was last too low for a new caller.
	cutAt, takenAt mono.Time
	// The server was last not behind at calmAt, and is strained until strainedUntil.
	calmAt, strainedUntil mono.Time
	strained              bool
	// knocks counts those that were admitted since the last other hello.
	knocks int
	// bookedUntil is, for each priority, when the last caller that was refused would have its turn.
	bookedUntil [priorities]mono.Time
	occupancy   occupancy
}

// Waited tells a server how long its latest packets have waited for it. One that is never told admits every caller.
func (e *Endpoint) Waited(now mono.Time, delay time.Duration) {
	a := &e.admission
	a.review(now)
	e.server.SetStrained(a.strained)
	if a.told, a.mostDelay = true, max(a.mostDelay, delay); !a.sampled || delay < a.leastDelay {
		a.leastDelay, a.sampled = delay, true
	}
}

// review sets the rate anew, if the period has ended.
func (a *admission) review(now mono.Time) {
	length := now.Sub(a.periodAt)
	if length < period {
		return
	}
	a.fill(now)
	// Fewer sessions would not shorten a stall, such as the garbage collector's. In one the server reads far fewer packets than usual.
	stalls := float64(a.packets)/length.Seconds() < a.packetRate.Rate(now, ratesMemory)/2
	a.packetRate.Add(now, ratesMemory, float64(a.packets))
	a.furtherRate.Add(now, ratesMemory, float64(a.further))
	a.resumedRate.Add(now, ratesMemory, float64(a.resumed))
	a.brief = briefWakes*a.furtherRate.Count(now, ratesMemory) < a.resumedRate.Count(now, ratesMemory)
	behind := a.leastDelay > standingDelay
	if !behind || length > strainAfter { // one long pause is no strain
		a.calmAt = now
	} else if a.strained || now.Sub(a.calmAt) >= strainAfter {
		a.strainedUntil = now.Add(strainLife)
	}
	switch a.strained = now < a.strainedUntil; {
	case behind && (stalls || a.lastDelay <= standingDelay || a.leastDelay < a.lastDelay*7/8): // it may pass by itself
	case behind:
		rate := a.admitRate.Rate(now, ratesMemory)
		if a.rate > 0 {
			rate = min(rate, a.rate)
		}
		a.rate, a.cutAt = max(cut*rate, leastRate, a.packetRate.Rate(now, ratesMemory)/packetsPerSession), now
	case now.Sub(max(a.cutAt, a.takenAt)) >= limitLife:
		a.rate = 0
	case a.takenAt >= a.periodAt:
		a.rate *= 1 + growth*(1+now.Sub(a.cutAt).Seconds())
		if a.mostDelay < standingDelay/2 {
			a.rate *= 1 + idleGrowth
		}
	}
	a.periodAt, a.lastDelay, a.leastDelay, a.mostDelay, a.sampled = now, a.leastDelay, 0, 0, false
	a.packets, a.further, a.resumed = 0, 0, 0
}

func (a *admission) burst() float64 { return max(a.rate*burstTime.Seconds(), leastBurst) }

func (a *admission) fill(now mono.Time) {
	a.level, a.levelAt = min(a.level+a.rate*now.Sub(a.levelAt).Seconds()/a.burst(), 1), now
	if a.rate == 0 {
		a.level = 1
	}
}

// exempts reports whether a hello passes the limit.
func (a *admission) exempts(hello []byte) bool { return a.brief && hello[0] == kindResume }

// room returns the share of the bucket that is full, as far as a hello is concerned.
func (e *Endpoint) room(now mono.Time, hello []byte) float64 {
	a := &e.admission
	a.review(now)
	if a.fill(now); hello[0] == kindResume || !a.told || e.handshakesWait(now) < standingDelay {
		return a.level
	}
	return min(a.level, 1-float64(len(e.line)*e.config.Shares)/fullLine)
}

// admits reports whether a session may begin, and counts it if so. The claim is nil for a hello that is no knock.
func (a *admission) admits(now mono.Time, room float64, c *Claim) bool {
	rank, cost := 0.0, price[Routine]
	if c != nil {
		rank, cost = c.rank(), price[c.Priority]
	} else if a.knocks >= knocksPerHello {
		rank = Claim{Priority: Sending}.rank()
	}
	if a.level-1/a.burst() < fullEnough {
		a.takenAt = now
	}
	if room-cost/a.burst() < fullEnough*(1-rank) {
		return false
	}
	if a.level, a.knocks = a.level-cost/a.burst(), a.knocks+1; c == nil {
		a.knocks = 0
	}
	a.admitRate.Add(now, ratesMemory, cost)
	return true
}

// book returns how long a caller that was refused is to stay away. Chance, from 0 to 1, spreads out those that get the longest pause.
func (a *admission) book(now mono.Time, c Claim, chance float64) time.Duration {
	turn, rate := &a.bookedUntil[c.Priority], max(a.admitRate.Rate(now, ratesMemory), leastRate)
	*turn = min(max(*turn, now).Add(mono.Seconds(price[c.Priority]/rate/overbooking)), now.Add(longestPause))
	longest := min(max(2*c.Age, firstPause), longestPause)
	return max(min(turn.Sub(now), longest-time.Duration(chance*float64(longest/2))), shortestPause)
}
