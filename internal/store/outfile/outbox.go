// Package outfile keeps a channel's unconfirmed messages in two files, and scans, rewrites and erases those.
package outfile

import (
	"cmp"
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
)

// Outbox holds this node's messages until they are confirmed.
type Outbox struct {
	// Log has each entry twice, and commits sync it. The spare has each once more, in a file of its own, and
	// is left to the system to write out. It is read only where the log shows damage.
	Log, Spare framed.Tail
	Bundles    []*wire.Bundle
	Notes      []Note // one for each of bundles
	Wrappers   wrappers
	keyring.Ring
	// Since is an index of the log. This node's messages up to it are confirmed, and the file lists each later one,
	// as saved or as confirmed.
	Since uint64
	// Through is a later index. If the file is whole, those up to it that it does not list are confirmed.
	Through uint64
	// Strays says which kinds of row strays have ever been given.
	Strays strayRows
	// unsynced holds the keys of the strays that have entered the log since the last commit began, after those that it covers.
	unsynced []keyring.Key

	// Serial numbers the last entry in the file.
	Serial  uint64
	Durable Point
	// confirmedThrough is what the mark says: the messages up to that serial number are confirmed.
	confirmedThrough uint64
	// Garbage is how many bytes of the file a rewrite would save.
	Garbage int64
	// LowestRemoved is the least height among the messages that have left the outbox but not its files, or 0.
	LowestRemoved uint64
	// Stale is true if the files are damaged or lack a confirmation, and should be rewritten.
	Stale bool
	// Incomplete is true if memory holds entries that the log lacks. It takes no more until it is rewritten.
	Incomplete bool
	// NoRoom is true if a rewrite has found the disk full since the last erasure.
	NoRoom bool
	// Rewrite is the running commit's, or nil.
	Rewrite *RewriteJob
	// Lost, whole and confirmed are what Open found: see Losses.
	Lost      int
	Whole     bool
	Confirmed wire.ID
}

// Note is what the outbox keeps beside a message.
type Note struct {
	Serial uint64
	Key    keyring.Key
}

// Point is how far the outbox's files went at some time.
type Point struct {
	Serial      uint64
	Size, Spare int64
}

func (o *Outbox) Point() Point { return Point{o.Serial, o.Log.Size, o.Spare.Size} }

// AddStrays takes the rows of strays that have just entered the log. A failed commit takes them back with their messages.
func (o *Outbox) AddStrays(rows []byte) {
	o.ReplayKeyRows(rows)
	o.Strays |= RowsByTag
	for _, r := range keyring.ParseRows(rows) {
		o.unsynced = append(o.unsynced, r.Key)
	}
}

// UnsyncedStrays counts those rows.
func (o *Outbox) UnsyncedStrays() int { return len(o.unsynced) }

// StraysSynced follows a commit that has covered the first count of them.
func (o *Outbox) StraysSynced(count int) { o.unsynced = slices.Delete(o.unsynced, 0, count) }

// AddEntry writes the entry with the next serial number, or nothing. The log must be open.
func (o *Outbox) AddEntry(h EntryHead, body []byte) error {
	h.Serial = o.Serial + 1
	f := Frame{h, body}
	if err := AppendEntries(&o.Log, framed.Copies, f); err != nil {
		return err
	}
	o.WriteSpare(f)
	o.Rewrite.Repeat(f, wire.ID{})
	o.Serial++
	return nil
}

func (o *Outbox) Add(b *wire.Bundle, n Note) {
	o.Bundles, o.Notes = append(o.Bundles, b), append(o.Notes, n)
	if n.Key != (keyring.Key{}) {
		o.Remember(n.Key, keyring.Use{ID: b.ID, Payload: keyring.PayloadOf(&b.Messages[0])})
	}
}

func (o *Outbox) Cancel(i int, kind byte) {
	b, key := o.Bundles[i], o.Notes[i].Key
	o.Garbage += framed.Copies * int64(entryOverhead+len(b.Raw))
	o.NoteRemoved(b.ID.Height)
	if i == 0 { // the usual case, which must not move thousands of others
		o.Bundles[0] = nil
		o.Bundles, o.Notes = o.Bundles[1:], o.Notes[1:]
	} else {
		o.Bundles, o.Notes = slices.Delete(o.Bundles, i, i+1), slices.Delete(o.Notes, i, i+1)
	}
	o.dropWrappers(b.ID.Height)
	switch {
	case o.Uses[key].ID != b.ID:
	case kind == KindDiscarded:
		delete(o.Uses, key)
	default:
		o.Retired = append(o.Retired, key)
	}
}

// NoteRemoved notes that the files hold a message of that height which has left the outbox. Zero is none.
func (o *Outbox) NoteRemoved(height uint64) {
	o.LowestRemoved = min(cmp.Or(o.LowestRemoved, height), cmp.Or(height, o.LowestRemoved))
}

// Advance follows a commit that has covered p.
func (o *Outbox) Advance(p Point) {
	grown := p.Serial != o.Durable.Serial
	if o.Durable = p; grown {
		o.markFiles()
	}
}

// RollBack forgets all that is not durable.
func (o *Outbox) RollBack() {
	for _, key := range o.unsynced {
		delete(o.Uses, key)
	}
	o.unsynced = nil
	o.DropUnusedKeys()
	keep := len(o.Notes)
	for ; keep > 0 && o.Notes[keep-1].Serial > o.Durable.Serial; keep-- {
		delete(o.Uses, o.Notes[keep-1].Key)
	}
	o.Bundles, o.Notes, o.Serial = o.Bundles[:keep], o.Notes[:keep], o.Durable.Serial
	o.Log.Fresh = framed.Fresh{Spoilt: true} // the failed sync may have been that of an earlier cut
	o.Spare.Cut(max(o.Durable.Spare, framed.HeaderSize(MarkValues)))
	if o.Log.Cut(max(o.Durable.Size, framed.HeaderSize(MarkValues))) {
		o.Stale = true // confirmations may have gone with the cut
	}
}

func (h Host) parse(raw []byte) (*wire.Bundle, error) { return h.Codec.Parse(h.Channel, raw) }

// MaxOutboxBytes is the most that an outbox may hold, and so the most that can be unconfirmed.
const MaxOutboxBytes = 16 << 20

// strayRows is a set of the ways in which strays are listed.
type strayRows byte

const (
	// RowsByNonce are those of formats 2 to 4, which no search finds. Open lists their messages again.
	RowsByNonce strayRows = 1 << iota
	RowsByTag
)

// SortByHeight puts each message after those that it depends on.
func (o *Outbox) SortByHeight() {
	notes := make(map[wire.ID]Note, len(o.Notes))
	for i, b := range o.Bundles {
		notes[b.ID] = o.Notes[i]
	}
	slices.SortStableFunc(o.Bundles, func(a, b *wire.Bundle) int { return cmp.Compare(a.ID.Height, b.ID.Height) })
	for i, b := range o.Bundles {
		o.Notes[i] = notes[b.ID]
	}
}

// Holds assumes that the outbox ascends. That of format 2 may not, and a miss then only adds a needless key.
func (o *Outbox) Holds(id wire.ID) bool {
	_, found := slices.BinarySearchFunc(o.Bundles, id, func(b *wire.Bundle, id wire.ID) int { return b.ID.Compare(id) })
	return found
}

// Early reports whether a message was confirmed though it is still in the outbox. Holds says what else is there.
type Early func(id wire.ID, holds func(wire.ID) bool) bool

// EarlyRows returns the keys of those messages.
func (o *Outbox) EarlyRows(early Early) (rows []keyring.Row) {
	for i, b := range o.Bundles {
		if key := o.Notes[i].Key; o.Uses[key].ID == b.ID && early(b.ID, o.Holds) {
			rows = append(rows, keyring.Row{Key: key, Use: o.Uses[key]})
		}
	}
	return rows
}

// Format1Deps returns a copy of m's deps if it is a saved message of format 1. The member has had those, and that format kept no other proof.
func (o *Outbox) Format1Deps(m *wire.Message) []wire.ID {
	if !m.Format1 || !o.Holds(m.ID) {
		return nil
	}
	return slices.Clone(m.Deps)
}
