package sim

import (
	"errors"
	"fmt"
	"sync"

	"kestrel.example/skein/internal/format/seal"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
)

// page is room for one read of a log.
type page [64]store.Entry

var pages = sync.Pool{New: func() any { return new(page) }}

// follow gives got each entry after a position, and moves the position on. It stops at a damaged
// record or a failed read, because the node says when to read again.
func follow(c *engine.Channel, position *store.Position, got func(store.Entry)) error {
	room := pages.Get().(*page)
	defer pages.Put(room)
	for *position != c.End() {
		entries, err := c.Read(*position, room[:0])
		for _, entry := range entries {
			got(entry)
			*position = entry.Position
		}
		if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrUnreadable) {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading after %v: %w", *position, err)
		} else if len(entries) == 0 {
			return fmt.Errorf("nothing to read after %v, though the log ends at %v", *position, c.End())
		}
	}
	return nil
}

// followOn is follow for an app that reads on past entries that were trimmed. It counts them.
func followOn(c *engine.Channel, position *store.Position, got func(store.Entry)) (trimmed uint64, err error) {
	if first := c.First(); first.Index > position.Index {
		trimmed, *position = first.Index-position.Index, first
	}
	return trimmed, follow(c, position, got)
}

// textOf returns what an app reads in m. That is nothing if it does not decrypt, which the judge counts as corrupt.
func textOf(box seal.Box, m *wire.Message) []byte {
	text, _ := box.Open(m)
	return text
}
