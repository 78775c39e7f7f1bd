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
	cuts                   int // since the window last grew back to the knee
	// began is the count of packets at the start of the present batch.
	began mesh.Packets
	// ended, unless zero, is that at its end, while those that were overtaken may still come.
	ended mesh.Packets
}

// tally counts packets.
type tally struct{ sent, lost float64 }

func (t tally) loss() float64 { return t.lost / max(t.sent, 1) }

// random leaves out the loss that no radio explains.
func (t tally) random() tally { return tally{t.sent, min(t.lost, t.sent*mostRandomLoss)} }

func (t tally) plus(more tally) tally {
	kept := min(1, usualPackets/max(t.sent, 1))
	return tally{t.sent*kept + more.sent, t.lost*kept + more.lost}
}

// exceeds reports whether t's loss is clearly greater than the other's.
func (t tally) exceeds(other tally) bool {
	p := t.plus(other).loss()
	return t.loss() > other.loss()+lossSlack+lossSigmas*math.Sqrt(p*(1-p)*(1/max(t.sent, 1)+1/max(other.sent, 1)))
}

// restart drops the present batch.
func (l *lossLimit) restart(count mesh.Packets) { l.began, l.ended = count, mesh.Packets{} }

// nextBatch takes the count of packets, and returns a batch of that size once lossBatch/2 more have been sent. A packet that was
// overtaken seems lost until it comes, so the least loss seen meanwhile counts.
func (l *lossLimit) nextBatch(count mesh.Packets, size float64) (_ tally, ended bool) {
	if l.ended == (mesh.Packets{}) {
		if float64(count.Sent-l.began.Sent) >= size {
			l.ended = count
		}
		return tally{}, false
	}
	since := count.Sent - l.ended.Sent
	if l.ended.Arrived += uint32(max(0, int32(count.Arrived-l.ended.Arrived-since))); since < lossBatch/2 {
		return tally{}, false
	}
	sent, arrived := float64(l.ended.Sent-l.began.Sent), float64(l.ended.Arrived-l.began.Arrived)
	l.restart(l.ended)
	return tally{sent, max(0, sent-arrived)}, true
}

// judge takes the count of packets and the window. It reports whether it has cut the limit.
func (l *lossLimit) judge(count mesh.Packets, window float64) (cut bool) {
	batch, ended := l.nextBatch(count, max(lossBatch, window/piece.MaxLen/2))
	if !ended {
		return false
	}
	before := l.suspect
	l.suspect = tally{}
	if l.cuts >= vainCuts { // the radio has grown worse
		l.usual, l.cuts = tally{}, 0
	}
	if l.usual.sent < leastUsual || window <= 2*firstWindow {
		l.usual = l.usual.plus(batch.random())
	} else if window <= l.knee && !batch.exceeds(l.usual) {
		l.usual = l.usual.plus(batch.plus(before).random()) // without the unlucky batches it would sink ever further
	}
	switch {
	case !batch.exceeds(l.usual):
		if window > l.knee {
			l.cuts = 0
		}
		if l.lately = l.lately.plus(batch.plus(before).random()); l.usual.sent == 0 || l.usual.exceeds(l.lately) {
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
