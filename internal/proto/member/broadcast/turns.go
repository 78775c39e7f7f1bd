package broadcast

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// In a flood's last hops the two ends of a tie mostly get a message at the same time, and their pushes cross. So one
// end waits a round trip, and sends nothing if the other's push comes. A member that lacks the message still gets a
// copy over every tie.

// takesTurns reports whether a lone message has come that far. Only a channel that keeps links for stripes has the
// head start that makes up for the wait, and a lean one has too few ties to spare half.
func (s *Spreader) takesTurns(now mono.Time, hop frame.Hop) bool {
	members := s.setting.Members
	if !s.role.ready || !s.role.lively || members < largeChannel || s.lean(now) {
		return false
	}
	return math.Pow(headFanOut, float64(hop)) >= float64(members)
}

// yields reports whether this end of a link lets the other push a bundle first. Exactly one end does, drawn by the ID.
func (s *Spreader) yields(peer *mesh.Peer, id wire.ID) bool {
	own := s.node.Key[ed25519.SeedSize:]
	return binary.BigEndian.Uint64(own)^id.Prefix() < binary.BigEndian.Uint64(peer.Key[:])^id.Prefix()
}

// pushLater pushes a bundle of one piece after a round trip, unless the neighbour's own push comes first.
func (s *Spreader) pushLater(now mono.Time, to *mesh.Peer, b *wire.Bundle, hop frame.Hop) {
	p := frame.Cut(&s.node.cutter, b, false, 0)
	linger := to.RTT()
	terms := pace.Terms{Class: pace.Relay, Life: linger + fresh, Linger: linger, Key: pushKey(b.ID), Cargo: pace.Cargo{ID: b.ID, Bytes: len(p.Data)}}
	s.out.Send(now, to, terms, s.encodePush(b, frame.Push{Hop: hop, Piece: p}))
	s.Counters.Bytes += uint64(len(p.Data))
}

// Pushed notes that a neighbour has pushed a bundle, and so needs no copy of it.
func (s *Spreader) Pushed(from *mesh.Peer, id wire.ID) { s.out.Withdraw(from, pushKey(id)) }

func pushKey(id wire.ID) uint64 { return pace.Key(frame.KindPush, id.Prefix()>>8) }
