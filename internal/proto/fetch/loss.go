package fetch

import (
	"math"

	"kestrel.example/skein/internal/net/mesh"
)

const (
	// lossBatch is over how many of a link's packets its loss is judged.
	lossBatch = 48
	// mostRandomLoss is the greatest share that is put down to a radio. More always counts as congestion.
	mostRandomLoss = 0.35
	// lossSlack is the excess loss that never counts as congestion.
	lossSlack = 0.02
	// The limit rises by lossGrowth after a batch that lost no more than usual. A cut goes to lossBackoff of what the path took.
	lossGrowth, lossBackoff = 1.02, 0.85
)

// lossLimit bounds a window on a path whose queue is too short to show as delay, as behind a policer or CoDel.
//
// A radio loses packets at any rate, so only the loss that goes away at a lower rate is congestion. The usual loss
// therefore falls whenever little is lost, but rises only at the start, and if a cut has not helped.
type lossLimit struct {
	// bytes is the limit, or 0 for none.
	bytes float64
	// usual is the loss that does not depend on the rate, and recent that of the last few batches.
	usual, recent float64
	// began is the link's count of packets at the start of the present batch.
	began mesh.Packets
	// suspect is true if the last batch lost too much, and justCut if it led to a cut.
	suspect, justCut bool
}

// judge takes the link's count of packets and its window. It reports whether it has cut the limit.
func (l *lossLimit) judge(count mesh.Packets, window float64) bool {
	sent := float64(count.Sent - l.began.Sent)
	if sent < lossBatch {
		return false
	}
	loss := max(0, 1-float64(count.Arrived-l.began.Arrived)/sent)
	l.began = count
	l.recent += (loss - l.recent) / 4
	// A node that has just started does not know its radio's loss yet. What a small window loses is taken for that.
	if l.bytes == 0 && window <= 2*firstWindow {
		l.usual = max(l.usual, min(loss, mostRandomLoss))
		l.recent = l.usual
	}
	if l.justCut {
		l.usual += (min(loss, mostRandomLoss) - l.usual) / 3
	}
	l.usual = min(l.usual, l.recent+lossSlack)

	excess := loss > l.usual+lossSlack+1.5*math.Sqrt(l.usual*(1-l.usual)/sent)
	l.justCut = excess && l.suspect // a radio's outage spoils only one batch
	l.suspect = excess
	switch {
	case l.justCut:
		l.bytes = max(window*max(0.5, lossBackoff*(1-loss)/(1-l.usual)), leastWindow)
	case !excess:
		l.bytes = min(l.bytes*lossGrowth, mostWindow)
	}
	return l.justCut
}
