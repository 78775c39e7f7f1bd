package sim

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// What a keeper's work costs in CPU time. docs/lab.md says where each price comes from.
const (
	keeperCores = 4

	keeperPacket           = 4300 * time.Nanosecond
	keeperHandshake        = 330 * time.Microsecond
	keeperResumedHandshake = 13 * time.Microsecond
	keeperCall             = 9 * time.Microsecond
	keeperSignature        = 32 * time.Microsecond
	keeperMessage          = 120 * time.Microsecond
	keeperCommit           = 650 * time.Microsecond
)

// keeperCPU charges a keeper for its work. A keeper has two limits: its engine does one thing at a time, and all its work
// together must fit its cores. The host's clock is the engine's, and is held back whenever the cores have fallen behind it.
type keeperCPU struct {
	host *host
	// coresFreeAt is when the cores will have done all that they were given, if they share it evenly.
	coresFreeAt mono.Time
}

// onAnyCore charges work that runs beside the engine, and that could begin at a time.
func (c *keeperCPU) onAnyCore(from mono.Time, work time.Duration) {
	c.coresFreeAt = max(c.coresFreeAt, from).Add(work / keeperCores)
	c.host.clock = max(c.host.clock, c.coresFreeAt)
}

// onEngine charges work that holds the engine's lock.
func (c *keeperCPU) onEngine(work time.Duration) {
	c.host.clock = c.host.clock.Add(work)
	c.onAnyCore(c.host.stepAt, work)
}

// received charges for a packet that arrived at a time. A front can read a session's packet while the engine is busy.
func (c *keeperCPU) received(at mono.Time, packet []byte) {
	switch {
	case !session.ForServer(packet):
		c.onEngine(keeperPacket)
	case session.IsResumingHello(packet):
		c.onAnyCore(at, keeperPacket+keeperResumedHandshake)
	case session.IsHello(packet):
		c.onAnyCore(at, keeperPacket+keeperHandshake)
	default:
		c.onAnyCore(at, keeperPacket)
	}
}

func (c *keeperCPU) sent(packet []byte) {
	if session.Owns(packet) && !session.ForServer(packet) {
		c.onAnyCore(c.host.stepAt, keeperPacket)
	} else {
		c.onEngine(keeperPacket)
	}
}

func (c *keeperCPU) called(byBoard bool) {
	if byBoard {
		c.onAnyCore(c.host.stepAt, keeperCall)
	} else {
		c.onEngine(keeperCall)
	}
}

// Delivering implements engine.BundleMeter, and charges for the messages that the keeper stores. The other methods cost nothing.
func (c *keeperCPU) Delivering(_ mono.Time, _ wire.ChannelID, _ *wire.Bundle, newMessages int) {
	c.onEngine(time.Duration(newMessages) * keeperMessage)
}

func (*keeperCPU) Piece(mono.Time, wire.ChannelID, frame.Piece, bool) {}
func (*keeperCPU) Fetched(wire.ChannelID, int)                        {}
func (*keeperCPU) Verified(mono.Time, *wire.Bundle, bool)             {}
func (*keeperCPU) Discarded(int)                                      {}
