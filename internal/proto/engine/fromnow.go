package engine

import (
	"kestrel.example/skein/internal/proto/minutes"
	"kestrel.example/skein/internal/store"
)

// First returns the position before the oldest message that the app can read.
func (c *Channel) First() store.Position {
	first := c.store.First()
	if s := c.settings.Start; s != nil && s.Index > first.Index {
		return store.Position{Index: s.Index, Hash: s.Hash}
	}
	return first
}

// End returns the position of the newest message.
func (c *Channel) End() store.Position {
	return c.store.End()
}

// Start is First for an app, which reads an owned channel's changes too.
func (c *Channel) Start() store.Position { return c.owned.Start(c.First()) }

// Place returns where a reader is that has a position from the app.
func (c *Channel) Place(p store.Position) minutes.Place {
	if s := c.settings.Start; s != nil && p == (store.Position{}) {
		p = store.Position{Index: s.Index, Hash: s.Hash}
	}
	return c.owned.Place(p, c.First())
}
