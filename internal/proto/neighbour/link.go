package neighbour

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/pace"
)

// laterBy is how long a frame that is in no hurry waits: just over the usual time between two stripes.
const laterBy = 110 * time.Millisecond

// Link is one neighbour in one channel.
type Link struct {
	*mesh.Peer
	// Known is true once a summary has come. Top and Floor are from the latest.
	Known      bool
	KnownAt    mono.Time
	Top, Floor uint64
	// Order is the latest that the neighbour has sent.
	Order frame.Order

	set *Set
}

// Spent reports whether the neighbour has no upload to spare.
func (l *Link) Spent() bool { return l.Order.Flags&frame.OrderSpent != 0 }

// Uplink returns the bytes a second that the neighbour says its uplink has carried, or 0.
func (l *Link) Uplink() float64 { return l.Order.Standing.Uplink }

// Put queues a frame for l.
func (l *Link) Put(frame []byte) { l.put(pace.Terms{}, frame) }

func (l *Link) put(terms pace.Terms, frame []byte) {
	s := l.set
	terms.Life, terms.Apart, s.apart = cmp.Or(terms.Life, time.Second), s.apart, false
	s.Out.Send(s.Now, l.Peer, terms, frame)
}

// Fed reports whether a stripe of each bundle goes to l.
func (l *Link) Fed() bool { return l.set.Lazy && l.Order.Stripes != 0 }

// Rides counts the ways, of two, in which packets flow between l and this member anyway.
func (l *Link) Rides() (ways int) {
	if l.Fed() {
		ways++
	}
	if l.set.Lazy && l.set.Now.Sub(l.Heard) < laterBy {
		ways++
	}
	return ways
}

// PutLater is Put for a small frame that is in no hurry. If l is fed, the frame waits for the next stripe.
func (l *Link) PutLater(frame []byte) {
	if l.Fed() {
		l.put(pace.Terms{Linger: laterBy}, frame)
	} else {
		l.Put(frame)
	}
}

// Hurry sends the frames that wait for l.
func (l *Link) Hurry() {}

// PutPiece is Put for an encoded frame that holds p.
func (l *Link) PutPiece(encoded []byte, p frame.Piece) {
	class := pace.Relay
	if l.set.serving {
		class = pace.History
	} else if frame.Kind(encoded[0]) == frame.KindPiece {
		class = pace.Answer
	}
	l.put(pace.Terms{Class: class, Cargo: Cargo{ID: p.ID, Bytes: len(p.Data)}}, encoded)
}

// Mask is a set of links, by slot.
type Mask uint64

// Mask returns the set that holds only l.
func (l *Link) Mask() Mask { return 1 << l.Slot }

// Has reports whether l is in m.
func (m Mask) Has(l *Link) bool { return m&l.Mask() != 0 }

// Table holds a value for each link. The zero value is ready.
type Table[T any] []T

// At returns the value for link. The pointer is valid until At is called for a new link.
func (t *Table[T]) At(link *Link) *T {
	if link.Slot >= len(*t) {
		*t = append(*t, make([]T, link.Slot+1-len(*t))...)
	}
	return &(*t)[link.Slot]
}

// Reset zeroes the value for link.
func (t *Table[T]) Reset(link *Link) {
	if link.Slot < len(*t) {
		clear((*t)[link.Slot : link.Slot+1])
	}
}
