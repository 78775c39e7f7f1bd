package acl

import (
	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/acl/policy"
)

var strangerLimit = flow.Limit{Rate: 5, Burst: 50}

// Accepts reports whether a bundle may be parked or delivered. From is nil if it has come by no link.
func (g *Guard) Accepts(b *wire.Bundle, from *mesh.Peer) bool {
	if g == nil {
		return !b.HasErased
	}
	return g.exchange.Accepts(g.now(), b, from)
}

// Unfounded implements aclsync.Member.
func (g *Guard) Unfounded(seat policy.Seat) {
	g.config.Graph.Refuse(seat.Author)
	g.member.ReviewGaps()
}

// Unpassed implements causal.Gate.
func (g *Guard) Unpassed(b *wire.Bundle) (wire.Key, bool) {
	for i := range b.Messages {
		if seat := policy.HeaderOf(&b.Messages[i]).Seat; !g.aclLog.HasStoredPass(seat) {
			g.exchange.NeedPass(g.now(), seat, nil)
			return seat.Author, true
		}
	}
	return wire.Key{}, false
}

// Void implements causal.Gate.
func (g *Guard) Void(b *wire.Bundle) bool {
	for i := range b.Messages {
		if h := policy.HeaderOf(&b.Messages[i]); !g.aclLog.Bars(h.Author) || g.aclLog.Stands(h) {
			return false
		}
	}
	return true
}

// Redacted implements causal.Gate.
func (g *Guard) Redacted(b *wire.Bundle) *wire.Bundle {
	return b.Erase(g.config.Channel, func(m *wire.Message) bool {
		h := policy.HeaderOf(m)
		g.noteStraggler(h)
		return g.aclLog.Redacted(h)
	})
}

// Erased returns b as it may be served. A redaction rewrites only files, so a parked bundle still has its texts.
func (g *Guard) Erased(b *wire.Bundle) *wire.Bundle {
	if g == nil || b == nil {
		return b
	}
	return b.Erase(g.config.Channel, func(m *wire.Message) bool { return g.aclLog.Redacted(policy.HeaderOf(m)) })
}

// ForHandOvers returns a codec that refuses the messages of a key with no role.
func (g *Guard) ForHandOvers(codec wire.Codec) wire.Codec {
	if g == nil {
		return codec
	}
	return linkGuard{codec, g}
}

type linkGuard struct {
	wire.Codec
	guard *Guard
}

func (d linkGuard) Parse(channel wire.ChannelID, raw []byte) (*wire.Bundle, error) {
	b, err := d.Codec.Parse(channel, raw)
	if err != nil || !b.Solo() {
		return b, err
	}
	g, h := d.guard, policy.HeaderOf(&b.Messages[0])
	if g.aclLog.Admits(h.Author) && g.aclLog.HasStoredPass(h.Seat) && (!b.HasErased || g.aclLog.Redacted(h)) {
		return b, nil
	}
	if !g.aclLog.HasPass(h.Seat) && g.strangers.Take(g.now(), strangerLimit, 1) {
		g.exchange.NeedPass(g.now(), h.Seat, nil)
	}
	return nil, policy.ErrForbidden
}
