package engine

import "kestrel.example/skein/internal/format/cut"

// ExpiredCut is [horizon.Horizon.ExpiredCut].
func (c *Channel) ExpiredCut(height uint64) cut.Cut { return c.horizon.ExpiredCut(height) }

// SkipExpired is [horizon.Horizon.SkipExpired].
func (c *Channel) SkipExpired(expired cut.Cut) {
	if !c.cutting {
		c.horizon.SkipExpired(expired)
		c.touch()
	}
}
