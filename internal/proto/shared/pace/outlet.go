package pace

import (
	"net/netip"
	"slices"
	"sync"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/ranked"
	"kestrel.example/skein/internal/net/mesh"
)

// lingering is the list of an outlet's frames that wait for a packet to share. It follows the classes' lists.
const lingering = History + 1

// smallFrame is the most bytes of a frame that takes a small buffer.
const smallFrame = 128

// frame is a frame that waits.
type frame struct {
	data []byte
	// Frames that were queued at the same time, born, share a packet only if their turn is the same too. A frame
	// with Terms.Apart begins a new turn, so that one lost packet does not take both copies.
	born    mono.Time
	turn    uint16
	class   Class
	expires mono.Time
	due     mono.Time // when it stops lingering
	key     uint64
	cargo   Cargo
}

// Most frames wait only until the input that made them has been handled. Pools spare each node buffers of its own.
var (
	smallFrames = sync.Pool{New: func() any { return &frame{data: make([]byte, 0, smallFrame)} }}
	largeFrames = sync.Pool{New: func() any { return &frame{data: make([]byte, 0, max(mesh.MaxPayload, mesh.MaxLetter))} }}
	outlets     = sync.Pool{New: func() any { return new(outlet) }}
)

func framePool(bytes int) *sync.Pool {
	if bytes <= smallFrame {
		return &smallFrames
	}
	return &largeFrames
}

func (f *frame) free() { framePool(cap(f.data)).Put(f) }

// frames is a list, oldest first, and the sum of its bytes.
type frames struct {
	all   []*frame
	bytes int
}

// outlet holds one channel's frames for one receiver. It exists only while there are any.
type outlet struct {
	queue *Queue
	peer  *mesh.Peer // or nil, for letters to addr
	addr  netip.AddrPort
	lists [lingering + 1]frames

	// For each class, ringed says whether the outlet is in that class's ring, and behind is the next outlet there.
	ringed [lingering]bool
	behind [lingering]*outlet
	// heldUntil, unless zero, is when the path to the receiver takes more than Control frames again.
	heldUntil mono.Time
	// due is when a lingering frame or the hold next ends. Until then the outlet has a place among the timers.
	due mono.Time
	ranked.Place

	// run counts the packets of one answer that have left in a row, and ahead the turns that it has so taken early.
	run, ahead int
	// lastBorn and lastTurn are those of the latest frame.
	lastBorn mono.Time
	lastTurn uint16
}

// Before puts the outlet that is due first at the front of the timers.
func (o *outlet) Before(other *outlet) bool { return o.due < other.due }

// room returns the most bytes that one packet holds.
func (o *outlet) room() int {
	if o.peer == nil {
		return mesh.MaxLetter
	}
	return mesh.MaxPayload
}

// ready reports whether frames of a list compete for the uplink.
func (o *outlet) ready(list Class) bool {
	return list == Control || list < lingering && o.heldUntil == 0
}

// withKey returns the list that has the frame of a key, and the frame's index there, or -1.
func (o *outlet) withKey(key uint64) (list Class, at int) {
	for list := range o.lists {
		if at := slices.IndexFunc(o.lists[list].all, func(f *frame) bool { return f.key == key }); at >= 0 {
			return Class(list), at
		}
	}
	return 0, -1
}

// ring is the outlets that take turns in one class.
type ring struct{ head, tail *outlet }

func (r *ring) push(o *outlet, class Class) {
	if o.ringed[class], o.behind[class] = true, nil; r.head == nil {
		r.head = o
	} else {
		r.tail.behind[class] = o
	}
	r.tail = o
}

func (r *ring) pushFront(o *outlet, class Class) {
	if o.ringed[class], o.behind[class] = true, r.head; r.head == nil {
		r.tail = o
	}
	r.head = o
}

func (r *ring) pop(class Class) *outlet {
	o := r.head
	if r.head, o.ringed[class] = o.behind[class], false; r.head == nil {
		r.tail = nil
	}
	return o
}
