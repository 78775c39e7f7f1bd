package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/fetch"
)

// Under its horizon or its start a member does not compare logs, since it would fetch all that history. But a long, new branch
// there, as after a partition, must come faster than one message a round trip, or its holders trim it first. So once a few
// of its bundles have proved new, the member has the heights just under them listed, and twice as many each time.

const (
	// lowWalk is how many are fetched one by one first. A returning author's few old cites so list nothing.
	lowWalk = 4
	// lowDepth is the most heights that are listed at once, and so bounds the trimmed history that is fetched in vain.
	lowDepth = 4096
	// lowPause is after how long with no such bundle the next is of another branch.
	lowPause = 10 * time.Second
)

// lowBranch counts the bundles under the horizon that were fetched and parked, the last at cameAt.
type lowBranch struct {
	count  int
	cameAt mono.Time
}

func (c *Channel) noteLowBranch(a *fetch.Arrival) {
	if b := a.Bundle; !a.Asked || b.ID.Height >= c.store.FetchFrom() || !c.graph.Holds(b.ID) || c.store.InSkipped(b) {
		return
	}
	if c.now().Sub(c.low.cameAt) > lowPause {
		c.low.count = 0
	}
	c.low.count, c.low.cameAt = c.low.count+1, c.now()
}

// besideLowBranch reports whether a is trimmed or skipped history that has only come because it was listed.
func (c *Channel) besideLowBranch(a *fetch.Arrival) bool {
	b := a.Bundle
	return a.Listed && b.ID.Height < c.store.FetchFrom() && !c.holds(b.ID) && c.store.InSkipped(b) && !c.store.GivenUp(b.ID) &&
		!c.graph.Awaits(b.ID) && !slices.ContainsFunc(b.Contents.Messages, c.graph.Awaits)
}

// HorizonFor implements reconcile.View.
func (m *member) HorizonFor(lead wire.ID) uint64 {
	c := (*Channel)(m)
	if c.low.count < lowWalk || c.now().Sub(c.low.cameAt) > lowPause || lead.Height >= c.store.FetchFrom() || !c.graph.Awaits(lead) {
		return c.store.FetchFrom()
	}
	return lead.Height - min(uint64(2*float64(c.low.count)*c.stride), lowDepth, lead.Height)
}
