package engine

import (
	"slices"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/outbox"
	"kestrel.example/skein/internal/proto/search"
	"kestrel.example/skein/internal/proto/syncer"
	"kestrel.example/skein/internal/store"
)

// keeping is the parts that decide what a member must keep, what it may give up, and whether it is up to date.
type keeping struct {
	outbox   *outbox.Outbox
	syncer   *syncer.Syncer
	searcher *search.Searcher

	citing
	cuts
	trimming trimming
	gaps     gaps
	// relics holds the latest old bundles that were fetched to be recognised.
	relics []*wire.Bundle
	// synced is the last round of the syncer whose end was reported.
	synced syncer.Ticket
	// firstSyncAt is when a member on its first join was first synced, or zero.
	firstSyncAt mono.Time
}

// history is a channel's log as the parts see it.
type history Channel

func (h *history) Has(id wire.ID) bool { return h.store.Has(id) }

func (h *history) Had(id wire.ID) bool { return h.store.Had(id) }

func (h *history) WholeFrom() uint64 { return h.store.WholeFrom() }

func (h *history) Leaving() bool { return h.settings.Departing }

func (h *history) Settled(id wire.ID) bool {
	return h.store.Durable(id) || h.store.Lookup(id) == store.Forgotten
}

func (c *Channel) log() *history { return (*history)(c) }

func (c *Channel) openKeeping() {
	c.outbox = outbox.New(c.out(), c.log(), c.settings.Mark)
	c.handOnLog()
	c.syncer = syncer.New(c.out(), c.log())
	c.searcher = search.New(c.out(), c.log())
	c.gaps, c.cuts = gaps{due: mono.Never, lookAt: mono.Never, toppedAt: mono.LongAgo, top: c.store.Top()}, cuts{startAt: mono.Never}
}

func (c *Channel) keepingDeadline() mono.Time {
	return min(c.outbox.Deadline(), c.syncer.Deadline(), c.searcher.Deadline(), c.gaps.due, c.gaps.lookAt, c.cutsDeadline())
}

func (c *Channel) tickKeeping() {
	now := c.now()
	if c.outbox.Deadline() <= now {
		done := c.outbox.Tick(now, c.peers(), c.unreached())
		for _, id := range done.Messages {
			c.confirmed(id)
		}
		for _, id := range done.Pins {
			c.unpin(id)
		}
		c.noteHolders(done)
		c.group.Need(now, c.outbox.Witnesses(c.peers()))
	}
	c.tickSync()
	c.tickCuts()
	c.follow(c.searcher.Tick(now, c.peers()))
	if c.gaps.lookAt <= now {
		c.lookForGaps()
	}
	if c.gaps.due <= now {
		c.reviewGaps()
	}
}

func (c *Channel) unreached() bool { return c.group.Unreached() }

func (c *Channel) confirmed(id wire.ID) {
	c.unpin(id)
	c.store.Confirm(id)
	c.emit(Event{Kind: Confirmed, ID: id})
}

func (c *Channel) upKeeping(p *mesh.Peer) {
	c.outbox.Up(c.now(), c.peers())
	c.syncer.Up(c.now(), c.peers())
	if c.newcomer() && c.syncer.Synced() {
		c.syncer.Request(c.now())
	}
	c.meet(p)
}

func (c *Channel) downKeeping(p *mesh.Peer) {
	c.outbox.Down(c.now(), p)
	c.syncer.Down(c.now(), p, c.peers())
	c.searcher.Down(p)
	if c.download != nil && c.download.From() == p {
		c.downloadFailed()
	}
}

// committedKeeping notes that more of the log is on disk, and the first count of the unsaved messages.
func (c *Channel) committedKeeping(count int) {
	for _, b := range c.outbox.Saved(count) {
		c.release(b)
		c.emit(Event{Kind: Saved, ID: b.ID})
	}
	if top := c.store.Top(); top > c.gaps.top {
		c.gaps.top, c.gaps.toppedAt = top, c.now()
	}
	c.settled()
	if c.limited() {
		c.trim()
	}
}

// release sends a saved message on its way. Until a member has its start it publishes nothing, but its own
// messages enter its log at once, so that no cut can take them for history.
func (c *Channel) release(b *wire.Bundle) {
	if c.choosingStart() {
		c.keepOwn(b)
		c.planUpkeep(diskRetry)
	}
	c.saved(b)
}

// logOwnIn logs this member's messages from a bundle that waits behind a catch-up. They depend only on what it had,
// so neither their delivery here nor their confirmation has to wait for the history.
func (c *Channel) logOwnIn(b *wire.Bundle) {
	if _, pending := c.outbox.Pending(); !pending || !c.graph.Holds(b.ID) || !c.catchingUp() {
		return
	}
	for i := range b.Messages {
		if own, saved := c.outbox.Find(b.Messages[i].ID); saved && !c.holds(own.ID) {
			c.keepOwn(own)
		}
	}
}

// settled tells the parts that more IDs are in the log on disk, or given up.
func (c *Channel) settled() {
	c.outbox.Committed(c.now(), c.peers())
	c.syncer.Changed(c.now())
	c.gaps.list = slices.DeleteFunc(c.gaps.list, func(g *gap) bool { return g.missing && c.store.Has(g.id) && c.closeIfFilled(g) })
}

// receiveKeeping handles a frame, and reports whether its kind is one of this part's.
func (c *Channel) receiveKeeping(kind frame.Kind, from *mesh.Peer, r *wire.Reader) bool {
	now := c.now()
	switch kind {
	case frame.KindQuery:
		if f := frame.ReadQuery(r); r.Err() == nil {
			c.answerQuery(from, f)
		}
	case frame.KindReceipt:
		if f := frame.ReadReceipt(r); r.Err() == nil {
			c.outbox.Receipt(now, from, f)
		}
	case frame.KindSearch:
		if f := frame.ReadSearch(r); r.Err() == nil {
			if c.searcher.Report(now, from, f); c.searcher.Announces(f) && c.store.Lookup(f.ID) == store.Absent {
				c.noteTrimmedHeads([]wire.ID{f.ID}, f.ID.Height+1)
			}
		}
	case frame.KindHolder:
		if f := frame.ReadHolder(r); r.Err() == nil {
			c.follow(c.searcher.Holder(now, from, f))
		}
	case frame.KindAskHeads:
		if f := frame.ReadAskHeads(r); r.Err() == nil {
			c.answerHeads(from, f)
		}
	case frame.KindHeads:
		if f := frame.ReadHeads(r); r.Err() == nil {
			f.IDs = c.worthFetching(f.IDs, f.Top)
			c.syncer.Heads(now, from, f)
		}
	case frame.KindAskCut:
		if f := frame.ReadAskCut(r); r.Err() == nil {
			c.serveCut(from, f)
		}
	case frame.KindCutPage:
		if f := frame.ReadCutPage(r); r.Err() == nil {
			c.takeCutPage(from, f)
		}
	default:
		return false
	}
	return true
}

// heldBy has id fetched from a neighbour that says it holds it.
func (c *Channel) heldBy(from *mesh.Peer, id wire.ID) {
	if !c.choosingStart() {
		c.offered(from, id, frame.FarHop)
	}
}
