package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/wire"
)

const (
	// A member that starts from now takes its starting height from this many neighbours, so that one
	// liar cannot set it, or from those that have spoken within startPoll of the first.
	startVoters = 3
	startPoll   = 500 * time.Millisecond
)

// choosingStart reports whether the member is to start from now, and does not yet know where that is.
func (c *Channel) choosingStart() bool { return c.settings.FromNow && c.store.Floor() == 0 }

func (c *Channel) chooseStart() {
	if !c.choosingStart() {
		return
	}
	var tops []uint64
	for _, link := range c.links.All {
		if link.Known {
			tops = append(tops, link.Top)
		}
	}
	if len(tops) == 0 {
		return
	}
	c.firstSummary = min(c.firstSummary, c.links.Now)
	if wait := c.firstSummary.Add(startPoll).Sub(c.links.Now); wait > 0 && len(tops) < startVoters {
		c.planUpkeep(wait)
		return
	}
	slices.Sort(tops)
	// The newest bundle is still fetched, so that this member's own messages have something to cite.
	if !c.raiseFloor(max(1, tops[(len(tops)-1)/2])) {
		c.planUpkeep(diskRetry)
	}
}

// trimmedAbove returns the lowest floor among the neighbours whose floor lies above id.
func (c *Channel) trimmedAbove(id wire.ID) (floor uint64, trimmed bool) {
	for _, link := range c.links.All {
		if link.Floor > id.Height && (!trimmed || link.Floor < floor) {
			floor, trimmed = link.Floor, true
		}
	}
	// Only id is proven to be gone. Going no higher than just above it means that a false floor loses nothing more.
	return min(floor, id.Height+1), trimmed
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

// trim applies the channel's retention limits, and drops history that is damaged beyond repair.
func (c *Channel) trim() {
	bytes, age := c.settings.RetainBytes, c.settings.RetainAge
	floor, first := c.store.Floor(), c.store.First()
	c.retryLaterIf(c.store.Trim(bytes, age))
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
