// Package outbox sees a member's own messages from its disk to its neighbours' disks.
//
// A message is saved, then released in order at the author's pace, then delivered to the author's own
// log, then confirmed by neighbours' receipts. Only then does it leave the outbox.
package outbox

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

// Host is the member whose outbox this is.
type Host interface {
	// Durable reports whether id is in this member's log, on disk.
	Durable(id wire.ID) bool
	// Floor returns the height under which this member's log takes nothing.
	Floor() uint64
	// HoldsBack reports whether publishing should wait for a catch-up.
	HoldsBack() bool
	// Adrift reports whether it should wait for the network to come back.
	Adrift() bool
	// Lags reports whether most neighbours have delivered far more than this member.
	Lags() bool
	// Carriable reports whether a crew would carry b. Since is when b was first handed over, or Never.
	Carriable(b *wire.Bundle, since mono.Time) bool
	// Rations reports whether b must not be published alone just now, and whether there is a crew to try
	// instead. Behind says that the message before it is with the crew still.
	Rations(b *wire.Bundle, behind bool) (waits, crewed bool)
	// Hand gives saved messages to the crew, and returns how long they should take to come back. The
	// oldest that is with the crew has waited so long.
	Hand(messages []*wire.Bundle, waited time.Duration) time.Duration
	// Publish delivers a saved message to this member's own log, and spreads it.
	Publish(b *wire.Bundle)
	// Confirmed says that neighbours have the message on disk, and that it has left the outbox.
	Confirmed(id wire.ID)
	// Forget takes a confirmed message out of the outbox on disk.
	Forget(id wire.ID)
}

type entry struct {
	bundle *wire.Bundle
	// due is when the message is published again if the log still lacks it.
	due mono.Time
	// handedAt is when it was first handed over, or Never. Out is true once it is past handing over.
	handedAt mono.Time
	out      bool
	waits    int // left of parkedWaits
	// skipped is true if it lay under this member's floor before it reached the log.
	skipped bool
}

// Outbox holds one member's unconfirmed messages in one channel. Each depends on the one before.
type Outbox struct {
	links *neighbour.Set
	host  Host
	self  wire.Key

	// entries[:logged] are in the log, entries[:released] have been released, and entries[:saved] are on disk.
	entries                 []entry
	logged, released, saved int
	bytes                   int
	// uncovered is the newest message if that is confirmed, and lay under this member's floor. No head
	// covers it, so it stays on disk for the next message to cite.
	uncovered *wire.Bundle

	handing  []int // entries to hand over together
	window   float64
	pace     flow.Bucket
	due      mono.Time
	receipts receipts
}

// New returns an outbox that holds the messages found on disk.
func New(links *neighbour.Set, host Host, self wire.Key, saved []*wire.Bundle) *Outbox {
	o := &Outbox{links: links, host: host, self: self, window: firstWindow, due: mono.Never}
	o.receipts.due = mono.Never
	for _, b := range saved {
		o.Add(b)
	}
	o.Saved(len(saved))
	return o
}

// Size returns how many messages the outbox holds, and their bytes.
func (o *Outbox) Size() (messages, bytes int) { return len(o.entries), o.bytes }

// Last returns the newest message that the log may lack, or nil.
func (o *Outbox) Last() *wire.Bundle {
	if last := len(o.entries) - 1; last >= 0 && (o.uncovered == nil || o.height(last) > o.uncovered.ID.Height) {
		return o.entries[last].bundle
	}
	return o.uncovered
}

// Find returns the message that ref names, or nil, and whether it is on disk.
func (o *Outbox) Find(ref wire.Ref) (b *wire.Bundle, saved bool) {
	at, found := o.search(ref)
	if !found {
		return nil, false
	}
	return o.entries[at].bundle, at < o.saved
}

// search relies on each entry being higher than the one before, which it depends on.
func (o *Outbox) search(ref wire.Ref) (at int, found bool) {
	return slices.BinarySearchFunc(o.entries, ref, func(e entry, ref wire.Ref) int { return e.bundle.ID.Ref().Compare(ref) })
}

func (o *Outbox) height(at int) uint64 { return o.entries[at].bundle.ID.Height }

// firstFrom returns the place of the first entry at a height or above.
func (o *Outbox) firstFrom(height uint64) int {
	at, _ := o.search(wire.Ref{Height: height})
	return at
}

// remove takes out an entry that is confirmed.
func (o *Outbox) remove(at int) {
	e := o.entries[at]
	copy(o.entries[1:], o.entries[:at])
	o.entries[0], o.entries = entry{}, o.entries[1:]
	o.logged, o.released, o.saved = o.logged-1, o.released-1, o.saved-1
	o.bytes -= len(e.bundle.Raw)
	if o.uncovered != nil && o.uncovered.ID.Height < e.bundle.ID.Height {
		o.host.Forget(o.uncovered.ID)
		o.uncovered = nil
	}
	if e.skipped && at == o.saved && o.uncovered == nil {
		o.uncovered = e.bundle
	} else {
		o.host.Forget(e.bundle.ID)
	}
	o.host.Confirmed(e.bundle.ID)
}

// Add takes a message that is written but not yet synced.
func (o *Outbox) Add(b *wire.Bundle) {
	o.entries = append(o.entries, entry{bundle: b, handedAt: mono.Never})
	o.bytes += len(b.Raw)
}

// Unsaved returns how many messages are not yet synced.
func (o *Outbox) Unsaved() int { return len(o.entries) - o.saved }

// Saved notes that the oldest count of the unsaved messages are on disk, and returns their IDs.
func (o *Outbox) Saved(count int) []wire.ID {
	if count > 0 {
		o.due = o.links.Now
	}
	o.saved += count
	return ids(o.entries[o.saved-count : o.saved])
}

// Abandon drops the unsaved messages after a failed sync, and returns their IDs.
func (o *Outbox) Abandon() []wire.ID {
	lost := o.entries[o.saved:]
	for _, e := range lost {
		o.bytes -= len(e.bundle.Raw)
	}
	o.entries = o.entries[:o.saved]
	return ids(lost)
}

func ids(entries []entry) []wire.ID {
	var all []wire.ID
	for _, e := range entries {
		all = append(all, e.bundle.ID)
	}
	return all
}

// Deadline returns when Tick is next due.
func (o *Outbox) Deadline() mono.Time { return min(o.due, o.receipts.due) }

// Tick releases, publishes again and asks for receipts, as due.
func (o *Outbox) Tick() {
	if o.due <= o.links.Now {
		o.due = mono.Never
		o.republish()
		o.release()
		o.handOver()
		o.Committed()
	}
	if o.receipts.due <= o.links.Now {
		o.query()
	}
}

// Committed notes that more of the log is on disk.
func (o *Outbox) Committed() {
	before := o.logged
	for o.logged < o.released {
		e := &o.entries[o.logged]
		if e.skipped = !o.host.Durable(e.bundle.ID); e.skipped && e.bundle.ID.Height >= o.host.Floor() {
			break
		}
		if !e.out { // this member carried it
			o.widen()
		}
		o.logged++
	}
	if o.logged > before {
		o.query()
	}
	o.answerWaiting()
}
