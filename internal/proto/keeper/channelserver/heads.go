package channelserver

import (
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// LogHeads returns those of the log, which may not be on disk yet.
func (c *Channel) LogHeads() []wire.ID { return slices.Clone(c.config.Store.Heads()) }
