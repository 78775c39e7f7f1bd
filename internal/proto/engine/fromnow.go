package engine

import "kestrel.example/skein/internal/store"

// choosingStart reports whether the member is to start from now, and does not yet know where that is.
func (c *Channel) choosingStart() bool {
	return c.settings.FromNow && c.settings.Start == nil && c.store.Waived().Start == 0
}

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

// visible returns the position that one from the app stands for.
func (c *Channel) visible(p store.Position) store.Position {
	if s := c.settings.Start; s != nil && p == (store.Position{}) {
		return store.Position{Index: s.Index, Hash: s.Hash}
	}
	return p
}
