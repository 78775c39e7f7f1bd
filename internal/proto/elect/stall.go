package elect

import (
	"math"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// A heavy stream does not pause by chance, and a standby takes over within a few round trips. So if such a stream has stopped for
// longer, the crew does not answer, and neighbours do, the whole crew is gone. Authors then stand without waiting out their patience.

// stallAt returns when a heavy stream counts as stopped, unless another bundle comes. For a lighter one it is Never.
func (e *Election) stallAt() mono.Time {
	s := e.traffic.streamOf(e.roster.Carrier)
	if e.traffic.lastRate < heavyRate || s.bundles < leastBundles {
		return mono.Never
	}
	return s.lastAt.Add(leastStall + stallTrips*e.Trip())
}

// Unanswered says that the crew is slow to answer this member as an author. It may have missed a roster, or the crew may be gone.
func (e *Election) Unanswered(now mono.Time) {
	e.Ask(now)
	if e.standAt == mono.Never && !e.InCrew() && e.stallAt() < now.Add(e.pause()) && e.hadItsChance(now, e.pause()) {
		e.countDown(now, Stagger(e.Rand, e.Writers(now), time.Second).Seconds()/2)
		e.hasty = true
	}
}

// Answered says that the crew has answered this member.
func (e *Election) Answered() {
	if e.hasty {
		e.standAt, e.hasty = mono.Never, false
	}
}

// failed reports whether the crew has failed, at the end of a countdown.
func (e *Election) failed(now mono.Time) bool {
	if e.hasty {
		return e.stallAt() <= now && e.notices.heardAt > e.countedFrom && now.Sub(e.traffic.arrivedAt) > e.Trip()
	}
	return !e.flows(now, e.roster.Carrier)
}

// haste returns that of a roster issued now. It falls from when the stream has stopped.
func (e *Election) haste(now mono.Time) uint8 {
	return uint8(max(0, math.MaxUint8-now.Sub(e.traffic.streamOf(e.roster.Carrier).lastAt)/hasteStep))
}
