package outfile

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// wrappers are those copies, oldest first.
type wrappers struct {
	Bundles []*wire.Bundle
	Bytes   int
}

// Add reports whether b is new, and has room.
func (w *wrappers) Add(b *wire.Bundle) bool {
	if w.Bytes+len(b.Raw) > MaxOutboxBytes || slices.ContainsFunc(w.Bundles, func(kept *wire.Bundle) bool { return kept.ID == b.ID }) {
		return false
	}
	w.Bundles, w.Bytes = append(w.Bundles, b), w.Bytes+len(b.Raw)
	return true
}

func WrapperFrame(b *wire.Bundle) Frame {
	return Frame{EntryHead{Kind: kindWrapper}, b.Raw}
}

// dropWrappers follows the confirmation of a message of that height. Other members then have what was packed up to it.
func (o *Outbox) dropWrappers(height uint64) {
	w := &o.Wrappers
	for len(w.Bundles) > 0 {
		b, top := w.Bundles[0], w.Bundles[0].ID.Height
		if n := len(b.Messages); n > 0 {
			top = b.Messages[n-1].ID.Height
		}
		if top > height && len(o.Bundles) > 0 {
			return
		}
		o.NoteRemoved(b.Contents.Low)
		w.Bundles[0] = nil
		w.Bundles, w.Bytes = w.Bundles[1:], w.Bytes-len(b.Raw)
	}
}
