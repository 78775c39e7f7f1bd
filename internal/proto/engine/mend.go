package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/store"
)

// A new message depends on the whole log, so a damaged record that nobody can supply would keep every later one
// from its readers. Such a record is cut out of the log, and is then a gap like any other. That takes the app's
// GiveUp, unless it is an unconfirmed message of this member's that nobody ever had.

const (
	// remnantsPerCommit is how many bundles come back from a cut log between two commits.
	remnantsPerCommit = 256
	// regainAlone is how long sends wait for a neighbour that has more, after the log has lost its end.
	regainAlone = 5 * time.Second
)

// mending is the state of a channel whose log has been damaged or cut.
type mending struct {
	// condemned holds the damaged records that are to be cut out.
	condemned []wire.ID
	// refilling is true while remnants may have more that can be delivered at once.
	refilling bool
	// postponed is the first remnant that had to wait.
	postponed *wire.Bundle
	// shortenedAt is when the log was found cut, and regained the round of the syncer that brings back its end.
	shortenedAt mono.Time
	regained    Ticket
}

// noteLosses stores what the store has found on opening, since the next start would find no trace of it.
func (c *Channel) noteLosses() {
	doubted, shortened := slices.Concat(c.doubted(), c.store.DamagedOwn()), c.settings.Shortened || c.store.Shortened()
	slices.SortFunc(doubted, wire.ID.Compare)
	if c.setLosses(slices.Compact(doubted), shortened); shortened {
		c.shortenedAt, c.regained = c.now(), c.syncer.Request(c.now())
		c.planUpkeep(0)
	}
}

func (c *Channel) setLosses(doubted []wire.ID, shortened bool) {
	if s := &c.settings; !slices.Equal(s.Doubted, doubted) || s.Shortened != shortened {
		c.amend(func(s *Settings) { s.Doubted, s.Shortened = doubted, shortened })
	}
}

// doubted returns the records that may be unconfirmed messages of this member's, and are still damaged.
func (c *Channel) doubted() []wire.ID {
	return slices.DeleteFunc(slices.Clone(c.settings.Doubted), func(id wire.ID) bool { return !c.store.Has(id) || c.store.Get(id) != nil })
}

// regaining reports whether earlier messages of this member's may be on their way back into a log that was cut.
func (c *Channel) regaining() bool {
	switch {
	case !c.settings.Shortened || c.refilling:
		return c.settings.Shortened
	case c.syncer.Finished(c.regained) || len(c.missing()) > 0:
		return false
	}
	return c.now().Sub(c.shortenedAt) < regainAlone || len(c.peers()) > 0 && (!c.informed() || c.catchingUp() || c.fetcher.Behind() > 0)
}

// ErrRegaining is an ErrBusy that usually passes within seconds.
var ErrRegaining = fmt.Errorf("%w: disk damage has cut the log, and the earlier messages are being fetched again", ErrBusy)

// checkLosses returns an error if damage would keep a new message from its readers, or put it out of order.
func (c *Channel) checkLosses() error {
	switch {
	case c.orphaned() || len(c.condemned) > 0 || len(c.doubted()) > 0:
		return fmt.Errorf("%w: disk damage has destroyed something that this message would follow, which the other members are being asked for", ErrBusy)
	case c.regaining():
		return ErrRegaining
	}
	return nil
}

// reviewLosses mends what the outbox has a copy of, and forgets the losses that are over.
func (c *Channel) reviewLosses() {
	for _, id := range c.store.Damaged() {
		if b, saved := c.outbox.Find(id); saved {
			c.mend(b)
		}
	}
	if c.refilling {
		c.takeRemnants()
	}
	if c.setLosses(c.doubted(), c.regaining()); c.settings.Shortened {
		c.planUpkeep(statusEvery)
	}
}

// foundMissing is called whenever a full search for id has ended with no holder.
func (c *Channel) foundMissing(id wire.ID) {
	if slices.Contains(c.doubted(), id) {
		c.condemn(id)
	}
	c.bypassOrphansOf(id)
}

// gaveUp is called before id is given up, and reports whether that can go ahead now. If not, it is called again.
// Trimmed is true if some member says that it has had id and removed it.
func (c *Channel) gaveUp(id wire.ID, _ bool) bool {
	if c.damaged(id) {
		c.condemn(id)
	}
	if len(c.condemned) > 0 || c.refilling {
		return false
	}
	err := c.discardStranded(id)
	c.retryLaterIf(err)
	return err == nil
}

// wanted returns the IDs that damage has taken, and that must be found although no parked message cites them.
func (c *Channel) wanted() []wire.ID { return c.store.Damaged() }

// abandonRecovery is called for a GiveUp that finds nothing missing.
func (c *Channel) abandonRecovery() { c.setLosses(c.settings.Doubted, false) }

// pendingHead returns the last saved message that is not yet in the log, if neighbours can be told to wait for it.
func (c *Channel) pendingHead() (wire.ID, bool) {
	id, ok := c.outbox.Pending()
	return id, ok && !c.orphaned()
}

func (c *Channel) condemn(id wire.ID) {
	if !slices.Contains(c.condemned, id) {
		c.condemned = append(c.condemned, id)
		c.touch()
	}
}

// cutDue reports whether the log must be cut back, and can be now.
func (c *Channel) cutDue() bool { return !c.committing && (c.store.Lost() || len(c.condemned) > 0) }

// cutBack follows the store to where its log is whole. The rest is fetched again, or comes from remnants.
func (c *Channel) cutBack() {
	var err error
	switch c.condemned = slices.DeleteFunc(c.condemned, func(id wire.ID) bool { return !c.damaged(id) }); {
	case c.store.Lost():
		err = c.store.CutBack()
	case len(c.condemned) > 0:
		err = c.store.CutOut(slices.MinFunc(c.condemned, wire.ID.Compare))
	default:
		return
	}
	if errors.Is(err, store.ErrFrozen) || errors.Is(err, store.ErrNotCut) {
		return
	}
	c.commitFailed(store.ErrDamaged)
	c.syncer.LostTouch(c.now())
	if err == nil {
		c.condemned = slices.DeleteFunc(c.condemned, func(id wire.ID) bool { return !c.damaged(id) })
		c.trimming = trimming{}
		c.outbox.Rewind(c.now())
		c.noteLosses()
		c.takeRemnants()
		c.findOrphans(c.keepOwn)
	}
	c.emit(Event{Kind: Readable}) // a reader must learn that its position is stale
	c.emit(Event{Kind: StatusChanged})
}

// takeRemnants delivers again what was cut from the log whole, and parks the bundles that must wait.
func (c *Channel) takeRemnants() {
	if len(c.store.Postponed()) > 0 && !c.holds(c.postponed.ID) {
		c.keepOwn(c.postponed) // it was evicted, and all the others wait for it
	}
	for range remnantsPerCommit {
		b, err := c.store.Remnant()
		if c.retryLaterIf(err); b == nil {
			c.refilling = err != nil
			return
		}
		if !c.holds(b.ID) {
			c.keepOwn(b)
		}
		if !c.store.Has(b.ID) {
			if c.store.Postpone(); len(c.store.Postponed()) == 1 {
				c.postponed = b
			}
		}
	}
	c.refilling = true
	c.planUpkeep(mendBatch)
}
