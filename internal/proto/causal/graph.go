// Package causal applies the delivery rule: a bundle enters the log only after all that it cites.
// Until then it is parked.
package causal

import (
	"kestrel.example/skein/internal/format/wire"
)

// Log is where delivered bundles go.
type Log interface {
	// Has reports whether a bundle or a message was delivered.
	Has(id wire.ID) bool
	// Append delivers a bundle, or fails and changes nothing.
	Append(b *wire.Bundle) error
}

// Observer hears what a Graph does. It must not call Add or Retry.
type Observer interface {
	// Delivered follows each Append that succeeded.
	Delivered(b *wire.Bundle)
	// Needed says that a parked bundle waits for id, which is neither delivered nor parked. It says so
	// again when the highest cite of that bundle is delivered.
	Needed(id wire.ID)
	// Evicted says that a parked bundle was dropped for want of room, or abandoned.
	Evicted(b *wire.Bundle)
}

// Source is the account that a parked bundle is charged to: the slot of the link that it came on.
type Source int

// maxFailures is how many refusals in a row end a Retry, since a full disk refuses every bundle.
const maxFailures = 4

const uncounted = -1

// Graph parks bundles and delivers them in causal order.
type Graph struct {
	log      Log
	observer Observer
	limit    int

	parked   map[wire.ID]*parked
	waiting  map[wire.ID][]*parked // by what they wait for
	ready    []*parked             // lacking nothing, oldest first; they stay while the log fails
	surfaced []*parked             // their highest cite has just been delivered, and others not
	accounts []account
	cost     int
	messages int // or uncounted
}

// New returns a graph whose parked bundles take at most about limit bytes of memory.
func New(log Log, observer Observer, limit int) *Graph {
	return &Graph{log: log, observer: observer, limit: limit}
}

// Add delivers a verified bundle and all that waited for it, or parks it. An error is the log's: the
// bundles stay parked until Retry.
func (g *Graph) Add(b *wire.Bundle, from Source) error {
	if g.log.Has(b.ID) || g.parked[b.ID] != nil {
		return nil
	}
	var lacks []wire.ID
	for _, id := range b.Cites {
		if !g.log.Has(id) {
			lacks = append(lacks, id)
		}
	}
	if lacks == nil && g.Deliver(b) == nil {
		return g.Retry()
	}
	g.park(b, from, lacks)
	err := g.Retry()
	for g.cost > g.limit {
		g.evict()
	}
	return err
}

// Retry delivers the parked bundles that lack nothing. The log may refuse one and take the next, so
// one that fails goes to the back.
func (g *Graph) Retry() (err error) {
	for failures := 0; failures < min(len(g.ready), maxFailures); {
		p := g.ready[0]
		g.ready[0], g.ready = nil, g.ready[1:]
		if !g.log.Has(p.bundle.ID) {
			if refusal := g.Deliver(p.bundle); refusal != nil {
				g.ready, err = append(g.ready, p), refusal
				failures++
				continue
			}
		}
		g.unpark(p)
		failures = 0
	}
	if g.remind(); len(g.ready) == 0 {
		return nil
	}
	return err
}

// Recheck releases what waits for IDs that the log now counts as delivered, as after its floor rose.
func (g *Graph) Recheck() error {
	for _, id := range g.Gaps() {
		if g.log.Has(id) {
			g.release(id)
		}
	}
	return g.Retry()
}

// Deliver delivers a new bundle that is known to lack nothing, or fails and keeps nothing. What waited
// for it is delivered by the next Retry.
func (g *Graph) Deliver(b *wire.Bundle) error {
	if err := g.log.Append(b); err != nil {
		return err
	}
	if len(g.waiting) > 0 {
		g.release(b.ID)
		for i := range b.Messages {
			g.release(b.Messages[i].ID)
		}
	}
	g.observer.Delivered(b)
	return nil
}

func (g *Graph) release(id wire.ID) {
	waiters, ok := g.waiting[id]
	if !ok {
		return
	}
	delete(g.waiting, id)
	for _, p := range waiters {
		if p.lacks--; p.lacks == 0 {
			g.ready = append(g.ready, p)
		} else if id == highest(p.bundle) {
			g.surfaced = append(g.surfaced, p)
		}
	}
}
