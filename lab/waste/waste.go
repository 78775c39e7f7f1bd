// Package waste measures how many of the bundle bytes that reach a phone are of use to it.
//
// It counts the bytes that arrive, and separately those that end up as new messages in the log. The difference is waste, wherever
// in the protocol it arose: a second copy, a cancelled answer, or a parked bundle that was dropped for want of room.
package waste

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
)

// A delivered bundle is remembered for between memory and twice that, so that its last pieces are known to be parity.
const memory = 2 * time.Second

// Recorder takes the counts.
type Recorder interface {
	// Counting reports whether bytes that arrive now belong to the measured period.
	Counting() bool
	// BundleBytes adds to a channel's sums. A byte may be reported as used after the period in which it arrived.
	BundleBytes(channel wire.ChannelID, arrived, used int)
	// DiscardedBytes adds bytes that arrived, were not used, and belong to no known channel.
	DiscardedBytes(bytes int)
}

// Meter follows one node. It implements engine.BundleMeter.
type Meter struct {
	recorder Recorder
	// The maps are keyed by the prefix of a bundle's ID.
	pending, delivered, older map[uint64]*bundle
	forgetAt                  mono.Time
}

// bundle is what has arrived of one bundle.
type bundle struct {
	// plain and striped hold the pieces, in each of the two ways of cutting a bundle.
	plain, striped piece.Held
	// counted is how many of its bytes were counted as arrived, and will count as used if it is delivered.
	counted int
}

// NewMeter returns a meter that has seen nothing.
func NewMeter(r Recorder) *Meter {
	return &Meter{recorder: r, pending: map[uint64]*bundle{}, delivered: map[uint64]*bundle{}}
}

// find returns the record of a bundle, and makes one if there is none.
func (m *Meter) find(now mono.Time, id wire.ID, held bool) *bundle {
	if now >= m.forgetAt {
		m.older, m.delivered, m.forgetAt = m.delivered, map[uint64]*bundle{}, now.Add(memory)
	}
	key := id.Prefix()
	for _, records := range [...]map[uint64]*bundle{m.pending, m.delivered, m.older} {
		if b := records[key]; b != nil {
			return b
		}
	}
	b := new(bundle)
	if held {
		m.delivered[key] = b
	} else {
		m.pending[key] = b
	}
	return b
}

// Piece counts a piece unless it is parity. Any K pieces rebuild a bundle, so the first K different ones to arrive are the bundle's
// bytes, and further different ones are the parity, whatever their indexes. A second copy of a piece with data is waste.
func (m *Meter) Piece(now mono.Time, channel wire.ChannelID, p frame.Piece, held bool) {
	b, needed := m.find(now, p.ID, held), p.Shape.K()
	pieces := &b.plain
	if p.Shape.Striped {
		pieces = &b.striped
	}
	repeated, surplus := pieces.Has(p.Index), pieces.Len() >= needed
	*pieces = pieces.With(p.Index)
	parity := surplus && !repeated || p.Index >= needed && (repeated || held)
	if parity || !m.recorder.Counting() {
		return
	}
	bytes := p.Shape.Size / needed
	m.recorder.BundleBytes(channel, bytes, 0)
	if !repeated && !held {
		b.counted += bytes
	}
}

// Fetched counts whole bundles.
func (m *Meter) Fetched(channel wire.ChannelID, bytes int) {
	if m.recorder.Counting() {
		m.recorder.BundleBytes(channel, bytes, 0)
	}
}

// Verified makes this copy the one that will be used, in place of any pieces or an earlier copy that was dropped.
func (m *Meter) Verified(now mono.Time, whole *wire.Bundle, restored bool) {
	b := m.find(now, whole.ID, false)
	switch {
	case restored && b.counted > 0:
	case m.recorder.Counting():
		b.counted = len(whole.Raw)
	default:
		b.counted = 0
	}
}

// Delivering counts a bundle's bytes as used, in proportion to its new messages.
func (m *Meter) Delivering(_ mono.Time, channel wire.ChannelID, whole *wire.Bundle, newMessages int) {
	key := whole.ID.Prefix()
	b := m.pending[key]
	if b == nil { // the node has made the bundle itself
		return
	}
	delete(m.pending, key)
	m.delivered[key] = b
	used := min(b.counted, len(whole.Raw))
	if len(whole.Messages) > 0 {
		used = used * newMessages / len(whole.Messages)
	}
	if used > 0 {
		m.recorder.BundleBytes(channel, 0, used)
	}
}

// Discarded counts bytes that a session dropped.
func (m *Meter) Discarded(bytes int) {
	if m.recorder.Counting() {
		m.recorder.DiscardedBytes(bytes)
	}
}
