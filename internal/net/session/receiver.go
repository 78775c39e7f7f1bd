package session

import (
	"encoding/binary"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

const (
	// An acknowledgement waits ackDelay for a packet to share, unless ackEvery segments have come.
	ackDelay, ackEvery = 10 * time.Millisecond, 8
	// chunkHeader bounds what precedes a chunk's bytes. A short message early in a session takes usualChunkHeader.
	chunkHeader, usualChunkHeader = 16, 2
)

// receiver puts messages together.
type receiver struct {
	// All segments under base have come. Above says which of the next have.
	base  uint64
	above []bool
	// unacked counts the segments since the last acknowledgement, which is next due at ackAt.
	unacked int
	ackAt   mono.Time
	// partial holds the messages that are not yet whole, by call, and assembling counts their bytes.
	partial    map[uint64]*partial
	assembling int
	mender     mender
}

// partial keeps chunks apart, so that it takes no more memory than the other end has sent.
type partial struct {
	chunks []chunk
	size   int
}

type chunk struct {
	offset int
	data   []byte
}

// chunkCost is about what a chunk takes in memory besides its bytes.
const chunkCost = 64

// appendChunk appends the bytes of a message from one offset to another.
func appendChunk(b []byte, call uint64, message []byte, from, to int) []byte {
	if to-from == len(message) && call != ticketCall { // a zero would begin the padding
		b = binary.AppendUvarint(b, call<<1)
	} else {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, call<<1|1), uint64(len(message))), uint64(from))
	}
	return append(binary.AppendUvarint(b, uint64(to-from)), message[from:to]...)
}

// isNew notes that a segment has come, and reports whether for the first time.
func (v *receiver) isNew(now mono.Time, number uint64) bool {
	v.ackAt = min(v.ackAt, now.Add(ackDelay))
	if number < v.base || number-v.base >= maxWindow {
		return false
	}
	at := int(number - v.base)
	if v.above = append(v.above, make([]bool, max(0, at+1-len(v.above)))...); v.above[at] {
		return false
	}
	for v.above[at] = true; len(v.above) > 0 && v.above[0]; {
		v.base, v.above = v.base+1, v.above[1:]
	}
	if v.unacked++; v.unacked >= ackEvery {
		v.ackAt = now
	}
	return true
}

// appendReceived appends which segments have come.
func (v *receiver) appendReceived(b []byte) []byte {
	size := (len(v.above) + 7) / 8
	b = append(binary.AppendUvarint(binary.AppendUvarint(b, v.base), uint64(size)), make([]byte, size)...)
	for i, got := range v.above {
		if got {
			b[len(b)-size+i/8] |= 1 << (i % 8)
		}
	}
	return b
}

// readChunks reads up to the end, or to a zero, which begins a hello's padding.
func (v *receiver) readChunks(r *wire.Reader, deliver func(call uint64, message []byte)) {
	for r.Len() > 0 {
		head := r.Uvarint()
		if head == 0 {
			return
		}
		var message []byte
		if head&1 == 0 {
			message = append([]byte{}, r.Sized()...)
		} else {
			message = v.assemble(head>>1, r)
		}
		if r.Err() == nil && message != nil {
			deliver(head>>1, message)
		}
	}
}

// assemble reads a part of a message, and returns the message if that was the last.
func (v *receiver) assemble(call uint64, r *wire.Reader) []byte {
	total, c := r.Count(MaxMessage), chunk{r.Count(MaxMessage), r.Sized()}
	c.data = append(newBuffer(len(c.data)), c.data...)
	if v.partial == nil {
		v.partial = map[uint64]*partial{}
	}
	if v.partial[call] == nil {
		v.partial[call] = &partial{}
	}
	p := v.partial[call]
	p.chunks, p.size = append(p.chunks, c), p.size+len(c.data)
	if v.assembling += len(c.data) + chunkCost; v.assembling > maxHeld {
		r.Fail()
	}
	if p.size < total {
		return nil
	}
	delete(v.partial, call)
	v.assembling -= p.size + len(p.chunks)*chunkCost
	message := make([]byte, total)
	for _, c := range p.chunks {
		copy(message[min(c.offset, total):], c.data)
		freeBuffer(c.data)
	}
	return message
}
