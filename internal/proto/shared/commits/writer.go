package commits

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// streamGap is a little over the usual time between the bundles of a stream.
const streamGap = 100 * time.Millisecond

// Contents is what a channel's part of a commit covers, besides its log and its settings.
type Contents struct {
	// Messages counts the messages that are yet to be saved. If there are any, LastSent describes the outbox up to the last.
	Messages int
	LastSent folder.LastSent
	// Bundles counts those that are published once they are synced.
	Bundles int
	// MemberList, unless nil, is the note of new names on the member list.
	MemberList []byte
	// Streaming is true if a stream will soon cause another commit, and Alone if the member has no neighbour.
	Streaming, Alone bool
}

// Channel is what a Writer needs of its channel.
type Channel interface {
	// Touch has [Writer.Queue] called once the present input is handled. ReviewIn has [Writer.Review] called within that time.
	Touch()
	ReviewIn(time.Duration)
	// StoreClosed reports whether the channel can take no part in a commit.
	StoreClosed() bool
	// MemberListNoteDue reports whether Contents would have a note of the member list.
	MemberListNoteDue() bool
	// Contents is called as the channel's part of a commit begins.
	Contents() Contents
	// MemberListNoted follows a part that had a note of the member list.
	MemberListNoted(error)
	// Committed follows a part that has synced the store, and then Readable if the app can read more.
	// CommitFailed follows one that could not, once the store is back at what is on disk.
	Committed(*Contents)
	Readable()
	CommitFailed(error)
	// BetweenCommits follows all parts of the commit. A busy channel is out of a commit only then.
	BetweenCommits()
}

// Writer decides what one channel puts in each commit, and tells those who wait for it.
type Writer struct {
	// Links must be set before the first commit.
	Links Links

	pipeline *Pipeline
	channel  Channel
	id       wire.ChannelID
	store    *store.Store
	settings *folder.Settings

	// waiting holds the callers of After since the last commit began.
	waiting []func(error)
	// sharedUntil is by when a stream will very likely have begun another commit.
	sharedUntil mono.Time
	// settingsErr is why the settings could not be written, until they are.
	settingsErr error
	// wish is that of the settings on disk.
	wish folder.Wish
	// amended is true if they have changed since the last commit began, and queued while the pipeline lists the writer.
	amended, queued bool
	// deferred is true while it is in the line for housekeeping.
	deferred bool
	chores   chores
}

// NewWriter returns the writer of a channel's store and settings.
func (p *Pipeline) NewWriter(now mono.Time, channel Channel, id wire.ChannelID, s *store.Store, settings *folder.Settings) *Writer {
	return &Writer{pipeline: p, channel: channel, id: id, store: s, settings: settings, wish: settings.Wish(), chores: chores{storedAt: now}}
}

// Amend changes the settings. The change holds at once and the next commit writes it, so any number of changes cost one write.
// It must replace a slice and never write into one, since a running commit may be reading it.
func (w *Writer) Amend(change func(*folder.Settings)) {
	change(w.settings)
	w.amended, w.chores.memberListAt = true, 0
	w.channel.Touch()
}

// SettingsErr returns why the settings could not be written, until they are.
func (w *Writer) SettingsErr() error { return w.settingsErr }

// StoredWish returns that of the settings on disk.
func (w *Writer) StoredWish() folder.Wish { return w.wish }

// RetrySettings has the next commit write them, if the last try has failed.
func (w *Writer) RetrySettings() { w.amended = w.amended || w.settingsErr != nil }

// After has done called once all that the channel has taken so far is on disk, its settings too, or with the reason why it is not.
func (w *Writer) After(done func(error)) { w.waiting = append(w.waiting, done) }

// TakeWaiting returns the callers of After that no commit has taken, and forgets them.
func (w *Writer) TakeWaiting() (waiting []func(error)) {
	waiting, w.waiting = w.waiting, nil
	return waiting
}

// Queue enters the channel for the next commit, if that has work to do for it. So many of those who wait are confirmations.
func (w *Writer) Queue(now mono.Time, confirmations int) {
	if !w.queued && (w.chores.due() || !w.hasOnlyChores() && w.PutOffUntil(now, confirmations) == mono.Never) {
		w.queue()
	}
}

func (w *Writer) queue() { w.queued, w.pipeline.queued = true, append(w.pipeline.queued, w) }

// PutOffUntil returns when Queue must be called again, if only confirmations wait and can share the commit of the stream's
// next bundle. An author's last one does not, since its app may be about to sleep.
func (w *Writer) PutOffUntil(now mono.Time, confirmations int) mono.Time {
	if now < w.sharedUntil && len(w.waiting) > 0 && len(w.waiting) <= confirmations &&
		!w.amended && w.store.OnlyConfirms() && len(w.store.Outbox()) > 0 {
		return w.sharedUntil
	}
	return mono.Never
}

// hasOnlyChores reports whether nobody waits for the channel's next commit.
func (w *Writer) hasOnlyChores() bool {
	return !w.store.Dirty() && !w.amended && len(w.waiting) == 0 && !w.channel.MemberListNoteDue()
}

func (w *Writer) begin(now mono.Time) part {
	p := part{writer: w}
	if w.store.Dirty() {
		p.commit = w.store.Begin()
	}
	if p.Contents = w.channel.Contents(); p.Streaming {
		w.sharedUntil = now.Add(streamGap)
	}
	// The note of a first message waits for the next commit only where it would delay that message.
	firstAlone := p.Messages > 0 && !w.settings.Sent && p.Alone
	if w.amended || firstAlone || w.settingsErr != nil && len(w.waiting) > 0 {
		settings := *w.settings
		p.settings, w.amended, w.chores.settings = &settings, false, nil
	}
	p.heads, p.notesHeads = w.headsToNote(p.settings != nil)
	if p.commit != nil && p.settings == nil {
		if p.batch = p.commit.Batch(); p.batch != nil {
			p.batch.Notes = p.notes()
		}
	}
	p.waiting = w.TakeWaiting()
	return p
}

// headsToNote returns the heads for a commit that begins now, and whether it must note them. A recovery's end must, or the
// next start would wait for them again. The note is not replaced while the settings may lack what it has shown.
func (w *Writer) headsToNote(amended bool) ([]wire.ID, bool) {
	heads, r := w.store.Heads(), &w.settings.Recovery
	due := !slices.Equal(heads, w.store.DurableHeads()) || amended && len(r.Awaited) > 0
	if !due || !amended && w.settingsErr != nil && r.Running() {
		return nil, false
	}
	return slices.Clone(heads[max(0, len(heads)-folder.MaxHeads):]), true
}

func (w *Writer) finish(p *part) {
	w.channel.Touch()
	if p.settings != nil {
		// Steps that were planned meanwhile lack Sent, so they must be planned again.
		w.settingsErr, w.settings.Sent = p.settingsErr, w.settings.Sent || p.settings.Sent && len(w.chores.settings) == 0
		if p.settingsErr == nil {
			w.wish = p.settings.Wish()
		}
	} else if p.ofSettings && p.choreErr != nil {
		w.settingsErr, w.chores.settings = p.choreErr, nil
	}
	if p.choreErr != nil && !p.ofSettings {
		w.StoreNeighboursAgain()
	}
	if p.MemberList != nil {
		w.channel.MemberListNoted(errors.Join(p.err, p.memberListErr))
	}
	if p.settings == nil { // they may be waiting for what an earlier run has written
		p.settingsErr = w.store.CheckSettled()
	}
	Notify(p.waiting, errors.Join(p.err, p.settingsErr))
	if p.commit != nil {
		w.finishStore(p)
	}
}

func (w *Writer) finishStore(p *part) {
	end, damaged := w.store.End(), len(w.store.Damaged())
	if w.store.Finish(p.commit, p.err); p.err != nil {
		w.channel.CommitFailed(p.err)
		return
	}
	w.channel.Committed(&p.Contents)
	if p.Messages > 0 && !w.settings.Sent { // that takes one write in the folder's whole life
		w.settings.Sent = true
		w.StoreSettingsLater()
	}
	if w.store.End() != end || len(w.store.Damaged()) < damaged {
		w.channel.Readable()
	}
}
