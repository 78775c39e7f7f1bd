package mirror

import (
	"slices"
	"sort"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// window is the latest part of a channel's log, in the order in which it was read from the seats. It implements feed.Log.
type window struct {
	channel wire.ChannelID
	codec   wire.Codec
	// base is the greatest height before the window. All higher bundles of the log are in it.
	base    uint64
	records []record
	// first is the cursor of the oldest record. A cursor only numbers the records.
	first store.Cursor
	// index holds the cursor of the first record with each bundle or message, by the ID's prefix.
	index map[uint64]store.Cursor
}

type record struct {
	raw      []byte
	contents *wire.Contents
	// top is the greatest height up to this record, and offset counts the bytes before it.
	top    uint64
	offset int64
}

func (r *record) holds(id wire.ID) bool {
	return r.contents.ID == id || slices.Contains(r.contents.Messages, id)
}

func newWindow(channel wire.ChannelID, codec wire.Codec, base uint64) *window {
	return &window{channel: channel, codec: codec, base: base, index: map[uint64]store.Cursor{}}
}

func (w *window) end() store.Cursor { return w.first + store.Cursor(len(w.records)) }

// from returns the records from a cursor on.
func (w *window) from(at store.Cursor) []record {
	return w.records[min(max(at, w.first), w.end())-w.first:]
}

// add appends a bundle, unless the window has it.
func (w *window) add(b *wire.Bundle) {
	if w.Holds(b.ID) {
		return
	}
	next := record{raw: b.Raw, contents: b.Contents, top: max(w.Top(), b.ID.Height)}
	if n := len(w.records); n > 0 {
		next.offset = w.records[n-1].offset + int64(len(w.records[n-1].raw))
	}
	for _, id := range append([]wire.ID{b.ID}, b.Contents.Messages...) {
		if _, taken := w.index[id.Prefix()]; !taken {
			w.index[id.Prefix()] = w.end()
		}
	}
	w.records = append(w.records, next)
}

func (w *window) unindex(i int) {
	c := w.records[i].contents
	for _, id := range append([]wire.ID{c.ID}, c.Messages...) {
		if w.index[id.Prefix()] == w.first+store.Cursor(i) {
			delete(w.index, id.Prefix())
		}
	}
	w.records[i] = record{}
}

// trim drops the oldest records while they are under a height, or the window has over so many bytes.
func (w *window) trim(under uint64, bytes int64) {
	for len(w.records) > 0 && (w.records[0].contents.ID.Height < under || w.BytesFrom(0) > bytes) {
		w.base = w.records[0].top
		w.unindex(0)
		w.records, w.first = w.records[1:], w.first+1
	}
}

// cutBack drops the first record that has one of some posts, and all later ones. It reports whether there was one.
func (w *window) cutBack(posts []wire.PostID) bool {
	set := map[wire.PostID]bool{}
	for _, post := range posts {
		set[post] = true
	}
	named := func(id wire.ID) bool { return set[id.Hash] }
	at := slices.IndexFunc(w.records, func(r record) bool {
		c := r.contents
		return named(c.ID) || slices.ContainsFunc(c.Messages, named) || slices.ContainsFunc(c.Posts, func(p wire.PostID) bool { return set[p] })
	})
	if at >= 0 {
		w.keep(at)
	}
	return at >= 0
}

// keep drops all but the first so many records.
func (w *window) keep(count int) {
	for i := count; i < len(w.records); i++ {
		w.unindex(i)
	}
	w.records = w.records[:count]
}

// Top returns the greatest height in the window or before it.
func (w *window) Top() uint64 {
	if len(w.records) == 0 {
		return w.base
	}
	return w.records[len(w.records)-1].top
}

// Holds reports whether id is a bundle of the window, or a message in one.
func (w *window) Holds(id wire.ID) bool {
	_, found := w.Locate(id)
	return found
}

// Latest yields the bundles, last first.
func (w *window) Latest(yield func(wire.ID) bool) {
	for _, r := range slices.Backward(w.records) {
		if !yield(r.contents.ID) {
			return
		}
	}
}

// List implements feed.Lister.
func (w *window) List(from wire.ID, below uint64, into []wire.ID) []wire.ID {
	for _, r := range w.from(w.FirstAbove(max(from.Height, 1) - 1)) {
		if id := r.contents.ID; len(into) == cap(into) || r.top >= below {
			break
		} else if id.Compare(from) >= 0 {
			into = append(into, id)
		}
	}
	return into
}

func (w *window) Locate(id wire.ID) (store.Cursor, bool) {
	at, found := w.index[id.Prefix()]
	return at, found && w.records[at-w.first].holds(id)
}

func (w *window) FirstAbove(height uint64) store.Cursor {
	return w.first + store.Cursor(sort.Search(len(w.records), func(i int) bool { return w.records[i].top > height }))
}

func (w *window) BytesFrom(from store.Cursor) int64 {
	records := w.from(from)
	if len(records) == 0 {
		return 0
	}
	last := records[len(records)-1]
	return last.offset + int64(len(last.raw)) - records[0].offset
}

func (w *window) Scan(from store.Cursor, bytes int, wanted func(wire.ID) bool) (found []store.Stored, next store.Cursor, ended bool) {
	next = max(from, w.first)
	for _, r := range w.from(from) {
		if bytes <= 0 {
			return found, next, false
		}
		if next++; wanted(r.contents.ID) {
			found, bytes = append(found, store.Stored{ID: r.contents.ID, Raw: r.raw}), bytes-len(r.raw)
		}
	}
	return found, next, true
}

// Bundle returns a bundle, or a message by itself, or nil.
func (w *window) Bundle(id wire.ID) *wire.Bundle {
	at, found := w.Locate(id)
	if !found {
		return nil
	}
	b, err := w.codec.Parse(w.channel, w.records[at-w.first].raw)
	if err != nil || b.ID == id {
		return b
	}
	if m := b.Find(id); m != nil {
		return m.Alone()
	}
	return nil
}
