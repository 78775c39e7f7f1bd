package store

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"kestrel.example/skein/internal/format/wire"
)

// state sums up the log as far as some record.
type state struct {
	last  Position // of the last entry
	chain uint64   // a running hash of the records
	top   uint64   // the greatest height
}

// after returns the state once a record follows.
func (s state) after(h *recordHead) state {
	s.chain, s.top = h.chain, max(s.top, h.id.Height)
	if h.entries > 0 {
		s.last = positionOf(s.last.Index+uint64(h.entries), h.chain)
	}
	return s
}

func (s state) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.AppendUvarint(b, s.last.Index), s.last.Hash)
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, s.chain), s.top)
}

func readState(r *wire.Reader) state {
	return state{Position{r.Uvarint(), r.Uint64()}, r.Uint64(), r.Uvarint()}
}

// skips has a bit for each message of a bundle that is no entry, since it was delivered before. A nil
// pointer has none.
type skips [wire.MaxMessages / 8]byte

func (k *skips) has(i int) bool { return k != nil && k[i/8]>>(i%8)&1 != 0 }

func (k *skips) with(i int) *skips {
	if k == nil {
		k = new(skips)
	}
	k[i/8] |= 1 << (i % 8)
	return k
}

func (k *skips) count() (n int) {
	if k != nil {
		for _, b := range k {
			n += bits.OnesCount8(b)
		}
	}
	return n
}

// link is what a record follows: the index of the entry and the chain of the record before it.
type link struct{ index, chain uint64 }

func (s state) link() link { return link{s.last.Index, s.chain} }

// The flags of a record.
const (
	flagSolo  = 1
	flagTimed = 2
	flagPosts = 4
)

// lateShift is where an arrival keeps its late count: one more than the index of the record's highest late message,
// or 0. That message and all no higher are late. The bits below hold the wall time, in Unix milliseconds. So the
// count is stored, and recovered after damage, wherever the time is.
const lateShift = 48

func arrivalOf(milli int64, lateCount int) int64 { return int64(lateCount)<<lateShift | milliOf(milli) }

func milliOf(arrived int64) int64 { return arrived & (1<<lateShift - 1) }

// isLate reports whether a message of a record with that arrival is marked late.
func isLate(arrived int64, b *wire.Bundle, m *wire.Message) bool {
	count := int(arrived >> lateShift)
	return count > 0 && count <= len(b.Messages) && m.ID.Height <= b.Messages[count-1].ID.Height
}

// recordHead is the meta of a frame whose body is a bundle:
//
//	flags[1] | ID | index before | chain before[8] | chain[8] | entries | arrived, step if timed | hints if it logs posts | skips
//
// It says enough to keep every position valid, and to ask for the bundle, if the body is lost. It also
// says what the head before it would have.
type recordHead struct {
	solo    bool
	id      wire.ID
	before  link
	chain   uint64
	entries int
	// arrived and previous are the arrivals of this record and of the one before in its segment,
	// or 0. The step is their XOR.
	arrived, previous int64
	posts             postHints
	skips             *skips
}

func (h *recordHead) append(b []byte) []byte {
	timed := h.arrived != 0 || h.previous != 0
	b = append(b, flagSolo*boolByte(h.solo)|flagTimed*boolByte(timed)|flagPosts*boolByte(h.posts.count > 0))
	b = binary.AppendUvarint(wire.AppendID(b, h.id), h.before.index)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, h.before.chain), h.chain)
	b = binary.AppendUvarint(b, uint64(h.entries))
	if timed {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(h.arrived)), uint64(h.arrived^h.previous))
	}
	if h.posts.count > 0 {
		b = h.posts.append(b)
	}
	if h.skips != nil {
		b = append(b, bytes.TrimRight(h.skips[:], "\x00")...)
	}
	return b
}

func parseRecordHead(meta []byte) (recordHead, bool) {
	r := wire.NewReader(meta)
	flags := r.Count(flagSolo | flagTimed | flagPosts)
	h := recordHead{solo: flags&flagSolo != 0, id: r.ID(), before: link{r.Uvarint(), r.Uint64()}, chain: r.Uint64(), entries: r.Count(wire.MaxMessages)}
	if flags&flagTimed != 0 {
		h.arrived = int64(r.Uvarint())
		h.previous = h.arrived ^ int64(r.Uvarint())
	}
	if flags&flagPosts != 0 {
		h.posts = readHints(&r)
	}
	if r.Len() > len(skips{}) {
		return h, false
	}
	if r.Len() > 0 {
		h.skips = new(skips)
		r.Fill(h.skips[:r.Len()])
	}
	return h, r.Err() == nil
}

// place is what a table or an index knows of a record.
type place struct {
	id    wire.ID
	body  extent
	chain uint64
	// The record's entries have the indexes in (after, through].
	after, through uint64
}
