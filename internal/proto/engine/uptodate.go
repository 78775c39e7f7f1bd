package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/progress"
	"kestrel.example/skein/internal/proto/reconcile"
)

// freshness is what the app was last told of upToDate, and when that was looked at.
type freshness struct {
	told     bool
	lookedAt mono.Time
	// asked is the last round that a call of Sync waits for, and judged the last whose end redoSync has seen.
	asked, judged reconcile.Ticket
	// outdated is true if such a round has ended while the member was not up to date. Redone is the last that was run for that.
	outdated bool
	redone   reconcile.Ticket
	pull     progress.Pull
}

func (c *Channel) measurePull() {
	pull, now := &c.freshness.pull, c.now()
	if !c.Pulling() {
		*pull = progress.Pull{}
	} else if pull.Measure(now, c.top(), c.visitor.Top()); !pull.Slow(now) {
		c.planUpkeep(pull.DueAt().Sub(now))
	}
}

// redoSync runs another round for calls of Sync that something has held up after theirs. It may have done so for long,
// and the neighbours may be others by now.
func (c *Channel) redoSync() {
	f := &c.freshness
	ended := f.judged < min(f.asked, c.syncer.Vouched())
	f.judged = c.syncer.Vouched()
	switch {
	case !ended && !f.outdated:
	case !c.assuredByNeighbours():
		f.outdated = true
	case f.outdated:
		f.redone = c.syncer.Demand(c.now())
		f.asked, f.outdated = f.redone, false
	}
}

// upToDate reports whether keepers or neighbours keep the member so. The status goes by it.
func (c *Channel) upToDate() bool { return c.assuredByKeepers() || c.assuredByNeighbours() }

func (c *Channel) assuredByKeepers() bool {
	return c.visitor != nil && c.visitor.Current() && !c.visitor.LacksUnkept() && !c.choosingStart() && !c.rejudging() &&
		c.phase() == phaseLive && !c.freshness.pull.Slow(c.now()) && c.unhindered()
}

// unhindered reports whether the disk works, and no message is missing or has long waited for another.
func (c *Channel) unhindered() bool {
	return c.diskFault() == nil && len(c.missing()) == 0 && !c.graph.HoldsBack(c.now().Add(-progress.Stubborn))
}

// assuredByNeighbours reports whether the member has been assured by its neighbours since it last lost touch, and knows of nothing
// that it lacks beyond what is on its way.
func (c *Channel) assuredByNeighbours() bool {
	return c.syncer.Assured() && !c.catchingUp() && c.unhindered() && c.owned.UpToDate()
}

func (c *Channel) catchingUp() bool {
	return c.phase() != phaseLive || len(c.peers()) > 0 && (!c.informed() || c.choosingStart())
}

// tellFreshness tells the app when upToDate has changed. While anything is parked, that takes a pass over all of it.
func (c *Channel) tellFreshness() {
	f := &c.freshness
	if c.measurePull(); !f.outdated {
		c.redoSync()
	}
	if wait := f.lookedAt.Add(statusEvery).Sub(c.now()); wait > 0 && c.graph.Copies() > 0 {
		if !f.told {
			c.planUpkeep(wait)
		}
		return
	}
	f.lookedAt = c.now()
	c.redoSync()
	if upToDate := c.upToDate(); upToDate != f.told {
		f.told = upToDate
		c.emit(Event{Kind: StatusChanged})
	}
}

// trails reports whether the member's answer proves little to an asker with that top, since more is on its way here.
// One that only lags behind the asker, as with a full disk, has nothing to add, and must not hold up the asker's Sync.
func (c *Channel) trails(top uint64) bool {
	return c.choosingStart() || c.phase() >= phaseCatchingUp && (c.claims.Above(top) || c.fruitful() && len(c.peers()) > 1)
}
