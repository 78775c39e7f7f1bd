// Package piece cuts a bundle into pieces that fit a packet, and rebuilds it from any sufficient few.
//
// The first K pieces are the bundle's own bytes, the last padded with zeros. The rest are Reed-Solomon
// parity over GF(256), so any K distinct pieces rebuild the bundle.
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
	// Needed is how many stripes rebuild a striped bundle. More would mean more packets and headers;
	// fewer would need a greater share of parity for the same odds.
	Needed = 8
	// Stripes is how many stripes a striped bundle has: one for each colour of member.
	Stripes = 16
	// MaxStriped is the largest bundle that can be striped, in bytes.
	MaxStriped = Needed * MaxLen

	parity    = Stripes - Needed
	maxPieces = (wire.MaxBundle+MaxLen-1)/MaxLen + parity
)

// Set is a set of stripes.
type Set uint64

// Has reports whether index is in s.
func (s Set) Has(index int) bool { return s>>index&1 != 0 }

// With returns s with index added.
func (s Set) With(index int) Set { return s | 1<<index }

// Len returns the number of indexes in s.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// Held is a set of the pieces of a bundle of any size.
type Held [2]uint64

// Has reports whether index is in h.
func (h Held) Has(index int) bool { return h[index/64]>>(index%64)&1 != 0 }

// With returns h with index added.
func (h Held) With(index int) Held {
	h[index/64] |= 1 << (index % 64)
	return h
}

// Len returns the number of indexes in h.
func (h Held) Len() int { return bits.OnesCount64(h[0]) + bits.OnesCount64(h[1]) }

// Shape says how a bundle is cut.
type Shape struct {
	// Size is the bundle's length in bytes.
	Size int
	// Striped means Needed pieces, and not the fewest that fit.
	Striped bool
}

// Valid reports whether a bundle can be cut this way.
func (s Shape) Valid() bool {
	return s.Size > 0 && s.Size <= wire.MaxBundle && (!s.Striped || s.Size <= MaxStriped)
}

// K returns how many pieces rebuild the bundle.
func (s Shape) K() int {
	if s.Striped {
		return Needed
	}
	return (s.Size + MaxLen - 1) / MaxLen
}

// N returns how many pieces there are.
func (s Shape) N() int { return total(s.K()) }

// Len returns the length of each piece.
func (s Shape) Len() int { return (s.Size + s.K() - 1) / s.K() }

func total(k int) int { return k + parity }

// coders holds the code for each K. Each is built at its first use and never changes.
var coders = func() (all [maxPieces]func() reedsolomon.Encoder) {
	for k := range all {
		all[k] = sync.OnceValue(func() reedsolomon.Encoder {
			coder, err := reedsolomon.New(k, total(k)-k, reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
			must(err)
			return coder
		})
	}
	return all
}()

// must stops on an error that only a wrong count or length of shards causes, which Shape rules out.
func must(err error) {
	if err != nil {
		panic("piece: " + err.Error())
	}
}

// stride rounds a piece's length up to the block size of the coder's vector instructions.
func stride(length int) int { return (length + 63) &^ 63 }
