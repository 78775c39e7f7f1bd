package engine

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/causal"
)

// stashLimit is the memory in bytes for the bundles that come ahead of their turn in a long catch-up: over
// two minutes of the busiest channel, beside the history that waits for a straggler.
const stashLimit = 12 << 20

// unstashedLoad is the share of parking that bundles from the stash may fill: about a hundred packed ones.
const unstashedLoad = 0.1

// keep delivers or parks a bundle that has arrived, or stashes it if a catch-up has far to go before its turn.
// When the stash is full, history is parked and the rest is dropped.
func (c *Channel) keep(b *wire.Bundle, from causal.Source, history bool) {
	switch {
	case !c.fetcher.WillReach(causal.Base(b)) || c.graph.Awaits(b.ID):
		c.retryLaterIf(c.graph.Add(b, from))
	case c.stash.Put(b, from):
		c.fetcher.Extend(b.ID)
	case history:
		c.retryLaterIf(c.graph.Add(b, from))
	default:
		(*deliveries)(c).Evicted(b)
	}
	c.unstash()
}

// unstash delivers or parks the stashed bundles whose turn is near, or all if the catch-up has stopped.
func (c *Channel) unstash() {
	for height, base, ok := c.stash.Lowest(); ok; height, base, ok = c.stash.Lowest() {
		if c.fetcher.WillReach(base) || c.wouldPile(height, base) {
			c.planUpkeep(statusEvery)
			return
		}
		raw, from := c.stash.Take()
		b := c.reparse(raw)
		c.unstashed = b.ID
		c.retryLaterIf(c.graph.Add(b, from))
	}
}

// wouldPile reports whether a stashed bundle would only join many that are parked. Heights alone say too
// roughly how near its turn is.
func (c *Channel) wouldPile(height, base uint64) bool {
	return c.fetcher.Advancing() && c.graph.Load() > unstashedLoad && base > c.store.Top() &&
		c.unstashed.Height < height && c.graph.Parked(c.unstashed) != nil
}

// reparse returns the bundle whose bytes were stashed.
func (c *Channel) reparse(raw []byte) *wire.Bundle {
	b, _ := c.links.Codec.Parse(c.ID(), raw) // they have parsed before
	return b
}
