package engine

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/store"
)

// storeProofEvery is how often a carrier with an age limit stores how far others have its log. Other carriers
// store that only when they stop, since it delays a commit.
const storeProofEvery = 10 * time.Second

// trimming is what a member needs to apply a retention limit.
type trimming struct {
	history.Trimmer
	// first is where the log started when the app was last told.
	first store.Position
	// storedAt is when a proof was last put in the settings.
	storedAt mono.Time
	// awaited is true while a snapshot waits for what is due. Entries after awaitedEnd then stay, so the wait ends under any load.
	awaited    bool
	awaitedEnd uint64
	// expired is the index up to which a keeper's copies have expired at its siblings.
	expired uint64
}

// limited reports whether any limit may come to trim the channel.
func (c *Channel) limited() bool { return c.trims() || c.node.budget.Limit() > 0 }

// trims reports whether the member has a retention limit. The node's budget is one only for a channel that
// it has cut, so the others give nothing up.
func (c *Channel) trims() bool {
	return c.settings.RetainBytes > 0 || c.settings.RetainAge > 0 || c.node.budget.Limit() > 0 && c.store.First().Index > 0
}

// trim gives the store the limits that its next commit applies, and tells the app what the last one removed.
func (c *Channel) trim() {
	t, now, end := &c.trimming, c.now(), c.store.End().Index
	if first := c.store.First(); first != t.first {
		t.first = first
		c.emit(Event{Kind: StatusChanged})
		c.emit(Event{Kind: Readable}) // a reader may be waiting at damage that is now gone
	}
	c.node.shareBudget(now)
	t.EndSparing(now, c.settings.RetainAge)
	hold := t.Hold(now, end, c.oldestUnconfirmed())
	hold.Keep = append(hold.Keep, c.returned.Lowest(history.HeldMessages)...) // the outbox has no copy of those
	if c.limited() && c.node.keeper == nil {
		hold.UpTo = max(hold.UpTo, c.addUpReading(end))
	}
	// Trimmed, such a record would pass for history that others have had.
	if c.mender.UnconfirmedIsDamaged() || c.isRecovering() && len(c.store.Damaged()) > 0 {
		hold.UpTo = 0
		c.planUpkeep(history.ReadingTime)
	}
	if c.doubtsLimits() {
		hold.UpTo = 0
	}
	if t.awaited {
		hold.UpTo = min(hold.UpTo, t.awaitedEnd)
	}
	if c.Mending() { // the indexes may change
		t.expired = 0
	}
	grace := c.history.Grace(c.settings.RetainAge)
	if grace > 0 {
		c.planUpkeep(history.ReadingTime)
	}
	c.retryLaterIf(c.store.Retain(store.Limits{
		Bytes: c.node.budget.LogLimit(c.store, c.watermark.ByteLimit(), c.owned.Bytes()), Age: max(c.settings.RetainAge, c.settings.RetainAge+grace),
		Expired: t.expired, UpTo: hold.UpTo, Keep: hold.Keep, Proven: max(t.Proven(), c.settings.Proven), Beside: c.node.budget.Share() / 2,
	}))
	c.proveLog()
	if wait, more := t.Wait(end, c.settings.RetainAge); more && c.limited() {
		c.planUpkeep(wait)
	}
}

// addUpReading returns the last entry that the app has had time to read in earlier, short runs.
func (c *Channel) addUpReading(end uint64) uint64 {
	sum, again := c.trimming.AddUp(c.now(), c.settings.Reading, end, c.store.AwaitsReader)
	if sum != c.settings.Reading {
		c.amend(func(s *Settings) { s.Reading = sum })
	}
	if again > 0 {
		c.planUpkeep(again)
	}
	return sum.Done
}

// proveLog finds out and stores how far other members have the log, since this one may not trim its own bundles before.
func (c *Channel) proveLog() {
	t, now := &c.trimming, c.now()
	asking, owed := c.outbox.Last() != nil, c.settings.Fleet.Packed && c.chain.At == mono.LongAgo && t.Proven() == 0
	if due := t.ProofDue(now, c.chain.At, asking) && !c.chain.Syncing(now); due || owed || c.store.NeedsProof() {
		end, heads := c.store.End().Index, c.store.DurableHeads()
		pins := t.Prove(now, end, heads)
		if pins == nil && due && asking {
			pins = t.ProveAhead(end, heads)
		}
		if len(pins) > 0 {
			c.outbox.Unpin(t.Pinned)
		}
		for _, id := range pins {
			c.outbox.Pin(now, id)
		}
		if at, stale := t.ReplaceAt(end); stale {
			c.planUpkeep(at.Sub(now))
		}
	}
	packing := now.Sub(c.chain.At) < history.PackingPause
	if packing {
		c.planUpkeep(history.PackingPause)
	}
	if packed := c.client != nil && (packing || t.Proving() != 0); packed != c.settings.Fleet.Packed {
		c.settings.Fleet.Packed = packed
		c.writer.StoreSettingsLater()
	}
	if t.Proven() > c.settings.Proven && (!packing || c.settings.RetainAge > 0 && now.Sub(t.storedAt) >= storeProofEvery) {
		t.storedAt = now
		c.amend(func(s *Settings) { s.Proven = t.Proven() })
	}
}

// oldestUnconfirmed returns the oldest messages of the outbox that are not stranded. Stranded ones come
// first, and must not stop retention for good. Nor must those that wait for the catch-up to a preview, since that may need the room.
func (c *Channel) oldestUnconfirmed() []*wire.Message {
	stranded := c.outbox.Stranded(c.peers())
	messages := c.outbox.List(outbox.OnlyUnconfirmed, wire.ID{}, stranded+history.HeldMessages)
	if first, waits := c.firstAheadOfLog(); waits {
		messages = slices.DeleteFunc(messages, func(m *wire.Message) bool { return m.ID.Compare(first) >= 0 })
	}
	return slices.Concat(c.confirming[:min(len(c.confirming), history.HeldMessages)], messages[min(stranded, len(messages)):])
}

// unpin takes an ID that is confirmed.
func (c *Channel) unpin(id wire.ID) {
	if c.trimming.Confirmed(id) && (c.limited() || c.trimming.Proven() > c.settings.Proven) {
		c.planUpkeep(0)
	}
}
