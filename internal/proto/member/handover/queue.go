// Package handover gets an author's saved messages into its own log. It hands them to the carrier, or publishes them
// alone. Every author runs it.
//
// An author resends a message until the carrier answers, waits while it is queued (hand.go), and publishes
// it alone after a bounded wait (alone.go). No answer releases anything from the outbox.
package handover

import (
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Log is a read-only view of the member's log.
type Log interface {
	// Has reports whether id is delivered, and Settled whether it is on disk too, or will never be delivered again.
	Has(id wire.ID) bool
	Settled(id wire.ID) bool
}

// View is what the author knows of its channel at one Tick.
type View struct {
	// Crew is nil if the channel has none, or is too calm to need it. Copies is how many packets its carrier asks for.
	Crew   *[frame.CrewSize]election.Route
	Copies int
	// Trip is the usual round trip.
	Trip     time.Duration
	Progress frame.Progress
	// Writers is about how many authors would find a crew failed at once, of so many Members.
	Writers, Members int
	// Held says that nothing should be published alone now, since nobody would get it.
	Held bool
	// Follows says that the member follows its keepers. It is then Held, though its messages are as fresh as any.
	Follows bool
	// Patient says that a crew which fails is probably overloaded, and that publishing alone would add to that.
	Patient bool
	// Jammed says that this member or the carrier reads its packets late, so that further copies would only wait longer.
	Jammed bool
	// Busy says that the channel is. Behind says that the member waits for repair, and Far that it delivers nothing new meanwhile.
	Busy, Behind, Far bool
	// Lossy says that floods die out, so that what is published alone has to be fetched.
	Lossy bool
	// Packs says that it may sign a bundle of its own messages, and Syncing that its last is not on disk yet.
	Packs, Syncing bool
	// Unrationed says that no crew will ever relieve the channel, so holding messages back gains nothing.
	Unrationed bool
}

// Effects is what a Tick leaves to the caller.
type Effects struct {
	// Local holds messages for this member's own pool, since it is in the crew.
	Local []*wire.Bundle
	// Alone holds messages to publish: one as it is, or several in a bundle.
	Alone []*wire.Bundle
	// Unanswered says that the crew is slow to answer, so the roster may be old. Failed says that it has been
	// given up for now, and Silent that it does not seem to work at all.
	Unanswered, Failed, Silent bool
}

type state uint8

const (
	saved     state = iota // not handed to the present carrier
	sent                   // not answered
	queued                 // or refused for now
	lacking                // queued, and the carrier lacks a dep
	published              // by the carrier's word, or in a bundle that is parked here
	alone                  // published by this member
)

type entry struct {
	bundle *wire.Bundle
	// sentAt is when it was last sent, and due when it is sent again.
	sentAt, due mono.Time
	state       state
	tries       uint8
	// overdue is true if it has waited while the member was away or far behind.
	overdue bool
}

// Queue holds the saved messages that the log lacks. Each depends on the one before.
type Queue struct {
	out  pace.Sender
	log  Log
	rand *rand.Rand

	// entries[:released] have been handed over or published.
	entries  []entry
	released int
	limit    flow.Bucket
	due      mono.Time

	handing
	soloing
	growth

	// Handed counts the messages handed over, and Fallbacks those of them that were published alone after all.
	Handed, Fallbacks uint64
}

// New returns an empty queue.
func New(out pace.Sender, log Log, rng *rand.Rand) *Queue {
	return &Queue{
		out: out, log: log, rand: rng, due: mono.Never,
		handing: handing{answeredAt: mono.LongAgo}, soloing: soloing{turnAt: mono.Never, aloneAt: mono.LongAgo, largeAt: mono.LongAgo},
	}
}

// Add takes a message that is on disk.
func (q *Queue) Add(now mono.Time, b *wire.Bundle) {
	if len(q.entries) == 0 {
		q.progressAt = now
	}
	q.entries, q.due = append(q.entries, entry{bundle: b}), min(q.due, now)
}

// AwaitsCrew reports whether id is a message that a crew has yet to publish, and the crew answers or is waited for.
func (q *Queue) AwaitsCrew(now mono.Time, id wire.ID) bool {
	return (q.credited(now) || q.spares(now)) && q.Unpublished(id)
}

// Unpublished reports whether id is a message of the queue that nobody is known to have published.
func (q *Queue) Unpublished(id wire.ID) bool {
	at, found := slices.BinarySearchFunc(q.entries, id, func(e entry, id wire.ID) int { return e.bundle.ID.Compare(id) })
	return found && q.entries[at].state < published
}

// Deadline returns when Tick is next due.
func (q *Queue) Deadline() mono.Time { return q.due }

// Wake makes a Tick due if messages wait, since the View has changed.
func (q *Queue) Wake(now mono.Time) {
	if len(q.entries) > 0 {
		q.due = min(q.due, now)
	}
}

// Committed notes that more of the log is on disk.
func (q *Queue) Committed(now mono.Time) {
	before := len(q.entries)
	for len(q.entries) > 0 && q.log.Settled(q.entries[0].bundle.ID) {
		q.entries[0], q.entries, q.released = entry{}, q.entries[1:], max(0, q.released-1)
	}
	if len(q.entries) < before {
		q.progressAt, q.turnAt = now, mono.Never
	}
	if len(q.entries) == 0 {
		q.entries, q.due, q.growth = nil, mono.Never, growth{}
	} else if len(q.entries) < before || q.awaitsSync {
		q.Wake(now)
	}
}

// Tick hands over, resends and publishes, as due.
func (q *Queue) Tick(now mono.Time, v *View) (fx Effects) {
	q.Committed(now)
	q.noteHeld(now, v.Held)
	q.patient = v.Patient
	away := v.Far || v.Held && !v.Follows && now.Sub(q.heldAt) >= leastPatience
	for i := len(q.entries) - 1; i >= 0 && away && !q.entries[i].overdue; i-- {
		q.entries[i].overdue = true
	}
	q.due, q.awaitsSync = mono.Never, false
	front := slices.IndexFunc(q.entries, func(e entry) bool { return !q.log.Has(e.bundle.ID) })
	if front < 0 {
		if len(q.entries) > 0 {
			q.wakeAt(now.Add(logWait)) // a sync that fails takes them out of the log again
		}
		return fx
	}
	q.released = max(q.released, front)
	e := &q.entries[front]
	switch {
	case e.state == alone && now < e.due:
		q.wakeAt(e.due)
		if next := slices.IndexFunc(q.entries[front:], func(e entry) bool { return e.state != alone }); next >= 0 {
			q.goAlone(now, v, front+next, &fx)
		}
	case e.state == alone || v.Crew == nil || !carriable(e.bundle) || now < max(q.aloneUntil, q.heavyUntil):
		q.goAlone(now, v, front, &fx)
	default:
		q.hand(now, v, front, &fx)
		if len(fx.Alone) == 0 && q.givesUp(now, v, e, &fx) {
			q.goAlone(now, v, front, &fx)
		}
	}
	return fx
}

func (q *Queue) wakeAt(at mono.Time) { q.due = min(q.due, at) }

func carriable(b *wire.Bundle) bool { return len(b.Raw) <= frame.MaxHanded }

// growth finds out whether the author writes more than its share of a stream that is full.
type growth struct {
	measuredAt, fullAt mono.Time
	length             int
	// periods counts those in a row in which the queue has grown. From two on, it is held to length.
	periods int
}

func (g *growth) measure(now mono.Time, length int, full bool) {
	if full {
		g.fullAt = now
	}
	switch {
	case !full && now.Sub(g.fullAt) > growthPeriod/2: // a new carrier takes a moment to find out
		*g = growth{}
	case g.measuredAt == 0:
		g.measuredAt, g.length = now, length
	case g.periods >= 2 || now.Sub(g.measuredAt) < growthPeriod:
	case length > g.length:
		g.measuredAt, g.length, g.periods = now, length, g.periods+1
	default:
		g.measuredAt, g.length, g.periods = now, length, 0
	}
}

// backlog counts the messages that wait to be published. The others wait only for this member to catch up, and
// say nothing about the stream.
func (q *Queue) backlog() int {
	count := len(q.entries)
	for _, e := range q.entries[:q.released] {
		if e.state >= published {
			count--
		}
	}
	return count
}

// Overloaded reports whether Send should refuse a message: the carrier says that the stream is full, and this
// author's queue has kept growing all the while. An author that gets no answers is never overloaded.
func (q *Queue) Overloaded(now mono.Time) bool {
	return q.periods >= 2 && q.backlog() >= q.length && q.credited(now)
}
