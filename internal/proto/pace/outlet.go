package pace

import (
	"net/netip"
	"sync"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// lingering is the list of an outlet's frames that wait for a packet to share. It follows the classes' lists.
const lingering = History + 1

// smallFrame is the most bytes of a frame that takes a small buffer.
const smallFrame = 128

// frame is a frame that waits.
type frame struct {
	next *frame
	data []byte
	// Frames that were queued together share a packet only if they are of the same turn. Apart begins the next.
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

// frames is a list, oldest first.
type frames struct {
	head, tail *frame
	bytes      int
}

// insert puts f after before, or first if that is nil.
func (l *frames) insert(before, f *frame) {
	if before == nil {
		f.next, l.head = l.head, f
	} else {
		f.next, before.next = before.next, f
	}
	if l.bytes += len(f.data); f.next == nil {
		l.tail = f
	}
}

// remove takes out f, which follows before.
func (l *frames) remove(before, f *frame) {
	if before == nil {
		l.head = f.next
	} else {
		before.next = f.next
	}
	if l.bytes -= len(f.data); f.next == nil {
		l.tail = before
	}
}

// outlet holds one channel's frames for one receiver. It exists only while there are any.
type outlet struct {
	queue *Queue
	peer  *mesh.Peer // or nil, for letters to addr
	addr  netip.AddrPort
	lists [lingering + 1]frames

	// For each class, ringed says whether the outlet stands in its ring, and behind who stands next.
	ringed [lingering]bool
	behind [lingering]*outlet
	// heldUntil, unless zero, is when the path to the receiver takes more than Control frames again.
	heldUntil mono.Time
	// due is when a lingering frame or the hold next ends. While there is one, timer is its place in the heap, plus one.
	due   mono.Time
	timer int

	// lastBorn and lastTurn are those of the latest frame.
	lastBorn mono.Time
	lastTurn uint16
}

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

// withKey returns the frame of a key, its list and the frame before it.
func (o *outlet) withKey(key uint64) (list Class, before, f *frame) {
	for list := range o.lists {
		for before, f = nil, o.lists[list].head; f != nil; before, f = f, f.next {
			if f.key == key {
				return Class(list), before, f
			}
		}
	}
	return 0, nil, nil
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

func (r *ring) pop(class Class) *outlet {
	o := r.head
	if r.head, o.ringed[class] = o.behind[class], false; r.head == nil {
		r.tail = nil
	}
	return o
}

// timers is a heap of outlets, by due.
type timers []*outlet

func (t *timers) Len() int           { return len(*t) }
func (t *timers) Less(i, j int) bool { return (*t)[i].due < (*t)[j].due }

func (t *timers) Swap(i, j int) {
	h := *t
	h[i], h[j] = h[j], h[i]
	h[i].timer, h[j].timer = i+1, j+1
}

func (t *timers) Push(x any) {
	o := x.(*outlet)
	*t = append(*t, o)
	o.timer = len(*t)
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	o := (*t)[last]
	(*t)[last], *t, o.timer = nil, (*t)[:last], 0
	return o
}
