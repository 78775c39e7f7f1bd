package session

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
	"slices"
)

// The loss of a burst's last segment would cost a timeout, and that of any other a round trip. So a burst ends with
// the XOR of its last few segments, which stands in for any one of them.

const (
	// groupSize is how many segments one parity covers at most, and groupSpan how far apart their numbers may be.
	groupSize, groupSpan = 8, 64
	// remembered is how many segments and parities a receiver keeps while it cannot yet use them.
	remembered = 4 * groupSize
)

// sum is the XOR of some segments, each with its length before it. Bit i of mask stands for the segment first+i.
type sum struct {
	first, mask uint64
	bytes       []byte
}

func (s *sum) covers(number uint64) bool { return s.mask>>(number-s.first)&1 != 0 }

// toggle adds a segment, or takes it out.
func (s *sum) toggle(number uint64, chunks []byte) {
	s.mask, s.bytes = s.mask^1<<(number-s.first), append(s.bytes, make([]byte, max(0, 2+len(chunks)-len(s.bytes)))...)
	binary.BigEndian.PutUint16(s.bytes, binary.BigEndian.Uint16(s.bytes)^uint16(len(chunks)))
	subtle.XORBytes(s.bytes[2:], s.bytes[2:], chunks)
}

// only returns the segment, if just one is left.
func (s *sum) only() (number uint64, chunks []byte, ok bool) {
	if bits.OnesCount64(s.mask) != 1 || len(s.bytes) < 2 {
		return 0, nil, false
	}
	end := min(2+int(binary.BigEndian.Uint16(s.bytes)), len(s.bytes))
	return s.first + uint64(bits.TrailingZeros64(s.mask)), s.bytes[2:end], true
}

// mender holds the segments that wait for their parity, and the parities that wait for segments.
type mender struct {
	segments []segment
	parities []sum
}

func (m *mender) addSegment(number uint64, chunks []byte) {
	for i := range m.parities {
		if m.parities[i].covers(number) {
			m.parities[i].toggle(number, chunks)
		}
	}
	m.segments = append(m.segments[max(0, len(m.segments)+1-remembered):], segment{number: number, chunks: slices.Clone(chunks)})
}

func (m *mender) addParity(parity sum) {
	parity.bytes = slices.Clone(parity.bytes)
	for _, seg := range m.segments {
		if parity.covers(seg.number) {
			parity.toggle(seg.number, seg.chunks)
		}
	}
	m.parities = append(m.parities[max(0, len(m.parities)+1-remembered):], parity)
}

// bytes bounds the memory that it holds.
func (m *mender) bytes() int { return (len(m.segments) + len(m.parities)) * segmentSize }

// next returns a segment that a parity now gives, if all under base have come. Once no parity is left, it forgets the segments.
func (m *mender) next(base uint64) (number uint64, chunks []byte, ok bool) {
	before, spent := len(m.parities), func(s sum) bool { return s.mask == 0 || s.first+uint64(bits.Len64(s.mask)) <= base }
	if m.parities = slices.DeleteFunc(m.parities, spent); before > 0 && len(m.parities) == 0 {
		*m = mender{}
	}
	for i := range m.parities {
		if number, chunks, ok = m.parities[i].only(); ok {
			m.parities[i].mask = 0
			break
		}
	}
	return number, chunks, ok
}
