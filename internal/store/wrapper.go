package store

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// A wrapper is a bundle that this node has made with no message of another's: its own messages packed, or a fold of heads.
// The next saved message cites it, perhaps before any other member has it. So the outbox keeps a copy, and saved
// messages do not rest on one record of the log. The copy is no entry and needs no sync: that of the next entry covers it.

// wrappers are those copies, oldest first.
type wrappers struct {
	bundles []*wire.Bundle
	bytes   int
}

// add reports whether b is new, and has room.
func (w *wrappers) add(b *wire.Bundle) bool {
	if w.bytes+len(b.Raw) > MaxOutboxBytes || slices.ContainsFunc(w.bundles, func(kept *wire.Bundle) bool { return kept.ID == b.ID }) {
		return false
	}
	w.bundles, w.bytes = append(w.bundles, b), w.bytes+len(b.Raw)
	return true
}

// Wrappers returns the copies, oldest first. The slice is valid until the store changes.
func (s *Store) Wrappers() []*wire.Bundle { return s.outbox.wrappers.bundles }

// keepWrapper copies a bundle that has entered the log, if it is a wrapper of what is still unconfirmed. On a full disk the
// copy would take the room that the rest of the outbox needs to enter the log.
func (s *Store) keepWrapper(b *wire.Bundle) {
	o := &s.outbox
	if s.starved() || b.Solo() || b.Publisher != s.options.Author || slices.ContainsFunc(b.Messages, func(m wire.Message) bool { return m.Author != b.Publisher }) {
		return
	}
	if n := len(b.Messages); n > 0 && (len(o.bundles) == 0 || b.Messages[n-1].ID.Height < o.bundles[0].ID.Height) {
		return
	}
	if o.wrappers.add(b) {
		f := wrapperFrame(b)
		s.writeUnsynced(f)
		o.rewrite.repeat(f, wire.ID{})
	}
}

func wrapperFrame(b *wire.Bundle) outboxFrame {
	return outboxFrame{entryHead{kind: kindWrapper}, b.Raw}
}

// dropWrappers follows the confirmation of a message of that height. Other members then have what was packed up to it.
func (o *outbox) dropWrappers(height uint64) {
	w := &o.wrappers
	for len(w.bundles) > 0 {
		b, top := w.bundles[0], w.bundles[0].ID.Height
		if n := len(b.Messages); n > 0 {
			top = b.Messages[n-1].ID.Height
		}
		if top > height && len(o.bundles) > 0 {
			return
		}
		o.noteRemoved(b.Contents.Low)
		w.bundles[0] = nil
		w.bundles, w.bytes = w.bundles[1:], w.bytes-len(b.Raw)
	}
}
