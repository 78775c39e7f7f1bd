package engine

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/proto/member/progress"
	"kestrel.example/skein/internal/proto/member/reconcile"
)

// The neighbours' word lapses once the feed or a fetch has been behind for longestLag, and at that age while the keepers are overdue.
const longestLag = 10 * time.Second

// freshness is what the app was last told of its connection, and when that was looked at.
type freshness struct {
	told     connection
	lookedAt mono.Time
	// comparedAt is when a round with the neighbours last ended.
	comparedAt mono.Time
	calls      reconcile.Calls
	pull       progress.Pull
	silence    silence
	arrears    fetch.Arrears
}

// connection is what the status says of how the member keeps up, by its neighbours or by its keepers.
type connection struct {
	online, synced bool
	// behindKeepers is true while keepers answer, and have named messages that are still to arrive.
	behindKeepers bool
}

func (c *Channel) connection() connection {
	s := connection{synced: c.upToDate()}
	s.online = s.synced || len(c.peers()) > 0 || c.client.InTouch()
	if _, lacks := c.client.HighestLacked(); lacks && !s.synced {
		s.behindKeepers = c.Pulling() || len(c.missing()) == 0 // what waits for a missing message is not on its way
	}
	return s
}

// messagesBehindKeepers estimates the messages between the log and the keepers' heads, while it lacks one of those.
func (c *Channel) messagesBehindKeepers() int {
	head, _ := c.client.HighestLacked()
	return max(1, c.scale.Messages(c.bundlesUpTo(head.Height)))
}

func (c *Channel) measurePull() {
	if c.client == nil {
		return
	}
	pull, now := &c.freshness.pull, c.now()
	if head, coming := c.client.News(); !coming {
		*pull = progress.Pull{}
	} else if pull.Measure(c.client.WaitsSince(now), head, c.held.Satisfied); !pull.Slow(now) {
		c.planUpkeep(pull.DueAt().Sub(now))
	}
}

// upToDate reports whether keepers or neighbours keep the member so. The status goes by it.
func (c *Channel) upToDate() bool {
	return c.assuredByKeepers() || c.assuredByNeighbours() && !c.wordHasLapsed(c.now())
}

// wordHasLapsed reports whether the neighbours' silence no longer means that there is no news.
func (c *Channel) wordHasLapsed(now mono.Time) bool {
	longAgo := now.Add(-longestLag)
	switch {
	case c.fed && c.client.Lag(now) > longestLag: // it asks them for nothing meanwhile
		return true
	case c.stream.Works(now):
		return c.outOfTouch(now)
	}
	return c.outOfTouch(now) || c.client.Overdue() && c.freshness.comparedAt < longAgo || c.freshness.arrears.Predate(longAgo)
}

func (c *Channel) assuredByKeepers() bool {
	return c.client != nil && c.client.Assured() && !c.client.LacksUnkept() && !c.choosingStart() && !c.rejudging() &&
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

// tellFreshness tells the app when its connection has changed. While anything is parked, that takes a pass over all of it.
func (c *Channel) tellFreshness() {
	f := &c.freshness
	if c.measurePull(); !f.calls.Outdated() {
		f.calls.Redo(c.now(), c.syncer, c.assuredByNeighbours)
	}
	if wait := f.lookedAt.Add(statusEvery).Sub(c.now()); wait > 0 && c.graph.Copies() > 0 {
		if !f.told.synced {
			c.planUpkeep(wait)
		}
		return
	}
	if f.lookedAt = c.now(); c.hosted == nil && !c.stream.Works(c.now()) {
		f.arrears.Review(c.now(), c.fetcher)
	} else {
		f.arrears = fetch.Arrears{}
	}
	f.calls.Redo(c.now(), c.syncer, c.assuredByNeighbours)
	if present := c.connection(); present != f.told {
		f.told = present
		c.emit(Event{Kind: StatusChanged})
	}
}

// trails reports whether the member's answer proves little to an asker with that top, since more is on its way here.
// One that only lags behind the asker, as with a full disk, has nothing to add, and must not hold up the asker's Sync.
func (c *Channel) trails(top uint64) bool {
	return c.choosingStart() || c.phase() >= phaseCatchingUp && (c.claims.Above(top) || c.fruitful() && len(c.peers()) > 1)
}
