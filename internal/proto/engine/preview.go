package engine

import (
	"fmt"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/feed/preview"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/store"
)

// This file connects package preview to a channel. previewedheads.go, summary.go, skip.go and skipbehind.go have the rest.

// ErrOldKeepers means that the keepers know no previews.
var ErrOldKeepers = rpc.ErrOldKeepers

// maxQueries bounds the previews of one channel that run at once.
const maxQueries = 256

// previewing is a member's part in previews and skips.
type previewing struct {
	seen    *preview.Seen
	queries []*query
	// logsStart is the keeper's position of the log's first message, as the app has last previewed that.
	logsStart store.Position
	// reachedStart is true if the last page has come back to there from later ones. The next must get past it, or paging would never end.
	reachedStart bool
	skipping
}

// query is a call of the app that waits for the keepers.
type query struct {
	*rpc.Query
	// tick reports whether the call has ended, and fail ends it.
	tick func(now mono.Time) bool
	fail func(error)
}

func (c *Channel) openPreviewing() { c.seen = preview.NewSeen(c.store, &c.settings, c.amend) }

// Preview gets a page from the keepers, even while the channel sleeps. It calls done once the member has stored that its next
// message must follow the page, and has the records by which to judge it. Done must not call the node. Stop ends the wait.
func (c *Channel) Preview(now mono.Time, asked preview.Request, done func(*preview.Reply, error)) (stop func()) {
	c.node.now = now
	defer c.node.settle()
	asked.Noted, asked.Passed = c.seen.Noted(), c.passedBefore(&asked)
	if asked.Span == preview.Summary {
		asked.Enough = preview.Enough
	}
	return c.fetchPage(asked, forPage(done), func(page *preview.Reply) {
		c.noteLogsStart(&asked, page)
		c.showPage(page, forPage(done))
	})
}

func forPage(done func(*preview.Reply, error)) func(*preview.Reply, error) {
	return func(page *preview.Reply, err error) { forApp(func(err error) { done(page, err) })(err) }
}

func (c *Channel) fetchPage(asked preview.Request, failed func(*preview.Reply, error), got func(*preview.Reply)) (stop func()) {
	q := &query{fail: func(err error) { failed(nil, err) }}
	var page *preview.Reply
	undescribed := asked.Span == preview.Summary && asked.Enough > 0
	q.tick = func(now mono.Time) bool {
		switch {
		case !undescribed:
		case c.choosingStart() && !c.Awake():
			q.fail(errNoStart)
			return true
		case c.choosingStart() || c.cutting:
			q.Recheck(now)
			return false
		default:
			undescribed = false
			q.Describe(c.describeLog)
		}
		if page == nil {
			var err error
			if page, err = q.Tick(now); err != nil {
				q.fail(err)
				return true
			}
			c.takePasses(page)
		}
		return page != nil && c.judges(q, func() { got(page) })
	}
	return c.startQuery(q, asked)
}

// judges calls ready unless records that the query has brought have yet to count, and reports whether the query has ended.
func (c *Channel) judges(q *query, ready func()) bool {
	if c.rejudging() && c.owned.Fault() != nil {
		q.fail(fmt.Errorf("storing the channel's records: %w", c.owned.Fault()))
		return true
	}
	if c.rejudging() {
		q.Recheck(c.now())
		return false
	}
	ready()
	return true
}

func (c *Channel) takePasses(page *preview.Reply) {
	if page == nil || c.owned == nil {
		return
	}
	bundles := make([]*wire.Bundle, len(page.Entries))
	for i, e := range page.Entries {
		bundles[i] = e.Message.Alone()
	}
	c.owned.TakeRecords(page.Passes, bundles)
}

func (c *Channel) showPage(page *preview.Reply, done func(*preview.Reply, error)) {
	// The log would not take a message without its author's pass either.
	page.Entries = slices.DeleteFunc(page.Entries, func(e store.Entry) bool { return c.Judge(policy.HeaderOf(e.Message)).Unknown })
	page.Mentions.IDs = slices.DeleteFunc(page.Mentions.IDs, c.store.Had)
	noted, wait := c.seen.Note(page)
	spared := c.spareFromSkip(page)
	stored := func(err error) {
		if c.left {
			err = ErrLeft
		}
		if noted(err); err != nil {
			done(nil, err)
			return
		}
		done(page, nil)
	}
	if !wait && !spared {
		stored(nil)
		return
	}
	c.writer.After(stored)
}

func (c *Channel) startQuery(q *query, asked preview.Request) (stop func()) {
	switch {
	case c.left:
		q.fail(ErrLeft)
	case c.client == nil:
		q.fail(ErrNoFleet)
	case len(c.queries) == maxQueries:
		q.fail(fmt.Errorf("%w: %d previews of the channel are under way", ErrBusy, maxQueries))
	default:
		q.Query = rpc.NewQuery(c.now(), (*services)(c).Calls(), c.client.List(), (*visited)(c), asked)
		c.queries = append(c.queries, q)
		c.touch()
		return func() { c.endQuery(q) }
	}
	return func() {}
}

func (c *Channel) endQuery(q *query) {
	q.Cancel()
	c.queries = slices.DeleteFunc(c.queries, func(other *query) bool { return other == q })
}

func (c *Channel) previewsDeadline() mono.Time {
	due := mono.Never
	for _, q := range c.queries {
		due = min(due, q.Deadline())
	}
	return due
}

func (c *Channel) tickPreviews(now mono.Time) {
	c.considerSkipping(now)
	if c.client == nil {
		c.failQueries(ErrNoFleet)
	}
	for _, q := range slices.Clone(c.queries) {
		if q.SetList(now, c.client.List()); q.Deadline() <= now && q.tick(now) {
			c.endQuery(q)
		}
	}
}

func (c *Channel) failQueries(err error) {
	for _, q := range slices.Clone(c.queries) {
		c.endQuery(q)
		q.fail(err)
	}
}

// VerifyPage implements rpc.Previewer.
func (v *visited) VerifyPage(raws [][]byte, done func(mono.Time, []*wire.Bundle)) {
	c := (*Channel)(v)
	all := func(wire.ID) bool { return true }
	rpc.Verify(c.now(), &c.node.jobs, c.node.config.Codec, c.id, raws, all, func(now mono.Time, genuine []*wire.Bundle, rejected int) {
		if c.left {
			return
		}
		c.counters.Rejected += uint64(rejected)
		if rejected > 0 || slices.ContainsFunc(genuine, func(b *wire.Bundle) bool { return !b.Solo() || b.HasErased && c.owned == nil }) {
			genuine = nil
		}
		c.touch()
		done(now, genuine)
	})
}
