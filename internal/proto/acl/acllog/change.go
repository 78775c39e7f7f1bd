package acllog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Change tells an app which of the messages that it has read may now be judged differently.
//
// It is no entry of the store's log. A reader meets it at After, or from [Log.Start] once that is trimmed.
// Its position has the index of the place where it was met, and Tag for a hash.
type Change struct {
	After   store.Position
	Tag     uint64
	Keys    []wire.Key
	Redacts []record.ID
}

func (c *Change) empty() bool { return len(c.Keys)+len(c.Redacts) == 0 }

// cover adds what some records have changed.
func (c *Change) cover(changed []*record.Record) {
	for _, r := range changed {
		if r.Kind == record.Redact {
			c.Redacts = append(c.Redacts, r.ID)
		} else if r.Kind != record.Move {
			c.Keys = append(c.Keys, r.Subject)
		}
	}
}

func (c *Change) merge(other Change) {
	c.Keys = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(c.Keys, other.Keys)), func(a, b wire.Key) int { return bytes.Compare(a[:], b[:]) }))
	c.Redacts = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(c.Redacts, other.Redacts)), record.ID.Compare))
}

// entry returns: type | index | hash[8] | tag[8] | count, IDs of Redacts | keys
func (c *Change) entry() []byte {
	b := binary.BigEndian.AppendUint64(binary.AppendUvarint([]byte{entryChange}, c.After.Index), c.After.Hash)
	b = record.AppendIDs(binary.BigEndian.AppendUint64(b, c.Tag), c.Redacts)
	for _, key := range c.Keys {
		b = append(b, key[:]...)
	}
	return b
}

func readChange(body []byte) Change {
	r := wire.NewReader(body)
	c := Change{After: store.Position{Index: r.Uvarint(), Hash: r.Uint64()}, Tag: r.Uint64(), Redacts: record.ReadIDs(&r, len(body))}
	for r.Len() >= len(wire.Key{}) {
		c.Keys = append(c.Keys, wire.Key(r.Bytes(len(wire.Key{}))))
	}
	return c
}

// before returns how many changes follow a lower index than that.
func (b *Log) before(index uint64) int {
	count, _ := slices.BinarySearchFunc(b.changes, index, func(c Change, index uint64) int { return cmp.Compare(c.After.Index, index) })
	return count
}

// EndsAt takes the log's end. If damage has cut that back, the changes beyond it are told again.
func (b *Log) EndsAt(end store.Position) {
	for len(b.changes) > 0 {
		last := b.changes[len(b.changes)-1]
		if last.After.Index < end.Index || last.After == end {
			return
		}
		b.untold.merge(last)
		b.changes = b.changes[:len(b.changes)-1]
	}
}

// Start returns the position before all changes, given the one before the log's oldest entry. So a reader that has fallen
// behind retention misses none, and one that has kept up repeats none.
func (b *Log) Start(first store.Position) store.Position {
	if b.before(first.Index) > 0 {
		first.Hash = ^b.changes[0].Tag
	}
	return first
}

// Place is where a reader is.
type Place struct {
	// In is its position in the store's log. A read there reports any error.
	In store.Position
	// Change is what it reads next, with the position At. If that is nil, it may read up to Room entries of the log.
	Change *Change
	At     store.Position
	Room   uint64
}

// Locate returns the place of a reader at p, in a log whose oldest entry follows first.
func (b *Log) Locate(p, first store.Position) Place {
	place, next := Place{In: p, Room: math.MaxUint64}, b.before(p.Index)
	from, to := next, b.before(p.Index+1)
	if p.Index <= first.Index {
		from = 0
	}
	for i := from; i < to; i++ {
		c := &b.changes[i]
		if p.Hash != c.Tag && p.Hash != ^c.Tag {
			continue
		}
		if place.In, next = c.After, i; p.Hash == c.Tag {
			next++
		}
		if p.Index == first.Index {
			place.In = first
		}
	}
	if next < to && (place.In == first || place.In == b.changes[next].After && p.Index > first.Index) {
		change := b.changes[next]
		place.Change, place.At = &change, store.Position{Index: p.Index, Hash: change.Tag}
	} else if to < len(b.changes) {
		place.Room = b.changes[to].After.Index - p.Index
	}
	return place
}
