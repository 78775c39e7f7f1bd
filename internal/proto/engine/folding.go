package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/member/history"
)

// maxHeads is how many heads are let be. Honest members make so many only when hundreds return at once.
const maxHeads = 256

// foldWait is how long a message gets to merge the heads that a newcomer has skipped.
const foldWait = 2 * time.Second

// boundHeads plans a fold once the heads are too many. Keys are free, so no limit on authors bounds them.
// Another member's fold starts the countdown afresh.
func (c *Channel) boundHeads(delivered *wire.Bundle) {
	// A message that is parked adds no head. It may be the one that merges them all.
	if c.liveAt == c.now() {
		c.grewAt = c.now()
	}
	if (c.foldAt == mono.Never || len(delivered.Messages) == 0) && len(c.store.Heads()) > maxHeads {
		c.foldAt = c.now().Add(election.Stagger(c.node.rand, c.election.Members(c.now()), 8*c.election.Trip()))
	}
}

// foldUnnamed plans a fold if a newcomer from now skips more heads than it can name. Its neighbours might never hear of the rest.
func (c *Channel) foldUnnamed() {
	if heads := c.store.DurableHeads(); len(heads) > history.MaxSideHeads && !c.box.Blind() && c.Role() >= record.Writer {
		c.unnamed, c.foldAt = heads[0], min(c.foldAt, c.now().Add(foldWait))
	}
}

// fold merges heads into one empty bundle, unless another member has done so meanwhile.
func (c *Channel) fold() {
	c.foldAt = mono.Never
	// Once no new messages spread, the next one merges the heads. A fold would race it, and be left over.
	heads, growing := c.store.DurableHeads(), c.now().Sub(c.grewAt) < c.election.Trip()
	unnamed := slices.Contains(heads, c.unnamed)
	if c.unnamed = (wire.ID{}); (unnamed || len(heads) > maxHeads && growing || len(heads) > 4*maxHeads) && (*crewHost)(c).Able() && c.fetcher.Behind() == 0 {
		c.retryLaterIf(c.publishOnceSynced(wire.NewPacked(c.ID(), c.node.key, heads[:min(len(heads), wire.MaxCites)], nil)))
	}
}
