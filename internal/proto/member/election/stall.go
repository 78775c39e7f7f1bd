package election

import (
	"math"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// A heavy stream does not pause by chance, and a standby takes over within a few round trips. So if such a stream has stopped for
// longer, the crew does not answer, and neighbours say the same, the whole crew is gone. Authors then stand without waiting out their patience.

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
	if e.pollUntil = 0; e.hasty {
		e.standAt, e.hasty = mono.Never, false
	}
}

// stalled reports whether the stream has stopped, and no standby's bundles come in its place.
func (e *Election) stalled(now mono.Time) bool {
	return e.orphaned(now) || e.stallAt() <= now && now.Sub(e.traffic.arrivedAt) > e.Trip()
}

// poll ends a countdown that began with a stall. An outage of the member's own looks the same, so it asks its neighbours.
// The question reaches them as the stream would stall.
func (e *Election) poll(now mono.Time) {
	switch due := min(e.stallAt(), now.Add(e.pause())).Add(-e.Trip() / 4); {
	case due <= now:
		e.pollUntil, e.witness = now.Add(2*e.Trip()), nil
		e.askOfStall(now)
	case due < e.countedFrom.Add(e.pause()/2):
		e.standAt = due
	}
}

func (e *Election) askOfStall(now mono.Time) {
	e.pick(2*fanout, func(l *link) bool { return !l.peer.Doubted }, func(p *mesh.Peer) { e.tell(now, e.notices.links.At(p), true, false) })
}

// hearOfStall takes a neighbour's word on whether the stream has stalled.
func (e *Election) hearOfStall(now mono.Time, from *mesh.Peer, stalled bool) {
	if stalled {
		e.standAsOrphan(now)
	}
	switch {
	case now >= e.pollUntil || !stalled || !e.stalled(now):
	case e.witness == nil:
		e.witness = from
	case e.witness != from:
		e.pollUntil = 0
		e.nominate(now)
	}
}

// haste returns that of a roster issued now. It falls from when the stream has stopped.
func (e *Election) haste(now mono.Time) uint8 {
	stoppedAt := e.traffic.streamOf(e.roster.Carrier).lastAt
	if e.orphaned(now) {
		stoppedAt = e.orphanedAt
	}
	return uint8(max(0, math.MaxUint8-now.Sub(stoppedAt)/hasteStep))
}
