package engine

import (
	"kestrel.example/skein/internal/format/cut"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
)

// choosingStart reports whether the member is to start from now, and does not yet know where that is.
func (c *Channel) choosingStart() bool {
	return c.settings.FromNow && c.settings.Start == nil && c.store.Waived().Start == 0
}

// sparesAnswers returns w, unless that is a start which may cover the member's own first message. Then the message has left
// before a start could be stored, and nothing tells its answers from history. So the member skips nothing.
func (c *Channel) sparesAnswers(w store.Waiver) store.Waiver {
	if c.choosingStart() && w.Start > 0 && c.mayCoverFirstWord(w.Cut) {
		return store.Waiver{Floor: 1, SkipUnder: 1, Start: 1}
	}
	return w
}

// mayCoverFirstWord is false only if the member has written nothing, or can show that start leaves its first message out.
// Until it has a start, its log holds only its own messages.
func (c *Channel) mayCoverFirstWord(start cut.Cut) bool {
	first := c.outbox.After(wire.ID{}, 1)
	entries, err := c.store.Read(c.store.First(), make([]store.Entry, 0, 1))
	if len(entries) > 0 {
		first = []*wire.Message{entries[0].Message}
	}
	trimmed := c.store.First().Index > 0
	return err != nil || trimmed || len(first) > 0 && start.Reached(first[0])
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
func (c *Channel) visible(p store.Position) store.Position { return c.Place(p).In }

func (c *Channel) fromStart(p store.Position) store.Position {
	if s := c.settings.Start; s != nil && p == (store.Position{}) {
		return store.Position{Index: s.Index, Hash: s.Hash}
	}
	return p
}
