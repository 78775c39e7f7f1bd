package flow

import "math"

const (
	// lossBatch is over how many packets loss is judged.
	lossBatch = 48
	// mostRandomLoss is the greatest share that is put down to a radio. More always counts as congestion.
	mostRandomLoss = 0.35
	// lossSlack is the excess loss that never counts as congestion.
	lossSlack = 0.02
	// The limit rises by lossGrowth after a batch that lost no more than usual. A cut goes to lossBackoff of what the path took.
	lossGrowth, lossBackoff = 1.05, 0.85
)

// LossLimit bounds a window or a rate on a path whose queue is too short to show as delay, as behind a policer or CoDel.
//
// A radio loses packets at any rate, so only the loss that goes away at a lower rate is congestion. The usual loss
// therefore falls whenever little is lost, but rises only if a cut has not helped.
type LossLimit struct {
	// Most is the limit, which is infinite until the first cut.
	Most float64
	// usual is the loss that does not depend on the rate, and recent that of the last few batches.
	usual, recent float64
	// sent and arrived count the packets of the present batch.
	sent, arrived float64
	// suspect is true if the last batch lost too much, and justCut if it led to a cut.
	suspect, justCut bool
}

// NewLossLimit starts from a guess at the usual loss.
func NewLossLimit(usual float64) LossLimit {
	usual = min(usual, mostRandomLoss)
	return LossLimit{Most: math.Inf(1), usual: usual, recent: usual}
}

// Count takes packets that were sent at the present window or rate, and how many of them arrived. It reports whether
// it has cut the limit. The caller must then leave out the packets that were sent before the cut.
func (l *LossLimit) Count(sent, arrived, present float64) bool {
	l.sent, l.arrived = l.sent+sent, l.arrived+arrived
	if l.sent < lossBatch {
		return false
	}
	loss := max(0, 1-l.arrived/l.sent)
	l.recent += (loss - l.recent) / 4
	if l.justCut {
		l.usual += (min(loss, mostRandomLoss) - l.usual) / 3
	}
	l.usual = min(l.usual, l.recent+lossSlack)

	excess := loss > l.usual+lossSlack+1.5*math.Sqrt(l.usual*(1-l.usual)/l.sent)
	l.justCut = excess && l.suspect // a radio's outage spoils only one batch
	l.suspect, l.sent, l.arrived = excess, 0, 0
	switch {
	case l.justCut:
		l.Most = present * max(0.5, lossBackoff*(1-loss)/(1-l.usual))
	case !excess:
		l.Most *= lossGrowth
	}
	return l.justCut
}
