// Package piece cuts a bundle into pieces that fit a packet, and rebuilds it from any sufficient few.
//
// The first K pieces are the bundle's own bytes, the last padded with zeros. The rest are Reed-Solomon
// parity over GF(256), so any K distinct pieces rebuild the bundle. The pieces of a striped bundle are dealt
// out in turn to Stripes stripes, and only as many are sent as the loss calls for.
package piece

import (
	"math/bits"
	"sync"

	"github.com/klauspost/reedsolomon"

	"kestrel.example/skein/internal/format/wire"
)

const (
	// MaxLen is the largest piece in bytes. It leaves room in a packet for a signature and all headers.
	MaxLen = 928
	// A striped bundle has a piece for each shortLen bytes, up to Needed pieces, and beyond that as few as fit. More would
	// mean more packets and headers; fewer would need a greater share of parity for the same odds.
	shortLen, Needed = 650, 6
	// Stripes is how many stripes a striped bundle has: one for each colour of member.
	Stripes = 16

	// parity is how many further pieces a bundle has that is not striped.
	parity = 8
)

// Set is a set of stripes.
type Set uint16

// All holds every stripe.
const All Set = 1<<Stripes - 1

// Has reports whether index is in s.
func (s Set) Has(index int) bool { return s>>index&1 != 0 }

// With returns s with index added.
func (s Set) With(index int) Set { return s | 1<<index }

// Len returns the number of indexes in s.
func (s Set) Len() int { return bits.OnesCount16(uint16(s)) }

// Held is a set of the pieces of a bundle of any size.
type Held [3]uint64

// Has reports whether index is in h.
func (h Held) Has(index int) bool { return h[index/64]>>(index%64)&1 != 0 }

// With returns h with index added.
func (h Held) With(index int) Held {
	h[index/64] |= 1 << (index % 64)
	return h
}

// Len returns the number of indexes in h.
func (h Held) Len() int {
	return bits.OnesCount64(h[0]) + bits.OnesCount64(h[1]) + bits.OnesCount64(h[2])
}

// Shape says how a bundle is cut.
type Shape struct {
	// Size is the bundle's length in bytes.
	Size int
	// Striped means that a short bundle is cut into more pieces than the fewest that fit.
	Striped bool
}

// Valid reports whether a bundle can be cut this way.
func (s Shape) Valid() bool { return s.Size > 0 && s.Size <= wire.MaxBundle }

// K returns how many pieces rebuild the bundle.
func (s Shape) K() int {
	if s.Striped {
		return max(min(1+s.Size/shortLen, Needed), (s.Size+MaxLen-1)/MaxLen)
	}
	return (s.Size + MaxLen - 1) / MaxLen
}

// N returns how many pieces there are.
func (s Shape) N() int {
	if s.Striped {
		return max(Stripes, 2*s.K())
	}
	return s.K() + parity
}

// Len returns the length of each piece.
func (s Shape) Len() int { return (s.Size + s.K() - 1) / s.K() }

// StripeOf returns the stripe that a piece belongs to. The bundle's hash picks the stripe of the first piece, so all
// stripes carry the same load however few pieces are sent.
func StripeOf(id wire.ID, index int) int { return (int(id.Hash[0]) + index) % Stripes }

// First returns the stripes that hold a bundle's first count pieces.
func First(id wire.ID, count int) Set {
	return Set(bits.RotateLeft16(uint16(1<<min(count, Stripes)-1), StripeOf(id, 0)))
}

// coders holds the code for each K and N. Each is built at its first use and never changes.
var coders sync.Map

func (s Shape) coder() reedsolomon.Encoder {
	key := [2]uint8{uint8(s.K()), uint8(s.N())}
	if coder, ok := coders.Load(key); ok {
		return coder.(reedsolomon.Encoder)
	}
	coder, err := reedsolomon.New(s.K(), s.N()-s.K(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	must(err)
	coders.Store([2]uint8{uint8(s.K()), uint8(s.N())}, coder)
	return coder
}

// must stops on an error that only a wrong count or length of shards causes, which Shape rules out.
func must(err error) {
	if err != nil {
		panic("piece: " + err.Error())
	}
}

// stride rounds a piece's length up to the block size of the coder's vector instructions.
func stride(length int) int { return (length + 63) &^ 63 }
