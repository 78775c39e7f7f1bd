package engine

import "kestrel.example/skein/internal/store"

// Start is where the app's log begins in a folder of format 1 or 2 that joined from now. Later formats keep the
// start in the store.
type Start struct {
	// Height is the least height above the history that it skipped.
	Height uint64 `json:"height"`
	// Index and Hash are the position before the app's first entry. Only a folder of format 1 has entries before it.
	Index uint64 `json:"index"`
	Hash  uint64 `json:"hash"`
}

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
