package progress

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// A catch-up is slow if, over a period, history comes less than leastGain times as fast as the channel
	// grows. The stream's stripes then take over a third of what the member's line carries.
	leastGain, period = 4, 2 * time.Second
	// In a crowd history is rate-limited, so there one is fast enough if it will end within periodsLeft.
	periodsLeft = 6
)

// Gauge compares the speed of one catch-up with the channel's. Its zero value is for the next.
type Gauge struct {
	// claimed is the greatest top that a neighbour has claimed. The present period began at since, when that was top.
	claimed, top uint64
	since        mono.Time
	// fetched and streamed count the messages that have arrived in the period, as history and live.
	fetched, streamed int
	slow              bool
}

// Backlog is what a member has yet to fetch.
type Backlog struct {
	Messages int
	// Queued is true if it waits for bytes, and not for one gap. RateLimited is true in a crowd.
	Queued, RateLimited bool
}

// Claimed takes a neighbour's top.
func (g *Gauge) Claimed(top uint64) { g.claimed = max(g.claimed, top) }

// Arrived counts messages. Deliveries would not do, since one straggler can hold them up.
func (g *Gauge) Arrived(messages int, history bool) {
	if history {
		g.fetched += messages
	} else {
		g.streamed += messages
	}
}

// Due reports whether the period has ended.
func (g *Gauge) Due(now mono.Time) bool { return g.top == 0 || now.Sub(g.since) >= period }

// EndPeriod judges it, and begins the next.
func (g *Gauge) EndPeriod(now mono.Time, scale *Scale, backlog Backlog) {
	// Heights show how fast the channel grows if the stream does not get here.
	grown := max(float64(g.streamed), float64(g.claimed-g.top)*scale.perHeight)
	slow := g.top > 0 && backlog.Queued && float64(g.fetched) < leastGain*grown
	slow = slow && (!backlog.RateLimited || backlog.Messages > periodsLeft*g.fetched)
	*g = Gauge{claimed: g.claimed, top: g.claimed, since: now, slow: g.slow || slow}
}

// Slow reports whether some period has gained too little.
func (g *Gauge) Slow() bool { return g.slow }
