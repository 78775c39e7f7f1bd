package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/proto/member/holdings"
	"kestrel.example/skein/internal/proto/member/logrepair"
	"kestrel.example/skein/internal/proto/member/membership"
	"kestrel.example/skein/internal/proto/member/outbox"
	"kestrel.example/skein/internal/proto/member/reconcile"
	"kestrel.example/skein/internal/proto/member/watermark"
	"kestrel.example/skein/internal/store"
)

// custody is the parts that decide what a member must keep, what it may give up, and whether it is up to date.
type custody struct {
	outbox     *outbox.Outbox
	memberList *membership.Tracker
	syncer     *reconcile.Syncer
	history    *history.History

	held      *holdings.Holdings
	mender    *logrepair.Mender
	watermark *watermark.Watermark
	doubts    *watermark.Doubts
	returning
	trimming   trimming
	confirming confirming
	// synced is the last round of the syncer whose end was reported, and pastGaps the first after the start or the last give-up.
	synced, pastGaps reconcile.Ticket
	// unnamed is a head for which a newcomer's start has had no room, until the next fold.
	unnamed wire.ID
	// handedOn, unless nil, is called when the member has left.
	handedOn func(error)
	// newcomer is true while the member was invited by others, and has yet to get their history.
	newcomer bool
	// firstSyncAt is when the member was first synced since it started, or zero.
	firstSyncAt mono.Time
}

func (c *Channel) openCustody() {
	c.outbox = outbox.New(c.queue, c.log(), c.settings.Mark)
	c.held = holdings.New(c.store, c.graph, c.outbox, &c.settings)
	c.mender = logrepair.New(logrepair.Config{Store: c.store, Graph: c.graph, Outbox: c.outbox, Held: c.held, Settings: &c.settings, Member: (*services)(c)})
	c.outbox.Resume(c.settings.Held)
	c.openReturning()
	c.syncer = reconcile.NewSyncer(c.queue, (*member)(c), c.node.rand)
	c.syncer.Server = c.node.config.Server
	c.history = history.New(c.queue, (*historyHost)(c))
	c.history.Resume(c.settings.Waits)
	c.watermark = watermark.New(c.store, c.graph, c.held, &c.settings, c.history, c.refillRoom)
	c.graph.Recalls = c.store.Recalls
	c.doubts = watermark.NewDoubts(c.queue, (*services)(c), c.store, &c.settings)
	c.newcomer = c.settings.Joining && c.settings.Invited
}

func (c *Channel) custodyDeadline() mono.Time {
	return min(c.outbox.Deadline(), c.returned.Deadline(), c.memberList.Deadline(), c.syncer.Deadline(), c.history.Deadline())
}

func (c *Channel) tickCustody() {
	now := c.now()
	if c.outbox.Deadline() <= now {
		done := c.outbox.Tick(now, c.peers(), c.unreached())
		if done.Held != nil {
			c.amend(func(s *Settings) { s.Held = *done.Held })
		}
		c.trimming.Spare(now, done.Outrun)
		c.applyConfirmations(&done)
		for _, id := range done.Pins {
			c.unpin(id)
		}
		c.memberList.Changed(now)
		c.needLinks()
	}
	c.tickReturns()
	if c.group.CutOff() {
		c.memberList.RecallSoon(now)
	}
	if c.memberList.Deadline() <= now {
		c.memberList.Tick(now)
		c.needLinks()
	}
	c.tickSync()
	if c.history.Deadline() <= now {
		c.history.Tick(now)
		c.mender.LogOwnGaps(c.history.GapIDs(maxListed))
	}
	c.drainHistory()
}

// committedCustody notes that more of the log is on disk, and the first count of the unsaved messages.
func (c *Channel) committedCustody(count int) {
	for _, b := range c.outbox.Saved(count) {
		c.seen.Saved(b)
		c.release(b)
		c.fleetClient.Saved(b.ID)
		c.emit(Event{Kind: Saved, ID: b.ID})
	}
	c.seen.Committed()
	c.returns.Review(c.now())
	c.applySkipMarkers()
	c.settled()
	if c.limited() {
		c.trim()
	} else {
		c.proveLog()
	}
}

// settled tells the parts that more IDs are in the log on disk, or given up.
func (c *Channel) settled() {
	c.outbox.Committed(c.now(), c.peers())
	c.memberList.Changed(c.now())
	c.syncer.Changed(c.now())
	c.history.Changed()
	c.committedVisiting()
	c.drainHistory()
}

// receiveCustody handles a frame, and reports whether its kind is one of this part's.
func (c *Channel) receiveCustody(kind frame.Kind, from *mesh.Peer, r *wire.Reader) bool {
	now := c.now()
	switch kind {
	case frame.KindQuery:
		if f := frame.ReadQuery(r); r.Err() == nil && !c.owned.WithholdsReceipts(from) {
			f.Passed = c.answersWithoutFetching(f)
			// An old pin must not bring skipped history. If it is still a head, it is fetched as one.
			if c.outbox.Query(now, from, f, c.peers()) && (!f.Pin || f.ID.Height >= c.store.FetchFrom()) {
				c.heldBy(from, f.ID)
			}
		}
	case frame.KindReceipt:
		if f := frame.ReadReceipt(r); r.Err() == nil && (f.Leaving || !c.owned.DoubtsReceipts(from)) {
			c.outbox.Receipt(now, from, f)
			c.returned.Receipt(now, from, f)
		}
	case frame.KindMemberList, frame.KindSuccessorQuery, frame.KindAccepted:
		c.memberList.Receive(now, kind, from, r)
		c.outbox.MemberListHeard(now)
		c.syncer.Reconsider(now)
	default:
		if !c.history.Receive(now, kind, from, r) {
			return false
		}
		c.drainHistory()
	}
	return true
}

// answersWithoutFetching reports whether a query is answered at once, even if the answer is that the member has skipped its ID.
// A gap that is still wanted is fetched first, and so is a message that only a look can show to be delivered.
func (c *Channel) answersWithoutFetching(q frame.Query) bool {
	if want := c.watermark.Wants(q.ID); want != watermark.NoGap {
		return want == watermark.Unwanted
	}
	// A gap that has just arrived is answered for once it is on disk.
	return q.Passed && !c.store.GivenUp(q.ID) && c.store.Lookup(q.ID) != store.Unsure
}

// heldBy has id fetched from a neighbour that says it holds it.
func (c *Channel) heldBy(from *mesh.Peer, id wire.ID) {
	if !c.choosingStart() {
		c.fetcher.Offered(c.now(), from, id, frame.FarHop)
	}
}
