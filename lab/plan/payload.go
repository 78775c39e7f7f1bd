package plan

import (
	"encoding/binary"
	"math"
)

// A payload is an 8-byte header and filler. The header holds the message's Seq and that of the message
// it answers, scrambled with a key made of the seed, the channel and the payload's length. The filler
// follows from the header. So a payload does not compress, and any change to it shows.

// MinPayload is the size of the header in bytes. Smaller sizes are raised to it.
const MinPayload = 8

// Corrupt stands for a payload that no app wrote.
const Corrupt Seq = math.MaxUint32

const noParent Seq = math.MaxUint32

// The constants of the SplitMix64 generator, and the inverses of its multipliers modulo 2^64.
const (
	golden             = 0x9e3779b97f4a7c15
	factor1, unfactor1 = 0xbf58476d1ce4e5b9, 0x96de1b173f119089
	factor2, unfactor2 = 0x94d049bb133111eb, 0x319642b2d24d8ec3
)

// mix is a permutation in which every bit of the result depends on every bit of x.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * factor1
	x = (x ^ x>>27) * factor2
	return x ^ x>>31
}

func unmix(x uint64) uint64 {
	x = (x ^ x>>31 ^ x>>62) * unfactor2
	x = (x ^ x>>27 ^ x>>54) * unfactor1
	return x ^ x>>30 ^ x>>60
}

func payloadKey(seed int64, channel, size int) uint64 {
	return mix(uint64(seed)*golden ^ uint64(channel)<<32 ^ uint64(size))
}

func filler(header uint64, offset int) uint64 {
	x := (header + uint64(offset)*golden) * factor1
	return (x ^ x>>32) * factor2
}

func payload(seed int64, channel int, seq, parent Seq, size int) []byte {
	header := mix((uint64(parent)<<32 | uint64(seq)) ^ payloadKey(seed, channel, size))
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, size+7), header)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, filler(header, len(data)))
	}
	return data[:size:size]
}

// Identify checks every byte of a payload and returns its Seq, or Corrupt. A bare header that was
// changed gives some Seq, but almost surely not one that was sent.
func Identify(seed int64, channel int, data []byte) Seq {
	if len(data) < MinPayload {
		return Corrupt
	}
	header, offset := binary.LittleEndian.Uint64(data), MinPayload
	var wrong uint64
	for ; offset+8 <= len(data); offset += 8 {
		wrong |= binary.LittleEndian.Uint64(data[offset:]) ^ filler(header, offset)
	}
	if spare := 8 * (offset + 8 - len(data)); spare < 64 {
		wrong |= binary.LittleEndian.Uint64(data[len(data)-8:])>>spare ^ filler(header, offset)<<spare>>spare
	}
	if wrong != 0 {
		return Corrupt
	}
	return Seq(unmix(header) ^ payloadKey(seed, channel, len(data)))
}
