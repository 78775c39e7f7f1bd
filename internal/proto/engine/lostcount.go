package engine

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// reviewLostCount is called when a recovery has ended. If the outbox was gone, the messages that count as lost are those
// of the last note. Each follows the one before, so if the last is back and none was given up, then none is lost.
func (c *Channel) reviewLostCount() {
	if c.counters.OutboxLost == 0 || c.store.Losses().Messages > 0 { // those may be later than the note
		return
	}
	note, _ := folder.LoadLastSent(c.node.config.FS, c.id)
	givenUp := slices.ContainsFunc(c.store.Gaps(), func(id wire.ID) bool { return id.Height >= note.Lowest })
	if c.counters.OutboxLost <= uint64(note.Unconfirmed) && c.store.Has(note.ID) && !givenUp {
		c.counters.OutboxLost = 0
		c.emit(Event{Kind: StatusChanged})
	}
}
