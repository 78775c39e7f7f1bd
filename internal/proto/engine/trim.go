package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/store"
)

const (
	// readingTime is the least time that an entry can be read before retention takes it.
	readingTime = time.Second
	// trimsPerAge is how many times in its age limit an idle channel is trimmed.
	trimsPerAge = 8
)

// trimming is the state of a member with a retention limit.
//
// Whoever cites holds: what a member has published stays in its log, where neighbours can list it, until
// others have it. To learn that they do it pins its heads, whose receipts prove the whole log so far.
type trimming struct {
	// readable was the log's end over readingTime ago, and nextReadable at markedAt.
	readable, nextReadable store.Position
	markedAt               mono.Time
	// proven is how far others have the log. Once all pins are confirmed, proving is.
	proven, proving store.Position
	pins            []wire.ID
	// heldFor is an unconfirmed message that cites the oldest part of the log. A reader that has forgotten a cite must see it again.
	heldFor wire.ID
}

// limited reports whether any limit may come to trim the channel.
func (c *Channel) limited() bool { return c.trims() || c.node.budget.bytes > 0 }

// trims reports whether the member has a retention limit. The node's budget is one only for a channel that
// it has cut, so the others give nothing up.
func (c *Channel) trims() bool {
	return c.settings.RetainBytes > 0 || c.settings.RetainAge > 0 || c.node.budget.bytes > 0 && c.store.First().Index > 0
}

// trim applies the channel's retention limits, and drops history that is damaged beyond repair.
func (c *Channel) trim() {
	// Trimmed, such a record would pass for history that others have had.
	if len(c.settings.Doubted) > 0 {
		c.planUpkeep(readingTime)
		return
	}
	t, now := &c.trimming, c.now()
	c.node.shareBudget(now)
	c.store.SetShrinkable(c.node.budget.bytes > 0)
	bytes, age := c.retainBytes(), c.settings.RetainAge
	if now.Sub(t.markedAt) >= readingTime {
		t.readable, t.nextReadable, t.markedAt = t.nextReadable, c.store.End(), now
	}
	floor, first, pinned := c.store.Floor(), c.store.First(), false
	cited, upTo := c.citedByOutbox(), t.readable
	keep := func(b *wire.Bundle) bool {
		unconfirmed, _ := c.outbox.Find(b.ID)
		own := b.Publisher == c.node.Key() && (!b.Solo() || unconfirmed != nil)
		pinned = pinned || own
		return own || cited(b)
	}
	if t.proven.Index > first.Index && t.proven.Index >= c.store.OldestEnd().Index {
		keep, upTo = cited, slices.MinFunc([]store.Position{t.proven, t.readable}, func(a, b store.Position) int { return cmp.Compare(a.Index, b.Index) })
	}
	if !c.holdsForOutbox() {
		c.retryLaterIf(c.store.Trim(bytes, age, upTo, keep))
	}
	if pinned && len(t.pins) == 0 {
		t.pins, t.proving = slices.Clone(c.store.DurableHeads()), c.store.End()
		for _, id := range t.pins {
			c.outbox.Pin(now, id)
		}
	}
	if c.store.Floor() != floor {
		c.committedFetching()
		c.emit(Event{Kind: StatusChanged})
	}
	if c.store.First() != first {
		c.emit(Event{Kind: Readable}) // a reader may be waiting at damage that is now gone
	}
	if c.limited() && t.readable != c.store.End() || c.store.Floor() != floor || c.store.First() != first {
		c.planUpkeep(readingTime)
	} else if age > 0 {
		c.planUpkeep(max(time.Second, age/trimsPerAge))
	}
}

// holdsForOutbox reports whether trimming waits for a message to be confirmed. It never waits for one that cannot be.
func (c *Channel) holdsForOutbox() bool {
	b, _ := c.outbox.Find(c.trimming.heldFor)
	return b != nil && c.outbox.Stranded(c.peers()) == 0
}

// citedByOutbox returns a test of whether an unconfirmed message cites a bundle that is not in the outbox itself.
func (c *Channel) citedByOutbox() func(*wire.Bundle) bool {
	var citer map[wire.ID]wire.ID
	return func(b *wire.Bundle) bool {
		if citer == nil {
			citer = map[wire.ID]wire.ID{}
			if c.outbox.Stranded(c.peers()) == 0 {
				for _, m := range c.outbox.After(wire.ID{}, math.MaxInt) {
					for _, dep := range m.Deps {
						citer[dep] = m.ID
					}
				}
			}
		}
		own, _ := c.outbox.Find(b.ID)
		by, cited := citer[b.ID]
		if cited = cited && own == nil; cited {
			c.trimming.heldFor = by
		}
		return cited
	}
}

// unpin takes an ID that is confirmed.
func (c *Channel) unpin(id wire.ID) {
	t := &c.trimming
	if id == t.heldFor {
		c.planUpkeep(0)
	}
	if at := slices.Index(t.pins, id); at >= 0 {
		if t.pins = slices.Delete(t.pins, at, at+1); len(t.pins) == 0 {
			t.proven = t.proving
			c.planUpkeep(0)
		}
	}
}
