package engine

import (
	"math"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// The entries with which a keeper has refilled a channel are copies. They are older than their dates, which are those of the refill.

// Refilling is Settings.Copies until the refill has ended.
const Refilling = math.MaxUint64

// AgeWord is what a keeper knows of a message's age. The values are a format.
type AgeWord byte

const (
	// AgeYoung is for one that it holds under a true date, or of which it cannot tell.
	AgeYoung AgeWord = iota
	// AgeExpired is for one that it has trimmed.
	AgeExpired
	// AgeUnknown is for a copy, and for one that it has never had.
	AgeUnknown
)

// AgeOf returns its word on a message.
func (c *Channel) AgeOf(id wire.ID) AgeWord {
	if c.Mending() {
		return AgeYoung
	}
	entry, err := c.store.Entry(id)
	_, logged := c.store.Locate(id)
	switch {
	case err == nil && entry.Position.Index <= c.settings.Copies:
		return AgeUnknown
	case logged || c.store.Unsynced(id) || c.store.ReadFault() != nil:
		return AgeYoung
	case c.store.Had(id):
		return AgeExpired
	}
	return AgeUnknown
}

// OldestCopies returns up to so many of the copies that are not known to have expired.
func (c *Channel) OldestCopies(limit uint64) []store.Entry {
	after := max(c.store.First().Index, c.trimming.expired)
	if after >= c.settings.Copies || c.Mending() {
		return nil
	}
	entries, _ := c.store.ReadRange(after, min(after+limit, c.settings.Copies, c.store.End().Index)) // the next round asks again
	return entries
}

// ExpireCopies has the log trimmed up to an entry, unless damage has changed it since that was read.
func (c *Channel) ExpireCopies(last store.Position, id wire.ID) {
	if entry, err := c.store.Entry(id); err == nil && entry.Position == last {
		c.trimming.expired = last.Index
		c.planUpkeep(0)
	}
}
