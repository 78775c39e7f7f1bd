package engine

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// An author that loses the network in a stream keeps its messages for the carrier, since every member would otherwise
// have to fetch them one by one on its return. But it cannot tell that from being the last member left. So after a
// few seconds its messages enter its own log, and are withheld: the rest of the protocol treats them as still to be
// published. A restart forgets that, which only costs time.

// withholdAfter is how long they first wait. A shorter outage only delays its messages.
const withholdAfter = 3 * time.Second

type withholding struct {
	// withheld holds this member's messages that are in its log and not yet published. Each depends on the one before.
	withheld []wire.ID
	// sharedTop is meanwhile the greatest height of the rest of the log.
	sharedTop uint64
	// heldSince is since when messages have waited while the member was cut off, or zero.
	heldSince mono.Time
	// startFailed is true once an attempt to fetch a start from now has failed.
	startFailed bool
}

func (c *Channel) withholds(id wire.ID) bool {
	_, found := slices.BinarySearchFunc(c.withheld, id, wire.ID.Compare)
	return found || c.awaitsStart(id)
}

func (l *logView) withholds(id wire.ID) bool { return (*Channel)(l).withholds(id) }

// holdsForStart reports whether no other member may have this one's messages yet, because it has no start on its disk. A start
// that was chosen after a message had left could cover the answers to it. Once getting or storing a start has failed they
// leave all the same, and sparesAnswers keeps that safe.
func (c *Channel) holdsForStart() bool {
	return c.choosingStart() && !c.startFailed && c.diskFailedAt == mono.LongAgo
}

func (c *Channel) stopHoldingForStart() {
	c.startFailed = true
	c.outbox.Committed(c.now(), c.peers())
	c.syncer.HeadsChanged(c.now())
}

func (c *Channel) awaitsStart(id wire.ID) bool { return c.holdsForStart() && c.Unconfirmed(id) != nil }

// logWithheld delivers the saved messages here, if nobody can get them now.
func (c *Channel) logWithheld() {
	if !c.election.CutOff(c.now()) {
		c.heldSince = 0
		return
	}
	c.heldSince = cmp.Or(c.heldSince, c.now())
	if c.now().Sub(c.heldSince) < withholdAfter {
		return
	}
	c.sharedTop = c.top()
	for b := range c.outbox.Unlogged {
		if !c.withholds(b.ID) && !c.holds(b.ID) {
			c.withheld = append(c.withheld, b.ID)
			c.keepOwn(b)
		}
	}
}

// top returns the greatest height in the log, but for withheld messages. Those say nothing of how far the member is behind.
func (c *Channel) top() uint64 {
	if len(c.withheld) > 0 {
		return c.sharedTop
	}
	return c.store.Top()
}

func (c *Channel) deliveredWithholding(b *wire.Bundle) {
	if !c.withholds(b.ID) {
		c.sharedTop = max(c.sharedTop, b.ID.Height)
		c.notePublished(b.Covers)
	}
}

// notePublished ends the withholding of the last message for which published is true, and of those before it.
func (c *Channel) notePublished(published func(wire.ID) bool) {
	for i, id := range slices.Backward(c.withheld) {
		if published(id) {
			c.withheld, c.sharedTop = c.withheld[i+1:], max(c.sharedTop, id.Height)
			c.handover.Wake(c.now())
			c.outbox.Committed(c.now(), c.peers())
			return
		}
	}
}

// publishedHeads returns the heads on disk that other members may be told of.
func (c *Channel) publishedHeads() []wire.ID {
	if len(c.withheld) == 0 && !c.choosingStart() {
		return c.store.DurableHeads()
	}
	return slices.DeleteFunc(slices.Clone(c.store.DurableHeads()), c.withholds)
}
