// Package census estimates how many members a channel has, with no list of them.
//
// It is a HyperLogLog sketch. Members merge their neighbours' sketches, and so all come to hold the same.
// The estimate is within about 20%. It guides how eagerly bundles are spread, whether a silent channel keeps
// a crew, and the timers that keep members from all acting at once. Nothing about order rests on it.
package census

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"

	"kestrel.example/skein/internal/format/wire"
)

const (
	registers = 32
	maxRank   = 15 // four bits each: enough for a million members
)

// Sketch holds two registers a byte.
type Sketch [registers / 2]byte

// Of returns the sketch of one member.
func Of(channel wire.ChannelID, member wire.Key) Sketch {
	sum := sha256.Sum256(append(channel[:], member[:]...))
	register := sum[0] % registers
	rank := min(bits.LeadingZeros32(binary.BigEndian.Uint32(sum[1:]))+1, maxRank)
	var s Sketch
	s[register/2] = byte(rank) << (register % 2 * 4)
	return s
}

// Merge returns the sketch of the members of both.
func (s Sketch) Merge(other Sketch) Sketch {
	for i, b := range other {
		s[i] = max(s[i]&0xf0, b&0xf0) | max(s[i]&0x0f, b&0x0f)
	}
	return s
}

// Members returns the estimate.
func (s Sketch) Members() int {
	const bias = 0.697 // HyperLogLog's constant for 32 registers
	sum, empty := 0.0, 0.0
	for _, b := range s {
		for _, rank := range [...]byte{b >> 4, b & 0x0f} {
			if sum += 1 / float64(int(1)<<rank); rank == 0 {
				empty++
			}
		}
	}
	estimate := bias * registers * registers / sum
	if estimate < 2.5*registers && empty > 0 {
		estimate = registers * math.Log(registers/empty)
	}
	return int(math.Round(estimate))
}

func (s Sketch) highest() (rank int) {
	for _, b := range s {
		rank = max(rank, int(b>>4), int(b&0x0f))
	}
	return rank
}
