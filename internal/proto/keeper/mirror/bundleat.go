package mirror

import (
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// IDAt returns the ID of the record at a cursor, or zero.
func (w *window) IDAt(at store.Cursor) wire.ID {
	if at < w.first || at >= w.end() {
		return wire.ID{}
	}
	return w.records[at-w.first].contents.ID
}

// BundleAt returns the record at a cursor, or nil.
func (w *window) BundleAt(at store.Cursor) *wire.Bundle {
	if at < w.first || at >= w.end() {
		return nil
	}
	b, _ := w.codec.Parse(w.channel, w.records[at-w.first].raw) // these bytes have parsed before
	return b
}

func (follower) Incomplete(wire.ID) bool { return false }
func (follower) Parks(wire.ID) bool      { return false }
func (follower) DroppedFrom() uint64     { return 0 }
