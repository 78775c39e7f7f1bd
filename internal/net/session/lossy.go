package session

import (
	"math"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
)

// An overloaded machine's network may drop most of its packets, whoever they are for. Timeouts that double would then leave two
// keepers with a few packets a second, and without word of each other for minutes. So keepers measure the loss between them, and
// send each packet of a call several times while it is heavy. journal/siblings-fall-silent.md has the figures.

const (
	// lossMemory is about how many packets the measure covers. It begins with as many as priorArrivals that were not lost.
	lossMemory, priorArrivals = 100, 4
	// Spares begin once less than heavyLoss arrives. There are then enough for copiesToArrive, and up to maxSpares.
	heavyLoss, copiesToArrive, maxSpares = 0.6, 1.5, 15
)

// sparesLimit bounds the spares for one keeper, in packets, so that they cannot be the overload themselves.
var sparesLimit = flow.Limit{Rate: 200, Burst: 400}

// lossyPath is what a keeper knows of the way to another and back. It outlasts their sessions.
type lossyPath struct {
	out, in arrivals
	spent   flow.Bucket
}

// arrivals counts the latest packets in one direction.
type arrivals struct{ sent, got float64 }

func (a *arrivals) add(sent, got float64) {
	fade := math.Exp(-sent / lossMemory)
	a.sent, a.got = a.sent*fade+sent, a.got*fade+got
}

func (a *arrivals) share() float64 { return min((a.got+priorArrivals)/(a.sent+priorArrivals), 1) }

// share returns how much arrives in the worse direction. A keeper may get no acknowledgement by which to measure its own.
func (p *lossyPath) share() float64 { return min(p.out.share(), p.in.share()) }

// noteDeadSession takes that for heavy loss, since no acknowledgement could show it. A few dozen packets correct that guess.
func (p *lossyPath) noteDeadSession() {
	if guess := (arrivals{sent: 5 * priorArrivals}); guess.share() < p.share() {
		p.out = guess
	}
}

// spares returns how many further copies of a packet to send, and counts them as sent.
func (p *lossyPath) spares(now mono.Time) int {
	if p.share() >= heavyLoss {
		return 0
	}
	count := max(0, int(min(copiesToArrive/p.share(), maxSpares, p.spent.Left(now, sparesLimit))))
	p.spent.Spend(now, sparesLimit, count)
	return count
}

// spares is that of the stream's path. A welcome gets none, since its address is not proved.
func (s *stream) spares(now mono.Time) int {
	if s.path == nil || s.header[0] == kindWelcome {
		return 0
	}
	return s.path.spares(now)
}

// tally is an acknowledgement's count of packets: the highest counter that has arrived, and how many have.
type tally struct{ newest, got uint64 }

// noteArrivals tells the path what an acknowledgement adds to the earlier ones.
func (s *stream) noteArrivals(a ack) {
	if s.path != nil && a.newest > s.told.newest && a.got > s.told.got {
		s.path.out.add(float64(a.newest-s.told.newest), float64(a.got-s.told.got))
		s.told = tally{a.newest, a.got}
	}
}
