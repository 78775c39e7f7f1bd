package recovery

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Evidence is what a channel's files show when they have been opened or cut.
type Evidence struct {
	store.Losses
	// Note is of the last message that was saved, and zero if it cannot be read. Kept counts the messages of the outbox that it describes.
	Note folder.LastSent
	Kept int
	// Orphaned is true if a saved message depends on something that the log has lost.
	Orphaned bool
	// Heads are the noted heads of the log, unless HeadsUnread. HeadsCoverReads is true if they lead to all that the app has read.
	Heads                        []wire.ID
	HeadsUnread, HeadsCoverReads bool
}

// Resume goes on with a stored recovery.
func (m *Machine) Resume(now mono.Time) {
	if m.running() && !m.stored.Restored {
		m.begin(now, m.cause(), true)
	}
}

// Examine starts a recovery for any loss that the files show. That is stored, since opening them has repaired them.
func (m *Machine) Examine(now mono.Time, e Evidence) {
	last, sent := e.Note.ID, m.stored.Sent
	knowsLast := last != wire.ID{}
	awaited := slices.DeleteFunc([]wire.ID{last, e.Confirmed}, func(id wire.ID) bool {
		return id == wire.ID{} || slices.Contains(m.stored.Recovery.Awaited, id) && !m.member.Has(id)
	})
	lastIsGone := slices.Contains(awaited, last) && m.member.Forgot(last)
	lostMessages := e.Messages
	// Damage to the entries of the last commit can pass for a torn write, and leave an outbox that looks whole.
	unconfirmedIsGone := lastIsGone && last != e.Confirmed && !e.End
	if unconfirmedIsGone || sent && e.Outbox && (lastIsGone || !knowsLast) {
		e.Messages = max(e.Messages, e.Note.Unconfirmed-e.Kept, 1)
		// Keepers have the messages that were confirmed early. An app that took them for lost would send them twice.
		if !slices.ContainsFunc(m.stored.Confirmed, e.Note.IsWithin) {
			lostMessages = e.Messages
		}
	}
	switch {
	case m.stored.Restored:
		m.putBack(now, folder.CauseBackup)
	case e.Messages > 0 || sent && e.Outbox:
		m.begin(now, folder.CauseOutbox, knowsLast, awaited...)
	case e.End || slices.ContainsFunc(awaited, m.member.Forgot) || e.Orphaned:
		// A folder of format 2 may have sent without saying so. The noted heads lead to those messages too.
		m.begin(now, folder.CauseLog, knowsLast || !sent && e.HeadsCoverReads, awaited...)
	case e.Read: // none of its own messages is gone, but the next may answer one that is
		m.begin(now, folder.CauseLog, true)
	}
	// Damage may have taken what the app has read from the log, IDs and all.
	if lost := slices.DeleteFunc(slices.Clone(e.Heads), func(id wire.ID) bool { return !m.member.Forgot(id) }); len(lost) > 0 || e.HeadsUnread {
		m.begin(now, folder.CauseLog, !e.HeadsUnread, lost...)
	}
	m.stored.Recovery.Lost = max(m.stored.Recovery.Lost, uint64(lostMessages))
}

// FoundOwn says that another member holds messages of this folder's chain that it does not have, so it is an older copy.
// Last is how far it has written. The IDs are not known if only a cut shows that.
func (m *Machine) FoundOwn(now mono.Time, last folder.Written, ids ...wire.ID) {
	if !m.running() {
		m.stored.Written = last
	}
	if len(ids) == 0 {
		m.begin(now, folder.CauseCopy, false)
	} else {
		m.putBack(now, folder.CauseCopy, ids...)
	}
}
