package transfer

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
)

// A phone does not know how fast its uplink is, and its own traffic matters more than what it serves. So its readers report how
// long their cells have waited, and it keeps its budget just under the rate at which a queue forms, as LEDBAT does.

const (
	// yieldQueue is the queue from which the budget falls. It is well under what the senders of live traffic tolerate.
	yieldQueue = 10 * time.Millisecond
	// The time that yieldCells take at the budget's rate is no queue.
	yieldCells = 1.5
	// That queue must stand for yieldAfter. The bursts of live traffic pass sooner, and sending less would not shorten them.
	yieldAfter = 100 * time.Millisecond
	// The budget starts at firstYield bytes a second, and never falls under leastYield.
	firstYield, leastYield = 256 << 10, 16 << 10
	// A cut aims at yieldCut of the rate that would have left the queue as it was.
	yieldCut = 0.85
	// After a cut the budget rises by firstRise in a round trip. Each further step is riseGrowth times as large, up to mostRise.
	firstRise, riseGrowth, mostRise = 0.005, 1.3, 0.1
	// It rises only while the server uses usedShare of it.
	usedShare = 0.5
	// sentMemory is the time over which a server averages what it sends.
	sentMemory = 200 * time.Millisecond
)

// yielder finds the rate that an uplink has to spare. The zero value is that of a server with a fixed budget.
type yielder struct {
	// rate is what it has found, and ceiling what the owner allows, in bytes a second.
	rate, ceiling float64
	// rise is the part by which the rate next grows. Until the first cut it doubles.
	rise float64
	// Reports before riseAt or cutAt may still describe the rate before the last change.
	riseAt, cutAt mono.Time
	sent          flow.Meter
}

// Yield is SetBudget for a server that shares an uplink of unknown speed. It sends under the ceiling where more would build a queue.
func (s *Server) Yield(ceiling float64) {
	y := &s.yielder
	if y.rate == 0 {
		y.rate, y.rise = firstYield, 1
	}
	y.ceiling = max(ceiling, leastYield)
	s.SetBudget(min(y.rate, y.ceiling))
}

// takeQueue takes a reader's report of its cells' wait, which is about a round trip old.
func (s *Sender) takeQueue(now mono.Time, queue, trip time.Duration) {
	if s.server.yielder.rate == 0 {
		return
	}
	if queue -= mono.Seconds(yieldCells * cellSize / s.server.budget.Rate); queue <= yieldQueue || s.queuedSince == 0 {
		s.queuedSince = now
	}
	s.server.steer(now, queue, trip, now.Sub(s.queuedSince) >= yieldAfter)
}

// steer changes the budget of a server that yields. Stands is true if the queue has lasted.
func (s *Server) steer(now mono.Time, queue, trip time.Duration, stands bool) {
	y := &s.yielder
	switch {
	case stands && now >= y.cutAt:
		sent := max(y.sent.Rate(now, sentMemory), s.budget.Rate/4)
		draining := max(1-float64(queue)/float64(2*max(trip, queue)), 0.5)
		y.rate, y.rise = max(min(s.budget.Rate, sent)*draining*yieldCut, leastYield), firstRise
		y.cutAt, y.riseAt = now.Add(trip+queue), now.Add(2*trip+queue)
	case queue <= yieldQueue && y.rate < y.ceiling && now >= y.riseAt && y.sent.Rate(now, sentMemory) >= usedShare*y.rate:
		y.rate, y.rise, y.riseAt = min(y.rate*(1+y.rise), y.ceiling), max(y.rise, min(y.rise*riseGrowth, mostRise)), now.Add(trip)
	default:
		return
	}
	s.Yield(y.ceiling)
}

// serverQueue returns how long the flow's cells have waited at its server's end. The usual wait of all the reader's cells
// is put down to its own line and left to its window. So a flow that is alone reports none.
func (f *Flow) serverQueue(now mono.Time) time.Duration {
	if !f.backlog || now.Sub(f.waitingSince) > yieldAfter { // the last cell's wait says nothing of the present
		return 0
	}
	return max(f.path.queue()-f.reader.window.queue-f.path.jitter.value, 0)
}
