package front

import (
	"cmp"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// budgetPeriod is how often a front works out its part of the keeper's budget for sending.
const budgetPeriod = 100 * time.Millisecond

// budget is what a front knew at its last review: the time, and how many bytes each front had sent.
type budget struct {
	at   mono.Time
	sent []uint64
	// total is the last argument of [Group.SetRate], or 0.
	total atomic.Int64
}

// SetRate says how many bytes a second all the fronts together may send. Only streams wait for that budget.
func (g *Group) SetRate(rate float64) {
	for _, f := range g.fronts {
		f.budget.total.Store(int64(rate))
	}
}

func (f *front) reviewBudget(now mono.Time) {
	b, fronts := &f.budget, f.group.fronts
	if b.sent != nil && now.Sub(b.at) < budgetPeriod {
		return
	}
	if b.sent == nil {
		b.sent = make([]uint64, len(fronts))
	}
	rates, own := make([]float64, len(fronts)), 0.0
	for i, other := range fronts {
		sent := other.sent.Load()
		rates[i], b.sent[i] = float64(sent-b.sent[i])/max(now.Sub(b.at), budgetPeriod).Seconds(), sent
		if other == f {
			own = rates[i]
		}
	}
	b.at = now
	f.endpoint.SetBudget(shareOf(cmp.Or(float64(b.total.Load()), f.group.config.Rate), own, rates))
}

// shareOf returns the budget of a front, given its own recent rate and those of all fronts. Each has an equal share. Those that use
// most of theirs also divide what the others leave, since a few phones with backlogs may all have come to one front.
func shareOf(total, own float64, rates []float64) float64 {
	share := total / float64(len(rates))
	hungry := func(rate float64) bool { return rate > share*3/4 }
	if !hungry(own) {
		return share
	}
	count := 0.0
	for _, rate := range rates {
		if hungry(rate) {
			count++
		} else {
			total -= rate
		}
	}
	return total / count
}
