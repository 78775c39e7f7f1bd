package carrier

import (
	"time"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/spread"
)

// A channel may be offered more than its members can carry. Then a message that is late has not been lost
// or left out, and every remedy for that only adds load. A member can tell by the stream: its bundles are
// full, or they wait long to be delivered.

const (
	// fullBundle is the size in bytes from which a bundle counts as full.
	fullBundle = piece.MaxStriped * 3 / 4
	// The stream is saturated from fillCount full bundles within fillMemory.
	fillCount, fillMemory = 3, 2 * time.Second
	// A member that has had a carried bundle parked for longParked and three round trips trails, and still does for trailMemory after.
	longParked, trailMemory = 250 * time.Millisecond, 2 * time.Second
	// jamPatience is how much longer a crew may be silent in a jam before it has failed.
	jamPatience = 5 * time.Second
	// congestedPatience is how long a message is kept for a congested crew. A carrier can feign congestion.
	congestedPatience = 30 * time.Second
)

type congestion struct {
	filled flow.Meter
	// probe is a carried bundle that came at probedAt. The next that comes once it is delivered takes its place.
	probe       wire.ID
	probedAt    mono.Time
	trailsUntil mono.Time
}

// gauge takes a carried bundle that is spreading.
func (c *Carrier) gauge(b *wire.Bundle) {
	now, g := c.links.Now, &c.congestion
	if len(b.Messages) > 1 && len(b.Raw) >= fullBundle {
		g.filled.Add(now, fillMemory, 1)
	}
	switch age := now.Sub(g.probedAt); {
	case age < longParked+3*c.distance():
	case c.probeWaits():
		g.trailsUntil = now.Add(trailMemory)
	default:
		g.probe, g.probedAt = b.ID, now
	}
}

func (c *Carrier) probeWaits() bool {
	g := &c.congestion
	age := c.links.Now.Sub(g.probedAt)
	return g.probe != wire.ID{} && age >= longParked && age < congestedPatience && !c.host.Delivered(g.probe) &&
		age >= longParked+3*c.distance() && !c.host.AtDeadEnd()
}

func (c *Carrier) saturated() bool {
	return c.congestion.filled.Count(c.links.Now, fillMemory) >= fillCount
}

// Congested reports whether the stream is saturated, the network is jammed, or this member trails.
func (c *Carrier) Congested() bool {
	return c.saturated() || c.links.Jammed() || c.links.Now < c.congestion.trailsUntil || c.probeWaits()
}

// Pressed reports whether this member carries a large channel, and its own bundles are full. In a small
// channel it is everybody's neighbour, and may be a straggler's only source.
func (c *Carrier) Pressed() bool {
	return c.duty != nil && c.links.Members >= spread.SmallChannel && c.Carrying() && c.saturated()
}
