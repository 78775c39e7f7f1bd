package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/pace"
)

// In a busy channel a keeper hands its visitors' messages to the crew, and logs them when they come back in a bundle.
// Spread alone, each would cost every member a flood, and stand in the log as low as its sleeping author had got.

const (
	// maxPassedOn is how many messages of one deposit go that way.
	maxPassedOn = 8
	// manyDeposits a second make a channel busy, though its stream has stalled. So does a round trip of jammedTrip in a large one.
	manyDeposits, jammedTrip = 25, time.Second
	// With no crew, or if that is slow, the keepers pack them. The first seat gathers them for half a round trip, within
	// these bounds. Each later seat leaves them to the one before for twice that.
	leastPackWait, longestPackWait = 100 * time.Millisecond, 400 * time.Millisecond
	// Up to maxUnpacked wait, and visitors bring the rest again.
	maxUnpacked = 4096
	// One whose deps have not come within depsWait is parked, so that its author is asked for them.
	depsWait = 2 * time.Second
)

// packing holds the messages that a keeper is to pack, oldest first. It next looks at them at packAt.
type packing struct {
	unpacked   []deposited
	packAt     mono.Time
	depositors flow.Meter
}

type deposited struct {
	*wire.Bundle
	at mono.Time
}

func (v *visited) TakeDeposit(from wire.Key, raws [][]byte, patient bool, done func(now mono.Time, handed bool)) {
	c := (*Channel)(v)
	c.verify(raws, func(now mono.Time, bundles []*wire.Bundle) {
		var messages []*wire.Bundle
		packs := len(bundles) > 0 && c.noteDeposit()
		for _, b := range bundles {
			if packs && b.Solo() && b.Publisher == from && len(b.Raw) <= frame.MaxHanded && !c.authors.Over(now, b) && c.owned.Accepts(b, nil) {
				c.authors.Charge(now, b)
				messages = append(messages, b)
			} else {
				c.arrivedByVisit(from, b)
			}
		}
		if e := c.election; patient && len(messages) <= maxPassedOn && e.Roster().Staffed() && e.Working(now) {
			c.handToCrew(messages)
		} else {
			c.planPacking(messages)
		}
		done(now, len(messages) > 0)
	})
}

// noteDeposit reports whether the channel is so busy that deposits should be packed.
func (c *Channel) noteDeposit() bool {
	now := c.now()
	c.depositors.Add(now, time.Second, 1)
	jammed := c.members >= largeChannel && c.election.Trip() > jammedTrip
	return !c.cutting && !c.node.config.NoCarriers && (c.election.Busy(now) || c.depositors.Rate(now, time.Second) >= manyDeposits || jammed)
}

// handToCrew sends one copy, since the other two keepers do the same.
func (c *Channel) handToCrew(messages []*wire.Bundle) {
	now, e := c.now(), c.election
	for _, to := range c.owned.Trusted(e)[:2] { // the carrier and its standby
		for _, b := range messages {
			if to.Self && c.pool != nil {
				e.Handed(now, 0)
				c.pool.Take(now, to, b, e.Trip())
			}
			for i := 0; i < frame.Fragments(len(b.Raw)) && !to.Self; i++ {
				to.Send(now, c.queue, pace.Terms{Class: pace.Publish, Life: 2 * e.Trip()}, frame.HandOf(b, i, frame.Progress{Top: c.top()}).Append(nil))
			}
		}
	}
}

func (c *Channel) planPacking(messages []*wire.Bundle) {
	if len(c.unpacked) == 0 {
		c.packAt = c.now().Add(leastPackWait)
	}
	for _, b := range messages[:min(len(messages), maxUnpacked-len(c.unpacked))] {
		c.unpacked = append(c.unpacked, deposited{b, c.now()})
	}
}

// packDeposits publishes as many as one bundle holds, once the oldest is due.
func (c *Channel) packDeposits() {
	now, wait := c.now(), min(max(leastPackWait, c.election.Trip()/2), longestPackWait)
	if c.packAt = now.Add(wait / 4); c.chain.Syncing(now) {
		return
	}
	turn := 2 * wait * time.Duration(c.hosted.SeatOf(c.node.Key()))
	var messages []*wire.Bundle
	taken, bytes, cites := map[wire.ID]bool{}, 0, 0
	unmet := func(id wire.ID) bool { return !taken[id] && !c.store.Has(id) }
	for _, d := range c.unpacked {
		age := now.Sub(d.at) - turn
		if age < 0 || len(messages) == 0 && age < wait || bytes+len(d.Raw) > wire.MaxText/2 || cites+1+len(d.Cites) > wire.MaxMessages {
			break
		}
		if unmet(d.ID) && !slices.ContainsFunc(d.Cites, unmet) {
			messages, taken[d.ID], bytes, cites = append(messages, d.Bundle), true, bytes+len(d.Raw), cites+1+len(d.Cites)
		}
	}
	if len(messages) > 0 && c.publishPacked(c.chain.Pack(now, nil, messages), 0) == nil {
		c.unpacked = nil
	}
	c.unpacked = slices.DeleteFunc(c.unpacked, func(d deposited) bool {
		overdue := len(messages) == 0 && now.Sub(d.at) > turn+depsWait
		if overdue {
			c.arrivedByVisit(d.Publisher, d.Bundle)
		}
		return overdue || !unmet(d.ID)
	})
}
