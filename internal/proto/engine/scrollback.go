package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/proto/member/recovery"
	"kestrel.example/skein/internal/store"
)

// noteLogsStart takes a page. If the app has asked for the first message of the log by its ID, it may scroll back from there.
func (c *Channel) noteLogsStart(asked *preview.Request, page *preview.Reply) {
	if c.reachedStart = false; len(page.Entries) == 0 {
		return
	}
	c.reachedStart = asked.Span != preview.ByID && page.Entries[0].Position == c.logsStart
	if asked.Span != preview.ByID || c.store.Floor() == 0 {
		return
	}
	if first, _ := c.store.Read(c.Start(), make([]store.Entry, 0, 1)); len(first) > 0 && first[0].Message.ID == asked.ID {
		c.logsStart = page.Entries[0].Position
	}
}

// passedBefore returns the Passed of a request: the last that the member has trimmed of each chain, and the end of what precedes its join from now.
func (c *Channel) passedBefore(asked *preview.Request) []wire.ID {
	if asked.Span != preview.Before || asked.Position != c.logsStart || asked.Position.Index == 0 || c.reachedStart {
		return nil
	}
	heights := c.store.Forgotten().Heights()
	trimmed, _ := c.store.TrimmedBetween(0, wire.MaxHeight) // the page is then only the usual one
	last := slices.DeleteFunc(trimmed, func(id wire.ID) bool {
		_, ends := slices.BinarySearch(heights, id.Height)
		return !ends
	})
	return recovery.Highest(preview.MaxIDs, last, c.settings.SideHeads, c.store.BeforeStart())
}
