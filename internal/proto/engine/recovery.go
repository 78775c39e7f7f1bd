package engine

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/history"
	"kestrel.example/skein/internal/store"
)

// A folder that was restored or damaged may have forgotten messages that it sent. A new message could then come
// before them, repeat their heights, or be one of them again under its idempotency key. So the member draws a new
// mark, and refuses new messages until it has its own back or the app gives them up.

// The causes of a recovery, as the status and the errors give them. The settings hold them too.
const (
	causeBackup = "the folder was restored from a backup"
	causeCopy   = "another member holds a later message from this folder, so it is an older copy"
	causeLog    = "disk damage has cut the log"
	causeOutbox = "disk damage has destroyed the outbox or a part of it"
)

const (
	// A member that does not know which message it sent last waits as long as a search would for members that it
	// knows and cannot reach. With up to manyHolders neighbours, it compares again with each new one.
	manyHolders = 3
	// One that has its last message gives its neighbours only catchUpWait to bring back what its app has read.
	catchUpWait = 5 * time.Second
)

// recovering is the rest of the state of a recovery.
type recovering struct {
	// round is the syncer's round that brings what the neighbours have. Of those, newest came last.
	round  Ticket
	newest *mesh.Peer
	// It began at beganAt in this run, and a round first ended at comparedAt, or 0.
	beganAt, comparedAt mono.Time
	// early holds the messages that the member has sent before it first compared with its neighbours.
	early []*wire.Bundle
}

// Recovering says what the member has lost while it refuses new messages for that reason, and is otherwise empty.
func (c *Channel) Recovering() string { return c.settings.Recovery.Cause }

// noteLosses starts a recovery for what the files show on opening. It is stored, since Open has repaired the files.
func (c *Channel) noteLosses() {
	if c.Recovering() != "" {
		c.beginRecovery(c.Recovering())
	}
	if c.settings.Mark == (wire.FolderMark{}) { // every folder of format 1 has this mark
		c.drawMark()
	}
	found := c.store.Losses()
	note, sent := folder.LoadLastSent(c.node.config.FS, c.id)
	last := note.ID
	awaited := slices.DeleteFunc([]wire.ID{last, found.Confirmed}, func(id wire.ID) bool {
		return id == wire.ID{} || slices.Contains(c.settings.Recovery.Awaited, id) && !c.store.Has(id)
	})
	lastIsGone := slices.Contains(awaited, last) && c.forgot(last)
	if sent && found.Outbox && (lastIsGone || last == wire.ID{}) {
		returned := c.outbox.After(wire.ID{Height: note.Lowest}, note.Unconfirmed)
		found.Messages = max(found.Messages, note.Unconfirmed-len(returned), 1)
	}
	switch {
	case c.settings.Restored:
		c.beginRecovery(causeBackup)
	case found.Messages > 0 || sent && found.Outbox:
		c.beginRecovery(causeOutbox, awaited...)
	case found.End || c.settings.Shortened || slices.ContainsFunc(awaited, c.forgot) || c.orphaned():
		c.beginRecovery(causeLog, awaited...)
	}
	if found.Messages > 0 {
		c.amend(func(s *Settings) { s.Recovery.Lost = max(s.Recovery.Lost, uint64(found.Messages)) })
	}
	c.counters.OutboxLost = max(c.counters.OutboxLost, c.settings.Recovery.Lost)
}

// lastSent returns the note by which noteLosses counts the messages of an outbox that is gone. It must not be empty.
func (c *Channel) lastSent() folder.LastSent {
	saved := c.store.Outbox()
	return folder.LastSent{ID: c.outbox.Last().ID, Unconfirmed: len(saved), Lowest: saved[0].ID.Height}
}

// forgot reports whether a message of this member's is certainly in neither the outbox nor the log.
func (c *Channel) forgot(id wire.ID) bool {
	own, _ := c.outbox.Find(id)
	return own == nil && c.store.Lookup(id) == store.Absent && !c.store.GivenUp(id)
}

// noticeOwn starts a recovery if a bundle that has arrived holds a message that this folder sent and has forgotten.
func (c *Channel) noticeOwn(b *wire.Bundle) {
	key := c.node.Key()
	for i := range b.Messages {
		if m := &b.Messages[i]; m.SentBy(key, c.settings.Mark) && c.forgot(m.ID) {
			c.beginRecovery(causeCopy, m.ID)
		}
	}
}

// noticeOwnIn looks for the same in a borrowed cut, which is all that is left of history that nobody keeps.
func (c *Channel) noticeOwnIn(borrowed cut.Cut) {
	if len(c.early) == 0 {
		return
	}
	if last := c.early[len(c.early)-1]; borrowed.Covers(last.Chain(), last.ID.Height+1) {
		c.beginRecovery(causeCopy)
	}
}

func (c *Channel) beginRecovery(cause string, awaited ...wire.ID) {
	recovery := c.settings.Recovery
	if recovery.Cause == "" || c.settings.Restored {
		recovery = folder.Recovery{Cause: cause}
		c.drawMark()
	} else if recovery.Cause == causeLog {
		recovery.Cause = cause // any other cause leaves the member less sure of what it has sent
	}
	recovery.Awaited = slices.SortedFunc(slices.Values(slices.Concat(recovery.Awaited, awaited)), wire.ID.Compare)
	recovery.Awaited = slices.Compact(recovery.Awaited)
	c.amend(func(s *Settings) { s.Recovery, s.Restored, s.Shortened, s.Proven = recovery, false, false, 0 })
	c.round, c.beganAt, c.comparedAt = c.syncer.Request(c.now()), c.now(), 0
	c.planUpkeep(0)
	c.emit(Event{Kind: RecoveryChanged, Err: &RecoveryError{Cause: recovery.Cause}})
}

// reviewRecovery ends the recovery if it can.
func (c *Channel) reviewRecovery() {
	if c.Recovering() == "" {
		if c.syncer.Synced() {
			c.early = nil
		}
		return
	}
	// A neighbour that comes during the round may be the only holder, if there are few or it is one that is waited for.
	peers := c.peers()
	waits := len(c.settings.Recovery.Awaited) == 0 && !c.waitedOut()
	if len(peers) > 0 && (len(peers) <= manyHolders || waits) && peers[len(peers)-1] != c.newest {
		c.round, c.newest = c.syncer.Request(c.now()), peers[len(peers)-1]
	}
	if c.syncer.Finished(c.round) {
		c.comparedAt = cmp.Or(c.comparedAt, c.now())
	}
	switch {
	case c.askedEnough() && c.hasKnownMessages():
		if c.Recovering() == causeCopy {
			c.republishEarly()
		}
		c.endRecovery()
	case len(peers) > 0 || c.refilling || c.now().Sub(c.beganAt) <= catchUpWait:
		c.planUpkeep(statusEvery)
	}
}

// askedEnough reports whether the neighbours have had their chance to name messages that the member knows nothing of.
func (c *Channel) askedEnough() bool {
	recovery, compared := c.settings.Recovery, c.syncer.Finished(c.round)
	switch {
	case len(recovery.Awaited) == 0:
		return compared && (!c.unreached() || c.waitedOut())
	case recovery.Cause == causeLog || recovery.Cause == causeOutbox && recovery.Lost == 0:
		return compared || c.now().Sub(c.beganAt) >= catchUpWait
	}
	return compared
}

// waitedOut reports whether the member has waited as long as a search would for members that it knows and cannot reach.
func (c *Channel) waitedOut() bool {
	return c.comparedAt != 0 && c.now().Sub(c.comparedAt) >= history.MissingAfter
}

// hasKnownMessages reports whether the log has all the messages that the member knows it sent, and all that they follow.
func (c *Channel) hasKnownMessages() bool {
	// A new message cites only what is synced, so it follows these only once they are.
	unsynced := func(id wire.ID) bool { return !(*syncView)(c).Settled(id) && c.Unconfirmed(id) == nil }
	return !c.refilling && c.stalled == nil && !c.orphaned() && len(c.store.Damaged()) == 0 &&
		!slices.ContainsFunc(c.settings.Recovery.Awaited, unsynced)
}

// noteSent keeps a new message for republishEarly, while the member cannot yet know whether it is an older copy.
func (c *Channel) noteSent(b *wire.Bundle) {
	if !c.syncer.Finished(1) && len(c.early) < defaultOutboxLimit {
		c.early = append(c.early, b)
	}
}

// republishEarly packs the messages that an older copy sent before it knew itself for one. They repeat heights of
// its old mark, so a member that started from now takes them for history. It fetches a bundle of a new series.
func (c *Channel) republishEarly() {
	early := slices.DeleteFunc(c.early, func(b *wire.Bundle) bool { return !c.store.Durable(b.ID) || len(b.Raw) > wire.MaxPayload })
	c.early, c.packed, c.packedAt = nil, wire.ID{}, mono.LongAgo
	for len(early) > 0 {
		count := fitting(early)
		b := c.pack(nil, early[:count])
		c.retryLaterIf(c.publishOnceSynced(b))
		c.packed, c.packedAt, early = b.ID, c.now(), early[count:]
	}
}

// fitting returns how many of the messages go in one packed bundle, with room to spare for its parents.
func fitting(messages []*wire.Bundle) (count int) {
	bytes, cites := 0, 0
	for _, b := range messages[:min(len(messages), wire.MaxMessages)] {
		bytes, cites = bytes+len(b.Raw), cites+len(b.Cites)
		if count > 0 && (bytes > wire.MaxBundle/4 || cites > wire.MaxCites/2) {
			break
		}
		count++
	}
	return count
}

// endRecovery lets the member send again.
func (c *Channel) endRecovery() {
	c.amend(func(s *Settings) { s.Recovery.Cause, s.Recovery.Lost = "", 0 })
	c.emit(Event{Kind: RecoveryChanged})
}

// abandonRecovery is called for a GiveUp that finds nothing missing. The app no longer waits for a neighbour to compare with.
func (c *Channel) abandonRecovery() {
	if c.Recovering() != "" {
		c.endRecovery()
	}
}

// RecoveryError is the ErrBusy of a member that waits for its own messages.
type RecoveryError struct {
	Cause string
	// Missing is true if no member in reach holds what is waited for, so that the wait will not end by itself soon.
	Missing bool
}

func (e *RecoveryError) Error() string {
	if e.Missing {
		return e.Cause + ", and no member in reach holds what a new message must follow: wait for one, or give up what is missing"
	}
	return e.Cause + ", and a new message must wait until this node has its earlier ones back from other members: retry, or give them up"
}

// Unwrap returns ErrBusy.
func (e *RecoveryError) Unwrap() error { return ErrBusy }

// checkLosses returns an error if a loss could put a new message out of order, or keep it from its readers.
func (c *Channel) checkLosses() error {
	cause := c.Recovering()
	if cause == "" && c.unconfirmedIsDamaged() {
		cause = "disk damage has hit an unconfirmed message"
	}
	if cause == "" {
		return nil
	}
	return &RecoveryError{Cause: cause, Missing: len(c.missing()) > 0}
}
