// Package logfile describes one segment of a log: its records, the positions in it, its table in memory and its index.
package logfile

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
)

// State sums up the log as far as some record.
//
//	index | position's hash[8] | chain[8] | greatest height
type State struct {
	Last  Position // of the last entry
	Chain uint64   // a running hash of the records
	Top   uint64   // the greatest height
}

// After returns the state once a record follows.
func (s State) After(h *RecordHead) State {
	s.Chain, s.Top = h.Chain, max(s.Top, h.ID.Height)
	if h.Entries > 0 {
		s.Last = PositionOf(s.Last.Index+uint64(h.Entries), h.Chain)
	}
	return s
}

func (s State) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.AppendUvarint(b, s.Last.Index), s.Last.Hash)
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, s.Chain), s.Top)
}

func ReadState(r *wire.Reader) State {
	return State{Position{r.Uvarint(), r.Uint64()}, r.Uint64(), r.Uvarint()}
}

// Skips has a bit for each message of a bundle that is no entry, since it was delivered before. A nil
// pointer has none.
type Skips [wire.MaxMessages / 8]byte

func (k *Skips) Has(i int) bool { return k != nil && k[i/8]>>(i%8)&1 != 0 }

func (k *Skips) With(i int) *Skips {
	if k == nil {
		k = new(Skips)
	}
	k[i/8] |= 1 << (i % 8)
	return k
}

func (k *Skips) Count() (n int) {
	if k != nil {
		for _, b := range k {
			n += bits.OnesCount8(b)
		}
	}
	return n
}

// Link is what a record follows: the index of the entry and the chain of the record before it.
type Link struct{ Index, Chain uint64 }

func (s State) Link() Link { return Link{s.Last.Index, s.Chain} }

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

func ArrivalOf(milli int64, lateCount int) int64 { return int64(lateCount)<<lateShift | MilliOf(milli) }

func MilliOf(arrived int64) int64 { return arrived & (1<<lateShift - 1) }

// IsLate reports whether a message of a record with that arrival is marked late.
func IsLate(arrived int64, b *wire.Bundle, m *wire.Message) bool {
	count := int(arrived >> lateShift)
	return count > 0 && count <= len(b.Messages) && m.ID.Height <= b.Messages[count-1].ID.Height
}

// RecordHead is the meta of a frame whose body is a bundle:
//
//	flags[1] | ID | index before | chain before[8] | chain[8] | entries | arrived, step if timed | hints if it logs posts | skips
//
// It says enough to keep every position valid, and to ask for the bundle, if the body is lost. It also
// says what the head before it would have.
type RecordHead struct {
	Solo    bool
	ID      wire.ID
	Before  Link
	Chain   uint64
	Entries int
	// Arrived and Previous are the arrivals of this record and of the one before in its segment,
	// or 0. The step is their XOR.
	Arrived, Previous int64
	Posts             PostHints
	Skips             *Skips
}

func (h *RecordHead) Append(b []byte) []byte {
	timed := h.Arrived != 0 || h.Previous != 0
	b = append(b, flagSolo*framed.BoolByte(h.Solo)|flagTimed*framed.BoolByte(timed)|flagPosts*framed.BoolByte(h.Posts.Count > 0))
	b = binary.AppendUvarint(wire.AppendID(b, h.ID), h.Before.Index)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, h.Before.Chain), h.Chain)
	b = binary.AppendUvarint(b, uint64(h.Entries))
	if timed {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(h.Arrived)), uint64(h.Arrived^h.Previous))
	}
	if h.Posts.Count > 0 {
		b = h.Posts.append(b)
	}
	if h.Skips != nil {
		b = append(b, bytes.TrimRight(h.Skips[:], "\x00")...)
	}
	return b
}

func ParseRecordHead(meta []byte) (RecordHead, bool) {
	r := wire.NewReader(meta)
	flags := r.Count(flagSolo | flagTimed | flagPosts)
	h := RecordHead{Solo: flags&flagSolo != 0, ID: r.ID(), Before: Link{r.Uvarint(), r.Uint64()}, Chain: r.Uint64(), Entries: r.Count(wire.MaxMessages)}
	if flags&flagTimed != 0 {
		h.Arrived = int64(r.Uvarint())
		h.Previous = h.Arrived ^ int64(r.Uvarint())
	}
	if flags&flagPosts != 0 {
		h.Posts = readHints(&r)
	}
	if r.Len() > len(Skips{}) {
		return h, false
	}
	if r.Len() > 0 {
		h.Skips = new(Skips)
		r.Fill(h.Skips[:r.Len()])
	}
	return h, r.Err() == nil
}

// Place is what a table or an index knows of a record.
type Place struct {
	ID    wire.ID
	Body  framed.Extent
	Chain uint64
	// The record's entries have the indexes in (after, Through].
	After, Through uint64
}

// TimeOf returns the time in an arrival, which is zero in format 1.
func TimeOf(arrived int64) time.Time {
	if MilliOf(arrived) == 0 {
		return time.Time{}
	}
	return time.UnixMilli(MilliOf(arrived))
}
