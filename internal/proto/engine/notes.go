package engine

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/recovery"
)

// Damage can take messages from the log and the outbox, IDs and all. So a commit notes the log's heads and the last saved
// message in files of their own, before the app is told of them, and a start looks for what the notes name.

// noteLosses starts a recovery for what the files show on opening, or after a cut.
func (c *Channel) noteLosses() {
	c.recovery.Resume(c.now())
	fs := c.node.config.FS
	note, _ := folder.LoadLastSent(fs, c.id) // without it, the member does not know its last message
	noted, err := folder.LoadHeads(fs, c.id)
	c.recovery.Examine(c.now(), recovery.Evidence{
		Losses: c.store.Losses(), Note: note, Kept: len(c.outbox.After(wire.ID{Height: note.Lowest}, note.Unconfirmed)), Orphaned: c.mender.Orphaned(),
		Heads: noted, HeadsUnread: err != nil, HeadsCoverReads: !c.settings.Sent && folder.HeadsCoverReads(fs, c.id),
	})
	// The app may read what a commit had written before a kill, or an earlier release.
	if heads := recovery.Highest(folder.MaxHeads, c.store.DurableHeads()); !slices.Equal(noted, heads) && !c.isRecovering() {
		_ = folder.SaveHeads(fs, c.id, heads) // a channel opens on a full disk too
	}
	c.counters.OutboxLost = max(c.counters.OutboxLost, c.settings.Recovery.Lost)
}

// reviewLostCount is called when a recovery has ended. If the outbox was gone, the messages that count as lost are those
// of the last note. Each follows the one before, so if the last is back and none was given up, then none is lost.
func (c *Channel) reviewLostCount() {
	if c.counters.OutboxLost == 0 || c.store.Losses().Messages > 0 { // those may be later than the note
		return
	}
	note, _ := folder.LoadLastSent(c.node.config.FS, c.id)
	givenUp := slices.ContainsFunc(c.store.Gaps(), func(id wire.ID) bool { return id.Height >= note.Lowest })
	if c.counters.OutboxLost <= uint64(note.Unconfirmed) && c.store.Has(note.ID) && !givenUp {
		c.counters.OutboxLost = 0
		c.emit(Event{Kind: StatusChanged})
	}
}
