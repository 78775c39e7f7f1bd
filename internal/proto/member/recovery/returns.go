package recovery

import (
	"errors"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/outbox"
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
	// pausePerReturn spaces the writes of the settings by the length of the list that they hold: a second for a full queue.
	pausePerReturn = time.Second / returnsQueued
)

// ErrHeld keeps a message that returns out of the log, until the settings on disk would have a restart find it.
var ErrHeld = errors.New("the settings are being stored")

// Entries is the log as the app reads it.
type Entries interface {
	First() store.Position
	End() store.Position
	Read(after store.Position, into []store.Entry) ([]store.Entry, error)
	Entry(wire.ID) (store.Entry, error)
}

// Author is what Returns needs of its channel. Store and ReviewIn are those of a [Member].
type Author interface {
	Store()
	ReviewIn(time.Duration)
	// AfterCommit calls done once the next commit has ended.
	AfterCommit(done func(mono.Time))
	// HasReturned reports whether an entry has the member's key, and was not saved since the mark was drawn.
	HasReturned(*wire.Message) bool
	// Unsynced reports whether id is in the log and not yet on disk.
	Unsynced(id wire.ID) bool
	// ConfirmedAgain takes the messages whose confirmation is on disk.
	ConfirmedAgain([]wire.ID)
}

// Returns finds such messages in the log, and has receipts collected for them.
type Returns struct {
	author   Author
	log      Entries
	stored   *folder.Membership
	receipts *outbox.Returned
	// lookedTo is how far the log has been read, while the settings have a position to read from.
	lookedTo store.Position
	// last is the last that entered the log.
	last wire.ID
	// holds counts the writes of the settings that they wait for. Until lookUntil, the settings keep their position.
	holds     int
	lookUntil mono.Time
	// changed is true if messages have returned or been confirmed since the settings were last brought up to date.
	changed bool
	// storing counts the confirmations that wait for a commit. Further ones are stored at storeAt, or once no message is being asked about.
	storing int
	storeAt mono.Time
}

// NewReturns goes on from what is stored.
func NewReturns(now mono.Time, author Author, log Entries, stored *folder.Membership, receipts *outbox.Returned) *Returns {
	r := &Returns{author: author, log: log, stored: stored, receipts: receipts}
	receipts.Add(now, stored.Returns.Unheld)
	if r.looking() {
		r.lookedTo = *stored.Returns.After
	}
	return r
}

func (r *Returns) looking() bool { return r.stored.Returns.After != nil }

// Expect is called for a recovery. Its outbox tells a folder that has lost only its log what is unconfirmed, and one
// that has left had no unconfirmed messages unless it dropped them.
func (r *Returns) Expect(cause folder.Cause) {
	if cause != folder.CauseLog && (cause != folder.CauseRejoined || r.stored.Dropped) {
		r.stored.Returns.Before = folder.Written{}
		r.look()
	}
}

// Recovered takes the top of the log and the time, while no recovery is running. The folder can have forgotten nothing later than the first of those.
func (r *Returns) Recovered(at folder.Written) {
	if returns := &r.stored.Returns; returns.Expected && returns.Before == (folder.Written{}) {
		returns.Before = at
		r.author.Store()
	}
}

// MayBeForgotten reports whether a message under the member's key is old enough to be this folder's, and not just another device's.
func (r *Returns) MayBeForgotten(m *wire.Message) bool {
	before := r.stored.Returns.Before
	return before == folder.Written{} || before.MayFollow(m)
}

func (r *Returns) hasReturned(m *wire.Message) bool {
	return r.author.HasReturned(m) && r.MayBeForgotten(m)
}

// look stores where the log ends, so that a restart finds the messages that return from here on.
func (r *Returns) look() {
	if !r.looking() {
		r.lookedTo = r.log.End()
		r.stored.Returns.Expected, r.stored.Returns.After = true, new(r.lookedTo)
		r.author.Store()
	}
	r.holds++
	r.author.AfterCommit(func(now mono.Time) {
		r.holds, r.lookUntil = r.holds-1, now.Add(returnsLinger)
		r.author.ReviewIn(0)
	})
}

// Admit is called before a message that has returned enters the log, which may be long after the recovery. It fails with
// ErrHeld, or with the reason why the settings could not be written.
func (r *Returns) Admit(now mono.Time, id wire.ID, settingsErr error) error {
	if !r.stored.Returns.Expected || r.stored.Recovery.Cause == folder.CauseLog {
		return nil
	}
	if !r.looking() {
		r.look()
	}
	if r.holds > 0 {
		return ErrHeld
	}
	if settingsErr == nil {
		r.last, r.lookUntil = id, now.Add(returnsLinger)
	}
	return settingsErr
}

// OutboxConfirmed notes that a message has left the outbox, so that a restart must not take it for one that has returned.
func (r *Returns) OutboxConfirmed() { r.changed = r.changed || r.looking() }

// Review takes up the messages that have returned, and stores which are left. Only then is the app told of the others, so that a
// restart does not take a confirmation back.
func (r *Returns) Review(now mono.Time) {
	looking := r.looking()
	unread := looking && !r.read(now)
	confirmed := r.receipts.Confirmed() - r.storing
	if busy := unread || r.receipts.Asking(); busy && confirmed == 0 {
		return
	} else if busy && now < r.storeAt {
		r.author.ReviewIn(r.storeAt.Sub(now))
		return
	}
	goesOn := looking && (unread || r.stored.Recovery.Running() || r.last != wire.ID{} && r.author.Unsynced(r.last) || r.holds > 0 || now < r.lookUntil)
	if !r.changed && confirmed == 0 && looking == goesOn {
		return
	}
	r.stored.Returns, r.changed = folder.Returns{Expected: true, Before: r.stored.Returns.Before, Unheld: r.receipts.Unconfirmed()}, false
	if goesOn {
		r.stored.Returns.After = new(r.lookedTo)
	}
	r.author.Store()
	if confirmed > 0 {
		r.storing, r.storeAt = r.storing+confirmed, now.Add(time.Duration(r.receipts.Len())*pausePerReturn)
		r.author.AfterCommit(func(mono.Time) {
			r.storing -= confirmed
			r.author.ConfirmedAgain(r.receipts.Release(confirmed))
		})
	}
}

// read reads on in the log, and reports whether it has reached the end.
func (r *Returns) read(now mono.Time) bool {
	for r.lookedTo != r.log.End() {
		if r.receipts.Queued() >= returnsQueued {
			return false
		}
		entries, err := r.log.Read(r.lookedTo, make([]store.Entry, 0, min(returnsRead, r.log.End().Index-r.lookedTo.Index)))
		switch {
		case len(entries) > 0:
			for _, e := range entries {
				if r.lookedTo = e.Position; r.hasReturned(e.Message) {
					r.receipts.Add(now, []wire.ID{e.Message.ID})
					r.changed = true
				}
			}
		case r.lookedTo.Index >= r.log.End().Index: // the log was cut back
			r.lookedTo = r.log.End()
		case r.lookedTo != r.log.First() && (errors.Is(err, store.ErrTrimmed) || errors.Is(err, store.ErrStalePosition)):
			r.lookedTo = r.log.First()
		default:
			r.author.ReviewIn(reviewEvery)
			return false
		}
	}
	return true
}

// LacksReceipts reports whether a message in the log has returned, and is not yet confirmed again.
func (r *Returns) LacksReceipts(id wire.ID) bool {
	if r.receipts.Has(id) || !r.looking() || r.lookedTo == r.log.End() {
		return r.receipts.Has(id)
	}
	e, err := r.log.Entry(id)
	return err == nil && e.Position.Index > r.lookedTo.Index && r.hasReturned(e.Message)
}
