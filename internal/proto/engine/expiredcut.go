package engine

import "kestrel.example/skein/internal/format/cut"

// ExpiredCut is [watermark.Watermark.ExpiredCut].
func (c *Channel) ExpiredCut(height uint64) cut.Cut { return c.watermark.ExpiredCut(height) }

// SkipExpired is [watermark.Watermark.SkipExpired].
func (c *Channel) SkipExpired(expired cut.Cut) {
	if !c.cutting {
		c.watermark.SkipExpired(expired)
		c.touch()
	}
}
