package causal

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A packed bundle cites the previous message of each of its authors, and those lie inside the bundles just
// before it. So one lost bundle looks like dozens of gaps, which all close when it comes.

const (
	// fewLacks is how many cites a bundle may lack, and have them all fetched at once on the chance.
	fewLacks = 3
	// maxLooked bounds the parked bundles that are looked at for one ID.
	maxLooked = 64
)

// Shadowed reports whether id should come inside a bundle that all its waiters need anyway: one that is
// parked and holds it, or one that is lacking and high enough to.
func (g *Graph) Shadowed(id wire.ID) bool {
	waiters := g.waiting[id]
	return len(waiters) > 0 && len(waiters) <= maxLooked && !slices.ContainsFunc(waiters, func(p *parked) bool { return !g.shadows(p, id) })
}

// shadows walks down from a waiter, through the parked bundles that are higher than id.
func (g *Graph) shadows(waiter *parked, id wire.ID) bool {
	queue := append(make([]*parked, 0, maxLooked), waiter)
	for i := 0; i < len(queue); i++ {
		b := queue[i].bundle
		if i > 0 && b.Contents.MayHold(id) && b.Find(id) != nil {
			return true
		}
		for _, cite := range slices.Backward(b.Cites) {
			if cite.Height <= id.Height {
				break
			}
			if p := g.parked[cite]; p != nil {
				if len(queue) < maxLooked && !slices.Contains(queue, p) {
					queue = append(queue, p)
				}
			} else if waiter.lacks > fewLacks && !b.Solo() && cite == highest(b) && g.Awaits(cite) {
				return true
			}
		}
	}
	return false
}

// remind names again what the bundles that have surfaced still lack, since nothing shadows it any more.
func (g *Graph) remind() {
	for _, p := range g.surfaced {
		for _, id := range p.bundle.Cites {
			if p.lacks > 0 && g.Awaits(id) && g.Parked(id) == nil {
				g.observer.Needed(id)
			}
		}
	}
	g.surfaced = nil
}

// highest returns the highest cite of a bundle that has any.
func highest(b *wire.Bundle) wire.ID { return b.Cites[len(b.Cites)-1] }
