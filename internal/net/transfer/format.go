package transfer

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// The layouts follow. A field with no size in brackets is a uvarint.
//
//	cell     flags[1] | server's clock[2] | echo[2] | cell's number minus the first unsettled one[2] | chunks
//	parity   flags[1] | server's clock[2] | echo[2] | cells in the group[1] | index of this parity[1] | shard
//	chunk    stream*4 + form | offset | for the form sized: length, bytes; for the form rest: bytes up to the cell's end
//	request  reader's clock[2] | credit*2, + 1 if overdue | cells a second | round trip in ms | loss in 256ths[1] | count, IDs of cancelled streams
//	         | first cell reported on | number of cells reported on | blocks
//	block    cells from the end of the block before | mask[4], with a bit for each lost one of the next 32 cells
//
// The echo is the reader's clock from its latest request, plus the time that has passed at the server since that request came.

const (
	// Overhead is what a session adds to a cell or request: a kind, its ID, a counter and a tag.
	Overhead = 1 + 8 + 4 + 16
	// A full cell has cellSize bytes, of which cellRoom hold chunks.
	cellSize, cellHeader = link.UsualPacket - Overhead, 7
	cellRoom             = cellSize - cellHeader
	// maxWindow is the most credit that a reader grants, in cells. It fills 1 Gbit/s at a round trip of 140 ms.
	maxWindow = 1 << 14
	// lastCell is the highest number of a cell or request. The session must end before its counters wrap around.
	lastCell = math.MaxUint32 - 4*maxWindow
)

// The flags of a cell.
const (
	// flagBacklog says that the server has more to send.
	flagBacklog = 1 << iota
	// flagGrouped says that parity cells follow, so that the reader should keep this cell for a while.
	flagGrouped
	flagParity
)

// form says what a chunk holds.
type form uint8

const (
	formSized form = iota
	formRest
	// formEnd has the stream's length as its offset.
	formEnd
	formAbort
	forms
)

// clock counts ticks, and wraps around after 33 s. Only differences between two readings mean anything.
type clock uint16

const tick = 500 * time.Microsecond

func clockOf(now mono.Time) clock { return clock(now / mono.Time(tick)) }

func clockAt(b []byte) clock { return clock(binary.BigEndian.Uint16(b)) }

// duration reads a difference of two clocks, which may be negative.
func (c clock) duration() time.Duration { return time.Duration(int16(c)) * tick }

func appendChunkHead(b []byte, stream uint64, f form, offset int64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, stream*uint64(forms)+uint64(f)), uint64(offset))
}

// request is a reader's whole state for one session.
type request struct {
	clock clock
	// credit is the highest number that the server may give to a cell with data.
	credit uint32
	// overdue is true if the reader has waited for a cell in vain. A server that cannot send data then sends an empty cell.
	overdue bool
	// pace is in cells a second.
	pace float64
	trip time.Duration
	// loss is the share of cells that the line loses. It decides how much parity the server adds.
	loss      float64
	cancelled []uint64
	// The reader has every cell from the number from up to the one before through, except those in lost, which ascend.
	from, through uint32
	lost          []uint32
}

const (
	// A request lists so many cancelled streams and blocks at most, and so fits a packet. The rest wait for the next one.
	maxCancelled, maxBlocks = 32, 160
	blockCells              = 32
	longestTrip             = time.Minute
)

func (q *request) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(q.clock))
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(q.credit)<<1|uint64(count(q.overdue))), uint64(q.pace))
	b = append(binary.AppendUvarint(b, uint64(min(q.trip, longestTrip)/time.Millisecond)), byte(min(q.loss*256, math.MaxUint8)))
	b = binary.AppendUvarint(b, uint64(len(q.cancelled)))
	for _, stream := range q.cancelled {
		b = binary.AppendUvarint(b, stream)
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(q.from)), uint64(q.through-q.from))
	for end, lost := q.from, q.lost; len(lost) > 0; {
		first, mask := lost[0], uint32(0)
		for ; len(lost) > 0 && lost[0]-first < blockCells; lost = lost[1:] {
			mask |= 1 << (lost[0] - first)
		}
		b, end = binary.BigEndian.AppendUint32(binary.AppendUvarint(b, uint64(first-end)), mask), first+blockCells
	}
	return b
}

// parse overwrites the request, and reuses its slices.
func (q *request) parse(content []byte) error {
	r := wire.NewReader(content)
	number := func(after uint32) uint32 {
		distance := r.Uvarint()
		if distance > uint64(math.MaxUint32-after) {
			r.Fail()
		}
		return after + uint32(distance)
	}
	q.clock = clock(r.Byte())<<8 | clock(r.Byte())
	credit := r.Uvarint()
	q.credit, q.overdue, q.pace = uint32(min(credit>>1, lastCell)), credit&1 != 0, float64(max(1, number(0)))
	q.trip = time.Duration(r.Count(int(longestTrip/time.Millisecond))) * time.Millisecond
	q.loss = float64(r.Byte()) / 256
	q.cancelled, q.lost = q.cancelled[:0], q.lost[:0]
	for range r.Count(maxCancelled) {
		q.cancelled = append(q.cancelled, r.Uvarint())
	}
	q.from = number(0)
	q.through = number(q.from)
	for end := q.from; r.Len() > 0; {
		first := number(end)
		if first > lastCell {
			r.Fail()
		}
		for mask := r.Uint32(); mask != 0; mask &= mask - 1 {
			q.lost = append(q.lost, first+uint32(bits.TrailingZeros32(mask)))
		}
		end = first + blockCells
	}
	return r.Err()
}
