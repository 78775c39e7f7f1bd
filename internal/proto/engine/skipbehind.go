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
	if c.check != nil && (limit <= 0 || !c.Awake() || c.cutting || c.check.skipping && c.check.shortfall() > 0) {
		c.check.stop()
		c.check = nil
	}
	if limit <= 0 || c.check != nil || now < c.checkAt || !c.Awake() || c.checkSkip() != nil || c.settings.Departing {
		return
	}
	head, lacks := c.client.HighestLacked()
	top := c.knownTop()
	if !lacks || head.Height <= top || head.Height-top <= uint64(limit/wire.MaxMessages) { // a bundle is at least one height
		return
	}
	c.checkAt = now.Add(skipCheckEvery)
	c.check = &backlogCheck{c: c}
	c.check.begin()
}

// backlogCheck finds out whether the log lacks more messages than SkipBehind allows, and then skips. An estimate is no reason to
// drop a message, and only decides whether to look. The proof is a count of messages that are higher than all that the member has. It
// starts at the end of the keeper's log, since the member is meanwhile catching up from the other side.
type backlogCheck struct {
	c     *Channel
	pages []countedPage
	// unread bounds the entries that the member will still read itself, from a keeper that sends pages in place of tallies.
	unread int
	// length is how many entries such a keeper has logged in all.
	length int
	// skipping is true once the count was high enough. Stop ends the call that is under way.
	skipping bool
	stop     func()
}

// countedPage stands for some messages to show, of other authors. None is under the height lowest.
type countedPage struct {
	count  int
	lowest uint64
}

// shortfall returns how many more messages the proof needs. It grows again when the log reaches a page.
func (b *backlogCheck) shortfall() int {
	needed, top := b.c.settings.SkipBehind+1, b.c.knownTop()
	for _, page := range b.pages {
		if page.lowest > top {
			needed -= page.count
		}
	}
	return min(needed, b.c.settings.SkipBehind+1-b.surplus())
}

// surplus returns by how many entries the keeper's log is longer than the member's log and outbox. That spares the member the pages,
// which would share its line with the catch-up. It proves nothing once the member has passed over any history, or if messages can be void.
func (b *backlogCheck) surplus() int {
	log := b.c.store
	if b.c.owned != nil || log.Skipped() > 0 || log.SkipState().SkipUnder > 0 || log.SkipState().Start > 0 {
		return 0
	}
	return b.length - int(log.End().Index) - len(log.Outbox())
}

func (b *backlogCheck) begin() {
	b.fetch(preview.Request{Span: preview.Summary, Limit: 1, Floor: b.c.knownTop() + 1}, func(estimate *preview.Reply) {
		b.unread = estimate.New + preview.MaxPage
		b.goOn(preview.Request{Span: preview.Newest}, estimate.New >= b.shortfall())
	})
}

func (b *backlogCheck) goOn(next preview.Request, more bool) {
	switch needed := b.shortfall(); {
	case needed <= 0:
		if b.skipping = true; b.c.node.config.AuditSkips != nil {
			b.c.node.config.AuditSkips(b.c.id)
		}
		b.stop = b.c.skip(b.end)
	case !more:
		b.end(nil)
	default:
		next.Limit, next.Bytes, next.Top, next.Enough = min(needed, preview.MaxPage), preview.MaxPageBytes, b.c.knownTop(), needed
		b.fetch(next, b.count)
	}
}

func (b *backlogCheck) count(page *preview.Reply) {
	counted, top := countedPage{lowest: wire.MaxHeight}, b.c.knownTop()
	if page.Tally != nil {
		counted = countedPage{page.Tally.Above, page.Tally.Lowest}
	}
	for _, e := range page.Entries {
		m := e.Message
		b.length = max(b.length, int(e.Position.Index))
		if verdict := b.c.Judge(policy.HeaderOf(m)); m.ID.Height > top && m.Author != b.c.node.Key() && !verdict.Void && !verdict.Erased {
			counted = countedPage{counted.count + 1, min(counted.lowest, m.ID.Height)}
		}
	}
	b.pages, b.unread = append(b.pages, counted), b.unread-len(page.Entries)
	b.goOn(preview.Request{Span: preview.Before, Position: page.Edge}, page.More && b.unread > 0)
}

func (b *backlogCheck) fetch(asked preview.Request, got func(*preview.Reply)) {
	b.stop = b.c.fetchPage(asked, func(_ *preview.Reply, err error) { b.end(err) }, got)
}

func (b *backlogCheck) end(error) {
	if b.c.check == b {
		b.c.check = nil
	}
}
