package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/blocked"
	"kestrel.example/skein/internal/format/wire"
)

// The app may answer a blocked message that it has been shown. The answer cannot cite that one, or it would be blocked too, and so would
// all that the member writes. It names it instead, and a reader that gets the two in the wrong order marks the question late.

// ShowBlocked is Blocked for the app.
func (c *Channel) ShowBlocked(limit int) []*wire.Message {
	messages := c.Blocked(limit)
	if spans := blocked.With(c.settings.Listed, messages); !slices.Equal(spans, c.settings.Listed) {
		c.amend(func(s *Settings) { s.Listed = spans })
	}
	return messages
}

// dropListed follows a send. Once nothing is blocked, that message has named the listed ones for the last time.
func (c *Channel) dropListed() {
	if len(c.settings.Listed) > 0 && len(c.Blocked(1)) == 0 {
		c.amend(func(s *Settings) { s.Listed = nil })
	}
}
