package repair

import (
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
)

// Anyone can sign bundles that cite what does not exist, and each such cite would be asked for without end.
// So only a few unanswered cites are pursued. The bundles behind the rest are dropped, to be fetched again
// if a neighbour ever delivers them.

const (
	// maxPursued is how many cites are asked for although hintSilences requests brought nothing.
	maxPursued = 64
	// For doubtFor after a cite was given up, others get doubtSilences requests.
	doubtFor      = 5 * time.Second
	doubtSilences = 2
	// Requests at the full askLimit are fruitless if they bring fewer than leastFruit bundles in fruitMemory.
	leastFruit, fruitMemory = 15, time.Second
)

// claimLimit is the requests a second that are made on one neighbour's word alone.
var claimLimit = flow.Limit{Rate: 100, Burst: 100}

type pursuit struct {
	count      int
	doubtUntil mono.Time
	fruit      flow.Meter // bundles that requests brought
}

// Doubts reports whether b cites what this member lacks, at a time when many cites have led nowhere.
// Such a bundle should not be passed on.
func (f *Fetcher) Doubts(b *wire.Bundle) bool {
	if f.links.Now < f.pursuit.doubtUntil {
		for _, id := range b.Cites {
			if !f.host.Holds(id) {
				return true
			}
		}
	}
	return false
}

// unfounded reports whether w, which nothing waits for, is left over from a bundle that was given up, or
// rests on the word of a neighbour that has caused too many requests.
func (f *Fetcher) unfounded(w *want) bool {
	if w.payer == nil {
		return f.links.Now < f.pursuit.doubtUntil && w.assembly == nil
	}
	return w.holders&^w.payer.Mask() == 0 && !f.standings.At(w.payer).claims.Take(f.links.Now, claimLimit, 1)
}

// givesUp reports whether it has dropped the bundles that need w.
func (f *Fetcher) givesUp(w *want) bool {
	p, now, patience := &f.pursuit, f.links.Now, hintSilences
	if now < p.doubtUntil {
		patience = doubtSilences
	}
	// Some requests are left over for what a neighbour says that it has.
	if w.holders == 0 && w.assembly == nil && f.asking.Left(now, askLimit) < askLimit.Burst/4 && p.fruit.Count(now, fruitMemory) < leastFruit {
		patience = 0
	}
	switch {
	case w.pursued || w.history || w.silences < patience:
		return false
	case f.Lags() || f.links.Jammed(): // most of what it lacks is real then, and is not asked for only because it must wait its turn
		return false
	case p.count < maxPursued:
		w.pursued, p.count = true, p.count+1
		return false
	case !f.host.Abandon(w.id):
		return false
	}
	p.doubtUntil = now.Add(doubtFor)
	return true
}
