package engine

import (
	"errors"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/outbox"
	"kestrel.example/skein/internal/store"
)

// An own message that is in the log and not in the outbox is confirmed, unless the folder had forgotten it. Then nothing
// shows how many members have it, so it counts as saved until they have given receipts again.

const (
	// returnsRead is how many entries of the log are read at once in looking for such messages.
	returnsRead = 1024
	// returnsQueued is how many may wait to be asked about. The rest of the log is read as those are confirmed.
	returnsQueued = 10_000
	// returnsLinger is how long the settings keep their position for a message that is about to return.
	returnsLinger = 5 * time.Second
)

var errReturnHeld = errors.New("the settings are being stored")

// returning is the state of that.
type returning struct {
	returned *outbox.Returned
	// lookedTo is how far the log has been read for them, while the settings have a position to read from.
	lookedTo store.Position
	// lastReturn is the last that entered the log, perhaps not yet on disk.
	lastReturn wire.ID
	// returnHolds counts the writes of the settings that they wait for. Until lookUntil, the settings keep their position.
	returnHolds int
	lookUntil   mono.Time
	// returnsChanged is true if messages have returned or been confirmed since the settings were last brought up to date.
	returnsChanged bool
}

func (c *Channel) openReturning() {
	c.returned = outbox.NewReturned(c.queue, c.log())
	c.returned.Add(c.now(), c.settings.Returns.Unheld)
	if after := c.settings.Returns.After; after != nil {
		c.lookedTo = *after
	}
}

// expectReturns is called for a recovery. Its outbox tells a folder that has lost only its log what is unconfirmed, and one
// that has left had no unconfirmed messages unless it dropped them.
func (c *Channel) expectReturns(cause string) {
	if cause != folder.CauseLog && (cause != folder.CauseRejoined || c.settings.Dropped) {
		c.lookForReturns()
	}
}

// lookForReturns stores where the log ends, so that a restart finds the messages that return from here on.
func (c *Channel) lookForReturns() {
	if c.settings.Returns.After == nil {
		end := c.store.End()
		c.lookedTo = end
		c.amend(func(s *Settings) { s.Returns.Expected, s.Returns.After = true, &end })
	}
	c.holdReturns()
}

// holdReturns keeps such messages out of the log until the settings, as they are now, are on disk.
func (c *Channel) holdReturns() {
	c.returnHolds++
	c.touch()
	c.waiting = append(c.waiting, func(error) {
		if c.returnHolds--; !c.left {
			c.lookUntil = c.now().Add(returnsLinger)
			c.planUpkeep(0)
		}
	})
}

// prepareReturns is called before any bundle enters the log, since a holder may turn up long after the recovery. It refuses
// one with such a message until the settings on disk would have a restart find it.
func (c *Channel) prepareReturns(b *wire.Bundle) error {
	if !c.settings.Returns.Expected || c.Recovering() == folder.CauseLog {
		return nil
	}
	for i := range b.Messages {
		if !c.hasReturned(&b.Messages[i]) {
			continue
		}
		if c.settings.Returns.After == nil {
			c.lookForReturns()
		}
		if c.returnHolds > 0 {
			return errReturnHeld
		}
		if c.settingsErr != nil {
			return c.settingsErr
		}
		c.lastReturn, c.lookUntil = b.Messages[i].ID, c.now().Add(returnsLinger)
	}
	return nil
}

// hasReturned reports whether a new entry of the log has this member's key, and was not saved since the mark was drawn.
func (c *Channel) hasReturned(m *wire.Message) bool {
	key := c.node.Key()
	return m.Author == key && !c.settings.Wrote(m, key) && c.Unconfirmed(m.ID) == nil
}

// reviewReturns takes up the messages that have returned. Once none is being asked about, it stores what is left, so that
// a restart does not take a confirmation back.
func (c *Channel) reviewReturns() {
	looking := c.settings.Returns.After != nil
	if looking && !c.readReturns() || c.returned.Asking() {
		return
	}
	goesOn := looking && (c.Recovering() != "" || c.returnUnsynced() || c.returnHolds > 0 || c.now() < c.lookUntil)
	if c.returnsChanged || looking != goesOn {
		next := folder.Returns{Expected: true, Unheld: c.returned.IDs()}
		if end := c.lookedTo; goesOn {
			next.After = &end
		}
		c.returnsChanged = false
		c.amend(func(s *Settings) { s.Returns = next })
	}
}

func (c *Channel) returnUnsynced() bool {
	return c.lastReturn != wire.ID{} && c.store.Has(c.lastReturn) && !c.log().Settled(c.lastReturn)
}

// readReturns reads on in the log, and reports whether it has reached the end.
func (c *Channel) readReturns() bool {
	for c.lookedTo != c.store.End() {
		if c.returned.Queued() >= returnsQueued {
			return false
		}
		entries, err := c.store.Read(c.lookedTo, make([]store.Entry, 0, min(returnsRead, c.store.End().Index-c.lookedTo.Index)))
		switch {
		case len(entries) > 0:
			c.takeReturns(entries)
		case c.lookedTo.Index >= c.store.End().Index: // the log was cut back
			c.lookedTo = c.store.End()
		case c.lookedTo != c.store.First() && (errors.Is(err, store.ErrTrimmed) || errors.Is(err, store.ErrStalePosition)):
			c.lookedTo = c.store.First()
		default:
			c.planUpkeep(diskRetry)
			return false
		}
	}
	return true
}

func (c *Channel) takeReturns(entries []store.Entry) {
	var ids []wire.ID
	for _, e := range entries {
		if c.lookedTo = e.Position; c.hasReturned(e.Message) {
			ids, c.returnsChanged = append(ids, e.Message.ID), true
		}
	}
	c.returned.Add(c.now(), ids)
}

func (c *Channel) confirmReturns(ids []wire.ID) {
	for _, id := range ids {
		c.returnsChanged = true
		c.emit(Event{Kind: Confirmed, ID: id})
	}
}

func (c *Channel) tickReturns() {
	if c.returned.Deadline() <= c.now() {
		c.confirmReturns(c.returned.Tick(c.now(), c.peers(), c.unreached()))
		c.reviewReturns()
		c.needLinks()
	}
}

// lacksReceipts reports whether a message in the log has returned, and is not yet confirmed again.
func (c *Channel) lacksReceipts(id wire.ID) bool {
	if c.returned.Has(id) {
		return true
	}
	if c.settings.Returns.After == nil || c.lookedTo == c.store.End() {
		return false
	}
	e, err := c.store.Entry(id)
	return err == nil && e.Position.Index > c.lookedTo.Index && c.hasReturned(e.Message)
}
