// Package pace schedules all that a node sends on its links, within its uplink's rate. Every frame enters it with a class
// and a deadline. Every node runs one scheduler.
package pace

import (
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// Class says what a frame is for. An earlier class goes first, but none starves.
type Class uint8

const (
	// Control is a small frame that steers others: a request, an ack, a summary.
	Control Class = iota
	// Publish is the first copy of what only this member has.
	Publish
	// Answer repairs a live gap.
	Answer
	// Relay is what a neighbour counts on getting unasked.
	Relay
	// Spare is a further copy, against loss.
	Spare
	// History is catch-up.
	History
)

// Cargo says how many bytes of one bundle, plain or coded, a frame or a packet holds.
type Cargo struct {
	ID    wire.ID
	Bytes int
}

// Terms say how a frame is to be sent.
type Terms struct {
	Class Class
	// Life is how long the frame is worth sending. After that it is dropped.
	Life time.Duration
	// Linger is how long it may wait for a packet that goes the same way.
	Linger time.Duration
	// Apart keeps it out of the packet of the frame before it, so that the two are not lost together.
	Apart bool
	// Heavy marks a stream so far above the peak rate that relaying it may take more than Allowance.
	Heavy bool
	// Bulk marks history of a catch-up that is known to be long, which may take more than Allowance at once.
	Bulk bool
	// Key, unless zero, makes it replace a frame of that key that still waits for the same receiver.
	Key   uint64
	Cargo Cargo
}

// Key returns a key for Terms. Frames replace each other if they are of one kind and agree in the low 56 bits of about.
func Key[Kind ~uint8](kind Kind, about uint64) uint64 { return uint64(kind)<<56 | about&(1<<56-1) }

// Sender takes one channel's frames. It copies them.
type Sender interface {
	// Send queues a frame for a neighbour.
	Send(now mono.Time, to *mesh.Peer, terms Terms, frame []byte)
	// Post queues a frame for a letter, to a member that need not be a neighbour.
	Post(now mono.Time, to netip.AddrPort, terms Terms, frame []byte)
	// Withdraw drops the frame of that key that still waits for a neighbour, if there is one.
	Withdraw(to *mesh.Peer, key uint64)
	// Wait returns about how long a frame of that class would wait if it were queued now.
	Wait(now mono.Time, class Class) time.Duration
	// Uplink returns what is known of the node's uplink.
	Uplink() Uplink
	// Probe finds out whether the uplink carries so many bytes a second, unless that is known. It sends a few
	// bursts of padding over this channel's links, and Uplink shows the result within a second or two.
	Probe(now mono.Time, rate float64)
}

// Uplink describes a node's uplink, in bytes a second on the wire.
type Uplink struct {
	// Rate is what the scheduler lets out at most, and Share is this channel's part of it.
	Rate, Share float64
	// Proven is what the uplink has been seen to carry, or 0.
	Proven float64
	// Used is what all of the node's channels have lately sent on their links.
	Used float64
	// Limited is true if a queue has shown that it carries little more than Proven.
	Limited bool
	// Metered is true if the member should relay as little as it can.
	Metered bool
	// Exempt is true while first copies wait for no other frame.
	Exempt bool
	// Lag is how late a node that is short of CPU reads its packets, or 0.
	Lag time.Duration
}
