package engine

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/preview"
)

// skipCheckEvery is how often a member with Settings.SkipBehind has its keepers count its backlog, while that may be too long.
const skipCheckEvery = 5 * time.Second

// skipping is the state of that setting.
type skipping struct {
	// stopCheck is nil unless a count, or the skip that follows it, is under way. No other begins before checkAt.
	stopCheck func()
	checkAt   mono.Time
}

// considerSkipping applies Settings.SkipBehind.
func (c *Channel) considerSkipping(now mono.Time) {
	limit := c.settings.SkipBehind
	if c.stopCheck != nil && (limit <= 0 || !c.Awake()) {
		c.stopCheck()
		c.stopCheck = nil
	}
	if limit <= 0 || c.stopCheck != nil || now < c.checkAt || !c.Awake() || c.checkSkip() != nil || c.settings.Departing {
		return
	}
	head, lacks := c.client.HighestLacked()
	top := max(c.store.Top(), c.store.SkipState().SkipUnder)
	if !lacks || head.Height <= top || head.Height-top <= uint64(limit/wire.MaxMessages) { // a bundle is at least one height
		return
	}
	c.checkAt = now.Add(skipCheckEvery)
	ended := false
	end := func(error) { c.stopCheck, ended = nil, true }
	stop := c.fetchPage(preview.Request{Span: preview.Summary, Limit: 1}, func(_ *preview.Reply, err error) { end(err) }, func(page *preview.Reply) {
		if page.New <= limit {
			end(nil)
		} else if stop := c.skip(end); !ended {
			c.stopCheck = stop
		}
	})
	if !ended {
		c.stopCheck = stop
	}
}
