// Package outbox sees a member's own messages from its disk to its neighbours' disks.
//
// A message is saved, then delivered to the author's own
// log, then confirmed by neighbours' receipts. Only then does it leave the outbox.
package outbox

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

// Host is the member whose outbox this is.
type Host interface {
	// Durable reports whether id is in this member's log, on disk.
	Durable(id wire.ID) bool
	// Floor returns the height under which this member's log takes nothing.
	Floor() uint64
	// Confirmed says that neighbours have the message on disk, and that it has left the outbox.
	Confirmed(id wire.ID)
	// Forget takes a confirmed message out of the outbox on disk.
	Forget(id wire.ID)
}

type entry struct {
	bundle *wire.Bundle
	// skipped is true if it lay under this member's floor before it reached the log.
	skipped bool
}

// Outbox holds one member's unconfirmed messages in one channel. Each depends on the one before.
type Outbox struct {
	links *neighbour.Set
	host  Host
	self  wire.Key

	// entries[:logged] are in the log, and entries[:saved] are on disk.
	entries       []entry
	logged, saved int
	bytes         int
	// uncovered is the newest message if that is confirmed, and lay under this member's floor. No head
	// covers it, so it stays on disk for the next message to cite.
	uncovered *wire.Bundle

	receipts receipts
}

// New returns an outbox that holds the messages found on disk.
func New(links *neighbour.Set, host Host, self wire.Key, saved []*wire.Bundle) *Outbox {
	o := &Outbox{links: links, host: host, self: self}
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
func (o *Outbox) Find(ref wire.ID) (b *wire.Bundle, saved bool) {
	at, found := o.search(ref)
	if !found {
		return nil, false
	}
	return o.entries[at].bundle, at < o.saved
}

// search relies on each entry being higher than the one before, which it depends on.
func (o *Outbox) search(ref wire.ID) (at int, found bool) {
	return slices.BinarySearchFunc(o.entries, ref, func(e entry, ref wire.ID) int { return e.bundle.ID.Compare(ref) })
}

func (o *Outbox) height(at int) uint64 { return o.entries[at].bundle.ID.Height }

// firstFrom returns the place of the first entry at a height or above.
func (o *Outbox) firstFrom(height uint64) int {
	at, _ := o.search(wire.ID{Height: height})
	return at
}

// remove takes out an entry that is confirmed.
func (o *Outbox) remove(at int) {
	e := o.entries[at]
	copy(o.entries[1:], o.entries[:at])
	o.entries[0], o.entries = entry{}, o.entries[1:]
	o.logged, o.saved = o.logged-1, o.saved-1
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
	o.entries = append(o.entries, entry{bundle: b})
	o.bytes += len(b.Raw)
}

// Unsaved returns how many messages are not yet synced.
func (o *Outbox) Unsaved() int { return len(o.entries) - o.saved }

// Saved notes that the oldest count of the unsaved messages are on disk, and returns them.
func (o *Outbox) Saved(count int) (saved []*wire.Bundle) {
	o.saved += count
	for _, e := range o.entries[o.saved-count : o.saved] {
		saved = append(saved, e.bundle)
	}
	return saved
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
func (o *Outbox) Deadline() mono.Time { return o.receipts.due }

// Tick asks for receipts, as due.
func (o *Outbox) Tick() {
	if o.receipts.due <= o.links.Now {
		o.query()
	}
}

// Committed notes that more of the log is on disk.
func (o *Outbox) Committed() {
	before := o.logged
	for o.logged < o.saved {
		e := &o.entries[o.logged]
		if e.skipped = !o.host.Durable(e.bundle.ID); e.skipped && e.bundle.ID.Height >= o.host.Floor() {
			break
		}
		o.logged++
	}
	if o.logged > before {
		o.query()
	}
	o.answerWaiting()
}
