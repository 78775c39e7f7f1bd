package holdings

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// An author that loses the network in a stream keeps its messages for the carrier, since every member would otherwise
// have to fetch them one by one on its return. But it cannot tell that from being the last member left. So after a
// few seconds its messages enter its own log, and are withheld: the rest of the protocol treats them as still to be
// published. A restart forgets that, which only costs time.

// withholdAfter is how long they first wait. A shorter outage only delays its messages.
const withholdAfter = 3 * time.Second

// Withhold has deliver log the saved messages, if the member has been cut off for long enough.
func (h *Holdings) Withhold(now mono.Time, cutOff bool, deliver func(*wire.Bundle)) {
	if !cutOff {
		h.heldSince = 0
		return
	}
	if h.heldSince = cmp.Or(h.heldSince, now); now.Sub(h.heldSince) < withholdAfter {
		return
	}
	h.sharedTop = h.Top()
	for b := range h.outbox.Unlogged {
		if !h.Withholds(b.ID) && !h.Holds(b.ID) {
			h.withheld = append(h.withheld, b.ID)
			deliver(b)
		}
	}
}

// Withholds reports whether id is such a message, or one that waits for the member's start.
func (h *Holdings) Withholds(id wire.ID) bool {
	_, found := slices.BinarySearchFunc(h.withheld, id, wire.ID.Compare)
	return found || h.HoldsForStart() && h.InOutbox(id) != nil
}

// Delivered takes each bundle that enters the log. It reports whether that has released messages.
func (h *Holdings) Delivered(b *wire.Bundle) (released bool) {
	if h.Withholds(b.ID) {
		return false
	}
	h.sharedTop = max(h.sharedTop, b.ID.Height)
	if len(h.withheld) == 0 {
		return false
	}
	last := -1
	for _, id := range slices.Concat(b.Cites, b.Contents.Messages) { // far fewer than may be withheld
		if at, found := slices.BinarySearchFunc(h.withheld, id, wire.ID.Compare); found && b.Covers(id) {
			last = max(last, at)
		}
	}
	return h.releaseThrough(last)
}

// Release ends the withholding of the last message for which published is true, and of those before it. It reports whether there is one.
func (h *Holdings) Release(published func(wire.ID) bool) bool {
	last := len(h.withheld) - 1
	for last >= 0 && !published(h.withheld[last]) {
		last--
	}
	return h.releaseThrough(last)
}

// releaseThrough takes an index of withheld, or -1 for none.
func (h *Holdings) releaseThrough(last int) (released bool) {
	if last >= 0 {
		h.withheld, h.sharedTop = h.withheld[last+1:], max(h.sharedTop, h.withheld[last].Height)
	}
	return last >= 0
}

// Top returns the greatest height in the log, but for withheld messages. Those say nothing of how far the member is behind.
func (h *Holdings) Top() uint64 {
	if len(h.withheld) > 0 {
		return h.sharedTop
	}
	return h.store.Top()
}

// PublishedHeads returns the heads on disk that other members may be told of.
func (h *Holdings) PublishedHeads() []wire.ID {
	if len(h.withheld) == 0 && !h.ChoosingStart() {
		return h.store.DurableHeads()
	}
	return slices.DeleteFunc(slices.Clone(h.store.DurableHeads()), h.Withholds)
}

// List is that of the store, without what is withheld.
func (h *Holdings) List(from wire.ID, below uint64, into []wire.ID) ([]wire.ID, error) {
	if len(h.withheld) == 0 {
		return h.store.List(from, below, into)
	}
	// Withheld messages are left to the stream. A short list would say that there is no more, so it is filled again.
	for {
		ids, err := h.store.List(from, below, into)
		if err != nil || len(ids) < cap(ids) || len(ids) == len(into) {
			return slices.DeleteFunc(ids, h.Withholds), err
		}
		from = ids[len(ids)-1].Next()
		into = slices.DeleteFunc(ids, h.Withholds)
	}
}
