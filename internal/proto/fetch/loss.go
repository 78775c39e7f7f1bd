package fetch

import (
	"math"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
)

const (
	// Loss is judged over a window's worth of packets, and at least lossBatch.
	lossBatch = 48
	// usualPackets is about how many packets the usual loss goes by. With under leastUsual, luck could make it far too low.
	leastUsual, usualPackets = 3 * lossBatch, 1024
	// mostRandomLoss is the greatest share that is put down to a radio. More always counts as congestion.
	mostRandomLoss = 0.35
	// Loss is excessive if it passes the usual by lossSlack, and by lossSigmas standard deviations.
	lossSlack, lossSigmas = 0.02, 1.25
	// A cut goes to lossBackoff of what the path took. The limit then rises by firstGrowth after a batch that lost no more than
	// usual, and by half as much again after each further one, so that a needless cut is soon undone.
	lossBackoff, firstGrowth = 0.85, 0.01
	// vainCuts is after how many cuts that have not helped the usual loss is learnt anew.
	vainCuts = 4
)

// lossLimit bounds a window on a path whose queue is too short to show as delay, as behind a policer or CoDel.
//
// A radio loses packets at any rate, so only the loss that goes away at a lower rate is congestion. The usual loss is
// therefore learnt while the window is small or has just been cut. Later it can only fall.
type lossLimit struct {
	// bytes is the limit, or 0 for none, and knee the window that the path took at the last cut.
	bytes, knee, growth float64
	// lately holds the batches since the usual loss was learnt, and suspect the last one if it lost too much.
	usual, lately, suspect tally
	cuts                   int // in a row
	// began is the count of packets at the start of the present batch.
	began mesh.Packets
}

// tally counts packets.
type tally struct{ sent, lost float64 }

func (t tally) loss() float64 { return t.lost / max(t.sent, 1) }

func (t tally) plus(more tally) tally {
	kept := min(1, usualPackets/max(t.sent, 1))
	return tally{t.sent*kept + more.sent, t.lost*kept + more.lost}
}

// exceeds reports whether t's loss is clearly greater than the other's.
func (t tally) exceeds(other tally) bool {
	p := t.plus(other).loss()
	return t.loss() > other.loss()+lossSlack+lossSigmas*math.Sqrt(p*(1-p)*(1/max(t.sent, 1)+1/max(other.sent, 1)))
}

// judge takes the count of packets and the window. It reports whether it has cut the limit.
func (l *lossLimit) judge(count mesh.Packets, window float64) (cut bool) {
	sent := float64(count.Sent - l.began.Sent)
	if sent < max(lossBatch, window/piece.MaxLen/2) {
		return false
	}
	batch, before := tally{sent, max(0, sent-float64(count.Arrived-l.began.Arrived))}, l.suspect
	l.began, l.suspect = count, tally{}
	if l.cuts >= vainCuts { // the radio has grown worse
		l.usual, l.cuts = tally{}, 0
	}
	if l.usual.sent < leastUsual || window <= 2*firstWindow || window <= l.knee && !batch.exceeds(l.usual) {
		l.usual = l.usual.plus(tally{sent, min(batch.lost, sent*mostRandomLoss)})
	}
	switch {
	case !batch.exceeds(l.usual):
		if l.lately, l.cuts = l.lately.plus(batch), 0; l.usual.sent == 0 || l.usual.exceeds(l.lately) {
			l.usual = l.lately
		}
		if batch.loss() > l.usual.loss()+lossSlack {
			l.growth /= 2
		}
		l.bytes, l.growth = min(l.bytes*(1+l.growth), mostWindow), min(max(1.5*l.growth, firstGrowth), 0.25)
	case before.sent == 0: // a radio's outage spoils only one batch
		l.suspect = batch
	default:
		l.cuts++
		took := window * max(0.5, (1-batch.plus(before).loss())/(1-l.usual.loss()))
		l.bytes, l.knee, l.growth, l.lately, cut = max(lossBackoff*took, leastWindow), took*(1+lossBackoff)/2, firstGrowth, tally{}, true
	}
	return cut
}
