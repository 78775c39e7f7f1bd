package engine

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed/preview"
)

// skipCheckEvery is how often a member with Settings.SkipBehind has its keepers count its backlog, while that may be too long.
const skipCheckEvery = 5 * time.Second

// skipping is the state of that setting.
type skipping struct {
	// check is nil unless a count, or the skip that follows it, is under way. No other begins before checkAt.
	check   *backlogCheck
	checkAt mono.Time
}

// considerSkipping applies Settings.SkipBehind.
func (c *Channel) considerSkipping(now mono.Time) {
	limit := c.settings.SkipBehind
	if c.check != nil && (limit <= 0 || !c.Awake()) {
		c.check.stop()
		c.check = nil
	}
	if limit <= 0 || c.check != nil || now < c.checkAt || !c.Awake() || c.checkSkip() != nil || c.settings.Departing {
		return
	}
	head, lacks := c.client.HighestLacked()
	top := max(c.store.Top(), c.store.FetchFrom(), c.store.SkipState().Start)
	if !lacks || head.Height <= top || head.Height-top <= uint64(limit/wire.MaxMessages) { // a bundle is at least one height
		return
	}
	c.checkAt = now.Add(skipCheckEvery)
	c.check = &backlogCheck{c: c, top: top, needed: limit + 1}
	c.check.begin()
}

// backlogCheck finds out whether the log lacks so many messages, and then skips. A keeper's count may be an estimate, which is no
// reason to drop a message. So the member reads the keeper's log backwards, and counts for itself.
type backlogCheck struct {
	c *Channel
	// top is the height above which the member had neither logged nor declined anything when the check began.
	top uint64
	// needed is how many more messages it must find, and unread is about how many entries may hold them.
	needed, unread int
	// stop ends the call that is under way.
	stop func()
}

func (b *backlogCheck) begin() {
	b.fetch(preview.Request{Span: preview.Summary, Limit: 1, Floor: b.top + 1}, func(summary *preview.Reply) {
		b.unread = summary.New
		b.goOn(preview.Request{Span: preview.Newest})
	})
}

func (b *backlogCheck) goOn(next preview.Request) {
	switch {
	case b.needed <= 0:
		b.stop = b.c.skip(b.end)
	case b.needed > b.unread:
		b.end(nil)
	default:
		next.Limit, next.Bytes = min(b.needed, preview.MaxPage), preview.MaxPageBytes
		b.fetch(next, b.count)
	}
}

func (b *backlogCheck) count(page *preview.Reply) {
	for _, e := range page.Entries {
		m := e.Message
		if verdict := b.c.Judge(policy.HeaderOf(m)); m.ID.Height > b.top && m.Author != b.c.node.Key() && !verdict.Void && !verdict.Erased {
			b.needed--
		}
	}
	if b.unread -= max(1, len(page.Entries)); !page.More {
		b.unread = 0
	}
	b.goOn(preview.Request{Span: preview.Before, Position: page.Edge})
}

func (b *backlogCheck) fetch(asked preview.Request, got func(*preview.Reply)) {
	b.stop = b.c.fetchPage(asked, func(_ *preview.Reply, err error) { b.end(err) }, got)
}

func (b *backlogCheck) end(error) {
	if b.c.check == b {
		b.c.check = nil
	}
}
