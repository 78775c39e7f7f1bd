// Package outbox sees a member's own messages from its disk to its neighbours' disks.
//
// A message is saved, then released in order at the author's pace, then delivered to the author's own
// log, then confirmed by neighbours' receipts. Only then does it leave the outbox.
package outbox

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/flow"
	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/internal/neighbour"
	"kestrel.example/skein/internal/throttle"
	"kestrel.example/skein/internal/wire"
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
	// Hand gives saved messages to the crew, and returns how long they should take to come back.
	Hand(messages []*wire.Bundle) time.Duration
	// Publish delivers a saved message to this member's own log, and spreads it.
	Publish(b *wire.Bundle)
	// Confirmed says that neighbours have the message on disk, and that it has left the outbox.
	Confirmed(id wire.ID)
	// Forget takes a confirmed message out of the outbox on disk.
	Forget(id wire.ID)
}

const (
	// handWeight is how many times its size a message that is handed over counts against throttle.Limit,
	// for its copies. That leaves an author about 450 short messages a second; the rest wait here.
	handWeight = 4
	// The window is how many messages may be with the crew at once. It halves when one is overdue, and each
	// that comes back widens it by windowGain, or a quarter of that while the channel lags.
	// So a channel that is late is offered less.
	minWindow, firstWindow, maxWindow = 4, 32, 256
	windowGain                        = 1
	// recheck is how often an outbox that is held back tries again.
	recheck = 100 * time.Millisecond
	// logWait is how long a message that is published, or back in a parked bundle, gets to reach the log.
	logWait = 3 * time.Second
	// parkedWaits is how many more such waits the latter gets while this member lags. The gap is then its
	// own, and the others have the message.
	parkedWaits = 100
)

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

// release sends saved messages for the first time, as far as the pace and the window allow.
func (o *Outbox) release() {
	now, handed := o.links.Now, o.handed()
	for ; o.released < o.saved; o.released++ {
		e := &o.entries[o.released]
		switch {
		case o.host.Durable(e.bundle.ID):
		case o.host.HoldsBack() || o.host.Adrift():
			o.due = min(o.due, now.Add(recheck))
			return
		case o.pace.Left(now, throttle.Limit) <= 0:
			o.due = min(o.due, o.pace.Refilled(now, throttle.Limit))
			return
		case float64(handed) >= o.window || !o.send(o.released):
			o.due = min(o.due, now.Add(recheck/2))
			return
		case !e.out:
			handed++
		}
	}
}

// widen follows a message that has come back. A window that is not used has proved nothing.
func (o *Outbox) widen() {
	if o.window >= max(firstWindow, float64(2*(o.released-o.logged))) {
		return
	}
	gain := float64(windowGain)
	if o.host.Lags() {
		gain /= 4
	}
	o.window = min(maxWindow, o.window+gain)
}

// handed counts the messages that are with the crew.
func (o *Outbox) handed() (count int) {
	for _, e := range o.entries[o.logged:o.released] {
		if !e.out && !o.host.Durable(e.bundle.ID) {
			count++
		}
	}
	return count
}

// republish sends again the released messages that are overdue. If the crew had one, the window narrows,
// and all that it has room for follow at once: they have waited for that one, and the crew may have let them go.
func (o *Outbox) republish() {
	now := o.links.Now
	overdue, fellBack, room := false, false, 0
	for i := o.logged; i < o.released; i++ {
		e := &o.entries[i]
		switch {
		case e.due > now && (e.out || !fellBack && !overdue) || o.host.Durable(e.bundle.ID):
		case !e.out && o.host.Adrift():
			e.due, e.handedAt = now.Add(recheck), now
		case e.waits > 0 && o.host.Lags():
			e.due, e.waits = now.Add(logWait), e.waits-1
		default:
			handed := !e.out
			if handed && !overdue {
				o.window = max(minWindow, min(o.window, float64(o.handed())/2))
				overdue, room = true, 2*int(o.window)+1
			}
			if handed && !fellBack && len(o.handing) >= room {
				e.due = now.Add(5 * recheck)
			} else if !o.send(i) {
				e.due = now.Add(2 * recheck)
			}
			fellBack = handed && e.out // the next has waited for this one
		}
		if e.due > now {
			o.due = min(o.due, e.due)
		}
	}
}

// send marks an entry to be handed over, or else publishes it. It reports whether it could do either.
func (o *Outbox) send(at int) bool {
	e, now := &o.entries[at], o.links.Now
	hand := !e.out && o.host.Carriable(e.bundle, e.handedAt)
	if !hand {
		behind := at > o.logged && !o.entries[at-1].out && !o.host.Durable(o.entries[at-1].bundle.ID)
		waits, crewed := o.host.Rations(e.bundle, behind)
		if hand = waits && crewed && !e.out; waits && !hand {
			return false
		}
	}
	if hand {
		o.pace.Spend(now, throttle.Limit, handWeight*len(e.bundle.Raw))
		o.handing = append(o.handing, at)
		return true
	}
	if e.handedAt != mono.Never {
		o.links.Counters.Fallbacks++
	}
	o.pace.Spend(now, throttle.Limit, len(e.bundle.Raw))
	e.due, e.handedAt, e.out = now.Add(logWait), mono.Never, true
	o.due = min(o.due, e.due)
	o.host.Publish(e.bundle)
	return true
}

func (o *Outbox) handOver() {
	if len(o.handing) == 0 {
		return
	}
	messages := make([]*wire.Bundle, len(o.handing))
	for i, at := range o.handing {
		messages[i] = o.entries[at].bundle
	}
	due := o.links.Now.Add(o.host.Hand(messages))
	for _, at := range o.handing {
		e := &o.entries[at]
		e.due, e.handedAt = due, min(e.handedAt, o.links.Now)
	}
	o.links.Counters.Handed += uint64(len(messages))
	o.due, o.handing = min(o.due, due), o.handing[:0]
}

// Returned notes which of this member's messages a carried bundle holds. They need no more handing over,
// even if the bundle is parked.
func (o *Outbox) Returned(b *wire.Bundle) {
	for i := 0; i < len(b.Messages) && o.logged < o.released; i++ {
		if m := &b.Messages[i]; m.Author == o.self {
			if at, found := o.search(m.ID.Ref()); found {
				e := &o.entries[at]
				o.widen()
				e.due, e.handedAt, e.out, e.waits = o.links.Now.Add(logWait), mono.Never, true, parkedWaits
			}
		}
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
