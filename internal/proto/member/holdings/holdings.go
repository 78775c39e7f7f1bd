// Package holdings answers what a member has of a channel, and what of that other members may be shown. Every member and
// keeper runs it.
//
// A bundle is in up to three places: the log, the parking buffer and the outbox. The member's own messages may be in its log
// before they are published (withheld.go). One that joins from now shows nothing until it has a start (start.go), and one
// that leaves keeps the heads of what it had (former.go).
package holdings

import (
	"maps"
	"math"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/proto/member/recovery"
	"kestrel.example/skein/internal/store"
)

// Holdings is one member's.
type Holdings struct {
	store    *store.Store
	graph    *causal.Graph
	outbox   *outbox.Outbox
	settings *folder.Settings

	// withheld holds this member's messages that are in its log and not yet published. Each depends on the one before.
	withheld []wire.ID
	// sharedTop is meanwhile the greatest height of the rest of the log.
	sharedTop uint64
	// heldSince is since when messages have waited while the member was cut off, or zero.
	heldSince mono.Time
	// startFailed is true once getting or storing a start may have failed.
	startFailed bool
	offers      []offer
}

// New returns the holdings that those parts make up.
func New(s *store.Store, graph *causal.Graph, unconfirmed *outbox.Outbox, settings *folder.Settings) *Holdings {
	return &Holdings{store: s, graph: graph, outbox: unconfirmed, settings: settings}
}

// Holds reports whether id is delivered or parked.
func (h *Holdings) Holds(id wire.ID) bool { return h.graph.Holds(id) || h.store.Has(id) }

// Satisfied reports whether a cite of id is no longer waited for.
func (h *Holdings) Satisfied(id wire.ID) bool { return h.store.Has(id) || h.store.GivenUp(id) }

// Lacks reports whether a cite of id would have to wait.
func (h *Holdings) Lacks(id wire.ID) bool { return !h.Satisfied(id) }

// Shown reports whether id is delivered, and not withheld.
func (h *Holdings) Shown(id wire.ID) bool { return h.store.Has(id) && !h.Withholds(id) }

// Settled reports whether id is or has been in the log on disk, and is not withheld.
func (h *Holdings) Settled(id wire.ID) bool {
	return (h.store.Durable(id) || h.Trimmed(id)) && !h.Withholds(id)
}

// Trimmed reports whether the member remembers having trimmed id.
func (h *Holdings) Trimmed(id wire.ID) bool { return h.store.Lookup(id) == store.Forgotten }

// Forgot reports whether a message of this member's is certainly in neither the outbox nor the log.
func (h *Holdings) Forgot(id wire.ID) bool {
	own, _ := h.outbox.Find(id)
	return own == nil && h.store.Lookup(id) == store.Absent && !h.store.GivenUp(id)
}

// InOutbox returns the saved message with an ID if it is unconfirmed or the log lacks it, or else nil.
func (h *Holdings) InOutbox(id wire.ID) *wire.Message {
	if b, saved := h.outbox.Find(id); saved {
		return &b.Messages[0]
	}
	return nil
}

// Saved returns the saved messages of the outbox, lowest first.
func (h *Holdings) Saved() (saved []*wire.Bundle) {
	for _, m := range h.outbox.List(outbox.AlsoConfirmed, wire.ID{}, math.MaxInt) {
		b, _ := h.outbox.Find(m.ID)
		saved = append(saved, b)
	}
	return saved
}

// Find returns a bundle, or a message of one, that is parked, saved or logged, or nil.
func (h *Holdings) Find(id wire.ID) *wire.Bundle {
	if b := h.graph.Parked(id); b != nil {
		return b
	}
	if b, saved := h.outbox.Find(id); saved {
		return b
	}
	if b := h.store.Get(id); b != nil {
		return b
	}
	if message := h.graph.Enclosed(id); message != nil {
		return message.Alone()
	}
	return nil
}

// LastMessages returns the messages of a packed bundle in the log that no other in it follows.
func (h *Holdings) LastMessages(id wire.ID) (last []wire.ID) {
	b := h.store.Get(id)
	if b == nil || b.Solo() {
		return nil
	}
	cited := map[wire.ID]bool{}
	for _, message := range slices.Backward(b.Messages) {
		if !cited[message.ID] {
			last = append(last, message.ID)
		}
		for _, dep := range message.Deps {
			cited[dep] = true
		}
	}
	return last
}

// HeadsUnder returns the heads of the log on disk that are under a height, and all those of what is parked or set aside, ascending.
func (h *Holdings) HeadsUnder(height uint64) []wire.ID {
	heads := slices.DeleteFunc(slices.Clone(h.store.DurableHeads()), func(id wire.ID) bool { return id.Height >= height })
	return slices.SortedFunc(slices.Values(slices.Concat(heads, h.graph.HeadsUnder(math.MaxUint64), h.store.RemnantHeads())), wire.ID.Compare)
}

// LastParked returns what a recovering author must get beside the heads of the log, ascending: the last parked message of each of
// its chains, and what leavers have yet to hand on. It reads all that is parked.
func (h *Holdings) LastParked(author wire.Key) []wire.ID {
	last := map[wire.Chain]wire.ID{}
	for _, m := range h.graph.Blocked(math.MaxUint64, math.MaxInt) {
		if m.Author == author {
			last[m.Chain()] = m.ID
		}
	}
	return recovery.Highest(math.MaxInt, slices.Collect(maps.Values(last)), h.StillOffered())
}
