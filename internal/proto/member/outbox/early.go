package outbox

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// Keepers can have a message long before its author's log does. In a busy channel the message comes back inside a
// bundle, and an author that is an hour behind must first fetch all that this bundle cites. Such a message is confirmed
// early: the app is told at once, but the message stays in the outbox until the log has it, because the outbox is how
// the author's next message knows to cite it.

// logGrace is how long a kept message waits for the log before it is confirmed early. That spares an author which is up
// to date a write of its settings for each message, since its log is at most a bundle behind the keepers' receipts.
const logGrace = 150 * time.Millisecond

// early is the outbox's state for early confirmations.
type early struct {
	// earlyAt is when the kept messages that the log still lacks are confirmed, or 0 if there are none.
	earlyAt mono.Time
	// earlyMessages counts the messages in the outbox that are confirmed, and earlyBytes their size.
	earlyMessages, earlyBytes int
}

// Unconfirmed returns how many of the outbox's messages are not yet confirmed.
func (o *Outbox) Unconfirmed() int { return o.messages - o.earlyMessages }

// LowestUnconfirmed returns the least height among them, saved or not, or 0.
func (o *Outbox) LowestUnconfirmed() (height uint64) {
	if at := slices.IndexFunc(o.chain, func(e *entry) bool { return !e.confirmed }); at >= 0 {
		height = o.chain[at].id.Height
	}
	for _, e := range o.apart {
		if e.bundle != nil {
			height = min(cmp.Or(height, e.id.Height), e.id.Height)
		}
	}
	return height
}

// ConfirmedEarly reports whether id is a confirmed message that is still in the outbox.
func (o *Outbox) ConfirmedEarly(id wire.ID) bool {
	e := o.find(id)
	return e != nil && e.confirmed
}

// EarlySize returns how many such messages there are, and their bytes.
func (o *Outbox) EarlySize() (messages, bytes int) { return o.earlyMessages, o.earlyBytes }

// LastEarly returns the newest of them, which follows all the others.
func (o *Outbox) LastEarly() (wire.ID, bool) {
	for i := len(o.chain) - 1; i >= 0 && o.earlyMessages > 0; i-- {
		if o.chain[i].confirmed {
			return o.chain[i].id, true
		}
	}
	return wire.ID{}, false
}

// EarlyRuns returns the form in which the early confirmations are stored. A run also reaches down over the messages
// that have left the outbox, since the file may still list those after a crash.
func (o *Outbox) EarlyRuns() (runs []folder.ConfirmedRun) {
	var from uint64
	for i, e := range o.chain {
		switch {
		case !e.confirmed:
			from = e.id.Height + 1
		case i+1 == len(o.chain) || !o.chain[i+1].confirmed:
			runs = append(runs, folder.ConfirmedRun{From: from, Last: e.id})
		}
	}
	return runs
}

// RestoreEarly takes the confirmations that an earlier run has stored. It comes after Restore.
func (o *Outbox) RestoreEarly(runs ...folder.ConfirmedRun) {
	for _, run := range runs {
		last, found := o.search(run.Last)
		for i := last; found && i >= 0 && o.chain[i].id.Height >= run.From; i-- {
			o.chain[i].kept = true
			o.markEarly(o.chain[i])
		}
	}
}

func (o *Outbox) markEarly(e *entry) {
	if !e.confirmed {
		e.confirmed = true
		o.earlyMessages, o.earlyBytes = o.earlyMessages+1, o.earlyBytes+len(e.bundle.Raw)
	}
}

// confirmEarly confirms and returns the kept messages that the log still lacks, if they have had their grace.
func (o *Outbox) confirmEarly(now mono.Time) (ids []wire.ID) {
	if o.earlyAt == 0 {
		return nil
	}
	if now < o.earlyAt {
		o.due = min(o.due, o.earlyAt)
		return nil
	}
	o.earlyAt = 0
	for _, e := range o.chain {
		if e.kept && !e.confirmed && !e.logged {
			o.markEarly(e)
			ids = append(ids, e.id)
		}
	}
	return ids
}
