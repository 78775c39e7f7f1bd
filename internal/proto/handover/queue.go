// Package handover gets a member's saved messages into its own log: through a carrier, or published alone.
package handover

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

// Host is the member whose messages these are.
type Host interface {
	// Durable reports whether id is in this member's log, on disk.
	Durable(id wire.ID) bool
	// Settled reports whether id is that, or will never enter the log again.
	Settled(id wire.ID) bool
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
}

type entry struct {
	bundle *wire.Bundle
	// due is when the message is published again if the log still lacks it.
	due mono.Time
	// handedAt is when it was first handed over, or Never. Out is true once it is past handing over.
	handedAt mono.Time
	out      bool
	waits    int // left of parkedWaits
}

// Queue holds the saved messages that the log lacks. Each depends on the one before.
type Queue struct {
	links *neighbour.Set
	host  Host
	self  wire.Key

	// entries[:released] have been released.
	entries  []entry
	released int

	handing []int // entries to hand over together
	window  float64
	pace    flow.Bucket
	due     mono.Time
}

// New returns an empty queue.
func New(links *neighbour.Set, host Host, self wire.Key) *Queue {
	return &Queue{links: links, host: host, self: self, window: firstWindow, due: mono.Never}
}

// Add takes a message that is on disk.
func (o *Queue) Add(b *wire.Bundle) {
	o.entries, o.due = append(o.entries, entry{bundle: b, handedAt: mono.Never}), o.links.Now
}

func (o *Queue) search(id wire.ID) (at int, found bool) {
	return slices.BinarySearchFunc(o.entries, id, func(e entry, id wire.ID) int { return e.bundle.ID.Compare(id) })
}

// Deadline returns when Tick is next due.
func (o *Queue) Deadline() mono.Time { return o.due }

// Tick releases and publishes again, as due.
func (o *Queue) Tick() {
	if o.due <= o.links.Now {
		o.due = mono.Never
		o.republish()
		o.release()
		o.handOver()
		o.Committed()
	}
}

// Committed notes that more of the log is on disk.
func (o *Queue) Committed() {
	for o.released > 0 && o.host.Settled(o.entries[0].bundle.ID) {
		if !o.entries[0].out { // this member carried it
			o.widen()
		}
		o.entries[0], o.entries, o.released = entry{}, o.entries[1:], o.released-1
	}
}
