package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

// BundleMeter is told of the bundle bytes that reach a node, and of what becomes of them. The lab uses it to measure waste.
// Its methods must not call the node.
type BundleMeter interface {
	// Piece reports a piece from a neighbour. Held is true if the node already has the whole bundle.
	Piece(now mono.Time, channel wire.ChannelID, p frame.Piece, held bool)
	// Fetched reports the bytes of whole bundles that have come in a session, whether or not the node lacks them.
	Fetched(channel wire.ChannelID, bytes int)
	// Verified reports one of those bundles that the node lacks. Restored is true if it came from the node's own disk instead.
	Verified(now mono.Time, b *wire.Bundle, restored bool)
	// Delivering reports a bundle that is about to enter the log, and how many of its messages the node did not have yet.
	Delivering(now mono.Time, channel wire.ChannelID, b *wire.Bundle, newMessages int)
	// Discarded reports bytes that a session dropped before any channel saw them.
	Discarded(bytes int)
}

func (c *Channel) meterPiece(p frame.Piece) {
	if meter := c.node.config.BundleMeter; meter != nil {
		meter.Piece(c.now(), c.id, p, c.holds(p.ID))
	}
}

// meterFetched skips bundles with no sender, which are those that were parked on disk while the node slept.
func (c *Channel) meterFetched(from wire.Key, raws [][]byte) {
	if meter := c.node.config.BundleMeter; meter != nil && from != (wire.Key{}) {
		bytes := 0
		for _, raw := range raws {
			bytes += len(raw)
		}
		meter.Fetched(c.id, bytes)
	}
}

func (c *Channel) meterVerified(from wire.Key, bundles []*wire.Bundle) {
	if meter := c.node.config.BundleMeter; meter != nil {
		for _, b := range bundles {
			meter.Verified(c.now(), b, from == wire.Key{})
		}
	}
}

func (c *Channel) meterDelivering(b *wire.Bundle) {
	meter := c.node.config.BundleMeter
	if meter == nil {
		return
	}
	newMessages := 0
	for i := range b.Messages {
		if m := &b.Messages[i]; !c.store.Has(m.ID) && c.InOutbox(m.ID) == nil {
			newMessages++
		}
	}
	meter.Delivering(c.now(), c.id, b, newMessages)
}
