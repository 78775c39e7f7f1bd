package repair

import (
	"time"

	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/internal/wire"
)

// Anyone can sign bundles that cite what does not exist, and each such cite would be asked for without end.
// So only a few unanswered cites are pursued. The bundles behind the rest are dropped, to be fetched again
// if a neighbour ever delivers them.

const (
	// maxPursued is how many cites are asked for although hintSilences requests brought nothing.
	maxPursued = 128
	// For doubtFor after a cite was given up, others get doubtSilences requests.
	doubtFor      = 5 * time.Second
	doubtSilences = 2
)

type pursuit struct {
	count      int
	doubtUntil mono.Time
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

// givesUp reports whether it has dropped the bundles that need w.
func (f *Fetcher) givesUp(w *want) bool {
	p, patience := &f.pursuit, hintSilences
	if f.links.Now < p.doubtUntil {
		patience = doubtSilences
	}
	switch {
	case w.pursued || w.history || w.silences < patience:
		return false
	case p.count < maxPursued:
		w.pursued, p.count = true, p.count+1
		return false
	case !f.host.Abandon(w.id):
		return false
	}
	p.doubtUntil = f.links.Now.Add(doubtFor)
	return true
}
