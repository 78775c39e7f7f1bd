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
	// manyDeposits a second make a channel busy, though its stream has stalled.
	manyDeposits = 25
	// With no crew, or if that is slow, the keeper packs them itself after packWait for each seat up to its own. By then
	// an earlier seat has mostly done so. Up to maxUnpacked wait, and visitors bring the rest again.
	packWait, maxUnpacked = 100 * time.Millisecond, 4096
)

// packing holds the messages that a keeper is to pack at packAt, each after those that it cites.
type packing struct {
	unpacked   []*wire.Bundle
	packAt     mono.Time
	depositors flow.Meter
}

func (v *visited) TakeDeposit(from wire.Key, raws [][]byte, patient bool, done func(now mono.Time, handed bool)) {
	c := (*Channel)(v)
	c.verify(raws, func(now mono.Time, bundles []*wire.Bundle) {
		handed := c.worthPacking(from, bundles)
		if e := c.election; handed && patient && e.Roster().Staffed() && e.Working(now) {
			c.handToCrew(bundles)
		} else if handed {
			c.planPacking(bundles)
		}
		for i := 0; i < len(bundles) && !handed; i++ {
			c.arrivedByVisit(from, bundles[i])
		}
		done(now, handed)
	})
}

// worthPacking also charges the messages to their author, if it is true.
func (c *Channel) worthPacking(from wire.Key, messages []*wire.Bundle) bool {
	now := c.now()
	if len(messages) == 0 || len(messages) > maxPassedOn || c.cutting || c.node.config.NoCarriers {
		return false
	}
	if c.depositors.Add(now, time.Second, 1); !c.election.Busy(now) && c.depositors.Rate(now, time.Second) < manyDeposits {
		return false
	}
	for i, b := range messages {
		unmet := func(id wire.ID) bool { return !c.store.Has(id) && (i == 0 || id != messages[i-1].ID) }
		if !b.Solo() || b.Publisher != from || len(b.Raw) > frame.MaxHanded || slices.ContainsFunc(b.Cites, unmet) || c.authors.Over(now, b) || !c.owned.Accepts(b, nil) {
			return false
		}
	}
	for _, b := range messages {
		c.authors.Charge(now, b)
	}
	return true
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
		c.packAt = c.now().Add(packWait * time.Duration(1+(*pushed)(c).seatOf(c.node.Key())))
	}
	if len(c.unpacked) < maxUnpacked {
		c.unpacked = append(c.unpacked, messages...)
	}
}

// packDeposits publishes as many as one bundle holds.
func (c *Channel) packDeposits() {
	if c.packAt = c.now().Add(packWait / 4); c.chain.Syncing(c.now()) {
		return
	}
	var messages []*wire.Bundle
	taken := map[wire.ID]bool{}
	for bytes, cites := 0, 0; len(c.unpacked) > 0; c.unpacked = c.unpacked[1:] {
		b := c.unpacked[0]
		if taken[b.ID] || c.store.Has(b.ID) {
			continue
		}
		if bytes, cites = bytes+len(b.Raw), cites+1+len(b.Cites); bytes > wire.MaxText/2 || cites > wire.MaxMessages {
			break
		}
		messages, taken[b.ID] = append(messages, b), true
	}
	if len(messages) > 0 && c.publishPacked(c.chain.Pack(c.now(), nil, messages), 0) == nil || len(c.unpacked) == 0 {
		c.unpacked = nil
	}
}
