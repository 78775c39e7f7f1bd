package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// trimmedFor is how long a member looks for a neighbour that keeps more, before it gives up history.
	trimmedFor = 2 * time.Second
	// skippedKept is how many skipped messages are remembered, so that each is counted about once.
	skippedKept = 256
)

// noteSkipped counts a message that has been written lately, if it lies under the floor.
func (c *Channel) noteSkipped(ref wire.ID) {
	if ref.Height >= c.store.Floor() || c.hidesLog() || slices.Contains(c.lastSkipped, ref) {
		return
	}
	c.skipped++
	c.lastSkipped = append(c.lastSkipped[max(0, len(c.lastSkipped)-skippedKept):], ref)
	c.emit(Event{Kind: StatusChanged})
}

// noteSkippedHeads counts the heads under the floor of a neighbour that has come as far as the floor.
// Nobody cites them yet, so they are new, unless they are this member's heads too.
func (c *Channel) noteSkippedHeads(summary *frame.Summary) {
	floor := c.store.Floor()
	for _, id := range summary.Heads {
		if id.Height < floor && summary.Top >= floor && !slices.Contains(c.store.Heads(), id) {
			c.noteSkipped(id)
		}
	}
}

// noteSkippedIn counts the messages of a delivered bundle that lie under the floor. Where nothing was
// trimmed, a new bundle that cites something so low shows a late message too.
func (c *Channel) noteSkippedIn(b *wire.Bundle) {
	if c.store.Floor() == 0 {
		return
	}
	for i := range b.Messages {
		c.noteSkipped(b.Messages[i].ID)
	}
	if c.settings.FromNow && !c.trims() {
		for _, id := range b.Cites {
			c.noteSkipped(id)
		}
	}
}

// floorPoll is what the neighbours that have any history say of one height.
type floorPoll struct {
	// trimmed keep nothing so low. Of the untrimmed, holders have come as far as that height.
	trimmed, untrimmed, holders int
}

// convincing reports whether a height is gone on the word of at least half, and not of one against another.
func (p floorPoll) convincing() bool {
	return p.trimmed > p.untrimmed || p.trimmed == p.untrimmed && p.trimmed > 1
}

func (c *Channel) pollFloors(id wire.ID) (p floorPoll) {
	for _, link := range c.links.All {
		switch {
		case link.Floor > id.Height:
			p.trimmed++
		case link.Top >= id.Height:
			p.untrimmed, p.holders = p.untrimmed+1, p.holders+1
		case link.Top > 0:
			p.untrimmed++
		}
	}
	return p
}

// outtrimmed reports whether bundles are parked while a neighbour keeps less history than this member.
func (c *Channel) outtrimmed() bool {
	return slices.ContainsFunc(c.links.All, func(link *neighbour.Link) bool { return link.Floor > max(1, c.store.Floor()) }) && c.graph.HasMessages()
}

func (c *Channel) watchFloors() {
	if c.outtrimmed() {
		c.planUpkeep(trimmedFor)
	}
}

// skipTrimmed gives up the history under a gap that most neighbours have trimmed and none can hold, once
// that has been so for a while. One liar cannot cause it, and the floor goes no higher than the gap.
func (c *Channel) skipTrimmed() {
	u, now := &c.upkeep, c.links.Now
	var floor uint64
	if c.outtrimmed() {
		c.planUpkeep(trimmedFor / 2)
		for _, id := range c.graph.Gaps() {
			if p := c.pollFloors(id); p.holders == 0 && p.convincing() && !(*member)(c).Holds(id) {
				floor = id.Height + 1
			}
		}
	}
	switch {
	case floor == 0 || !u.gapTrimmed:
		u.gapTrimmed, u.gapTrimmedAt = floor > 0, now
	case now.Sub(u.gapTrimmedAt) >= trimmedFor && c.raiseFloor(floor):
		u.gapTrimmed = false
	}
}

func (c *Channel) raiseFloor(height uint64) bool {
	if c.store.RaiseFloor(height) != nil {
		return false
	}
	c.floorRose()
	return true
}

func (c *Channel) floorRose() {
	c.retryLaterIf(c.graph.Recheck())
	c.outbox.Committed()
	c.summaries.Changed()
	c.emit(Event{Kind: StatusChanged})
}

// trims reports whether the member has a retention limit.
func (c *Channel) trims() bool { return c.settings.RetainBytes > 0 || c.settings.RetainAge > 0 }

// trim applies the channel's retention limits, and drops history that is damaged beyond repair.
func (c *Channel) trim() {
	bytes, age := c.settings.RetainBytes, c.settings.RetainAge
	floor, first := c.store.Floor(), c.store.First()
	c.retryLaterIf(c.store.Trim(bytes, age, c.store.End(), nil))
	if c.store.Floor() != floor {
		c.floorRose()
	}
	if c.store.First() != first {
		c.emit(Event{Kind: Readable}) // a reader may be waiting at damage that is now gone
	}
	if age > 0 {
		c.planUpkeep(max(time.Second, age/trimsPerAge))
	}
}
