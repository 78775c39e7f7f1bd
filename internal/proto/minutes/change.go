package minutes

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// Change tells an app which of the messages that it has read may now be judged differently.
//
// It is no entry of the store's log. A reader meets it after the entry at Index, or after [Book.Start] if that is trimmed.
// Its position is that of the place where it was met, with Tag mixed into the hash.
type Change struct {
	Index, Tag uint64
	Keys       []wire.Key
	Redacts    []record.ID
}

func changeOf(index, tag uint64, changed []*record.Record) *Change {
	c := &Change{Index: index, Tag: tag | 1}
	for _, r := range changed {
		if r.Kind == record.Redact {
			c.Redacts = append(c.Redacts, r.ID)
		} else if r.Kind != record.Move {
			c.Keys = append(c.Keys, r.Subject)
		}
	}
	slices.SortFunc(c.Keys, func(a, b wire.Key) int { return bytes.Compare(a[:], b[:]) })
	slices.SortFunc(c.Redacts, record.ID.Compare)
	c.Keys, c.Redacts = slices.Compact(c.Keys), slices.Compact(c.Redacts)
	return c
}

// entry returns: type | index | tag[8] | count, IDs of Redacts | keys
func (c *Change) entry() []byte {
	b := record.AppendIDs(binary.BigEndian.AppendUint64(binary.AppendUvarint([]byte{entryChange}, c.Index), c.Tag), c.Redacts)
	for _, key := range c.Keys {
		b = append(b, key[:]...)
	}
	return b
}

func readChange(body []byte) Change {
	r := wire.NewReader(body)
	c := Change{Index: r.Uvarint(), Tag: r.Uint64(), Redacts: record.ReadIDs(&r, len(body))}
	for r.Len() >= len(wire.Key{}) {
		c.Keys = append(c.Keys, wire.Key(r.Bytes(len(wire.Key{}))))
	}
	return c
}

// upTo returns how many changes have an index of at most that.
func (b *Book) upTo(index uint64) int {
	count, _ := slices.BinarySearchFunc(b.changes, index, func(c Change, index uint64) int { return cmp.Or(cmp.Compare(c.Index, index), -1) })
	return count
}

// note keeps the changes in the order of their indexes, which fall only if damage has cut the log back.
func (b *Book) note(c Change) {
	b.changes, b.unerased = slices.Insert(b.changes, b.upTo(c.Index), c), append(b.unerased, c.Redacts...)
}

// before returns how many changes have a lower index than that.
func (b *Book) before(index uint64) int {
	if index == 0 {
		return 0
	}
	return b.upTo(index - 1)
}

// startTag marks the position before the changes that follow trimmed entries. It is even, and every Tag is odd.
const startTag = 0x9e3779b97f4a7c16

// Start returns the position before all changes, given the one before the log's oldest entry. So a reader that has fallen
// behind retention misses none, and one that has kept up repeats none.
func (b *Book) Start(first store.Position) store.Position {
	if b.before(first.Index) > 0 {
		first.Hash ^= startTag
	}
	return first
}

// Place is where a reader is.
type Place struct {
	// In is its position in the store's log.
	In store.Position
	// Change is what it reads next, at that position. If that is nil, it may read up to Room entries of the log.
	Change *Change
	At     store.Position
	Room   uint64
}

// Locate returns the place of a reader that has a position of an entry or of a change. A read at In reports any error.
// Check returns the error of a read after a position of the store's.
func (b *Book) Locate(p store.Position, check func(store.Position) error) Place {
	due := b.changes[:b.upTo(p.Index)]
	place := Place{In: p, Room: ^uint64(0)}
	if len(due) < len(b.changes) {
		place.Room = b.changes[len(due)].Index - p.Index
	}
	if len(due) == 0 {
		return place
	}
	err, next := check(p), b.before(p.Index)
	for met := len(due); errors.Is(err, store.ErrStalePosition) && met >= 0; met-- {
		if place.In.Hash = p.Hash ^ startTag; met > 0 {
			place.In.Hash = p.Hash ^ due[met-1].Tag
		}
		err, next = check(place.In), met
	}
	due = due[next:]
	if err == nil && len(due) > 0 {
		change := due[0]
		place.Change, place.At = &change, store.Position{Index: p.Index, Hash: place.In.Hash ^ change.Tag}
	}
	return place
}
