package engine

import (
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/history"
	"kestrel.example/skein/internal/proto/outbox"
	"kestrel.example/skein/internal/proto/syncer"
	"kestrel.example/skein/internal/store"
)

// keeping is the parts that decide what a member must keep, what it may give up, and whether it is up to date.
type keeping struct {
	outbox  *outbox.Outbox
	syncer  *syncer.Syncer
	history *history.History

	citing
	trimming trimming
	// refetched holds the latest trimmed bundles that were fetched again to be recognised.
	refetched []*wire.Bundle
	// synced is the last round of the syncer whose end was reported, and pastGaps the first after the last give-up.
	synced, pastGaps syncer.Ticket
	// handedOn, unless nil, is called when the member has left.
	handedOn func()
	// newcomer is true while the member was invited by others, and has yet to get their history.
	newcomer bool
	// firstSyncAt is when the member was first synced since it started, or zero.
	firstSyncAt mono.Time
}

// logView is a channel's log as the outbox and the hand-over see it.
type logView Channel

func (l *logView) Has(id wire.ID) bool { return l.store.Has(id) }

func (l *logView) Had(id wire.ID) bool { return l.store.Had(id) }

func (l *logView) WholeFrom() uint64 { return l.store.WholeFrom() }

func (l *logView) Leaving() bool { return l.settings.Departing }

func (l *logView) Settled(id wire.ID) bool {
	return l.store.Durable(id) || l.store.Lookup(id) == store.Forgotten
}

func (c *Channel) log() *logView { return (*logView)(c) }

// syncView is the log as a Sync sees it, which does not wait for what has been given up and reported.
type syncView Channel

func (v *syncView) Settled(id wire.ID) bool {
	return (*logView)(v).Settled(id) || v.store.GivenUp(id)
}

func (c *Channel) openKeeping() {
	c.outbox = outbox.New(c.out(), c.log(), c.settings.Mark)
	c.handOnLog()
	c.syncer = syncer.New(c.out(), (*syncView)(c))
	c.history = history.New(c.out(), (*historian)(c))
	c.newcomer = c.settings.Joining && c.settings.Invited
}

func (c *Channel) keepingDeadline() mono.Time {
	return min(c.outbox.Deadline(), c.syncer.Deadline(), c.history.Deadline())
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
	if c.history.Deadline() <= now {
		c.history.Tick(now)
	}
	c.drainHistory()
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
	if c.newcomer && c.syncer.Synced() {
		c.syncer.Request(c.now())
	}
	c.history.Up(c.now(), p)
}

func (c *Channel) downKeeping(p *mesh.Peer) {
	c.outbox.Down(c.now(), p)
	c.syncer.Down(c.now(), p, c.peers())
	c.history.Down(c.now(), p)
}

// committedKeeping notes that more of the log is on disk, and the first count of the unsaved messages.
func (c *Channel) committedKeeping(count int) {
	for _, b := range c.outbox.Saved(count) {
		c.release(b)
		c.emit(Event{Kind: Saved, ID: b.ID})
	}
	c.applyWaivers()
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

// settled tells the parts that more IDs are in the log on disk, or given up.
func (c *Channel) settled() {
	c.outbox.Committed(c.now(), c.peers())
	c.syncer.Changed(c.now())
	c.history.Changed()
	c.drainHistory()
}

// receiveKeeping handles a frame, and reports whether its kind is one of this part's.
func (c *Channel) receiveKeeping(kind frame.Kind, from *mesh.Peer, r *wire.Reader) bool {
	now := c.now()
	switch kind {
	case frame.KindQuery:
		if f := frame.ReadQuery(r); r.Err() == nil {
			f.Passed = f.Passed && !c.store.GivenUp(f.ID) // a gap that turns up is fetched
			c.answerQuery(from, f)
		}
	case frame.KindReceipt:
		if f := frame.ReadReceipt(r); r.Err() == nil {
			c.outbox.Receipt(now, from, f)
		}
	case frame.KindAskHeads:
		if f := frame.ReadAskHeads(r); r.Err() == nil {
			c.answerHeads(from, f)
		}
	case frame.KindHeads:
		if f := frame.ReadHeads(r); r.Err() == nil {
			c.syncer.Heads(now, from, f)
		}
	default:
		if !c.history.Receive(now, kind, from, r) {
			return false
		}
		c.drainHistory()
	}
	return true
}

// heldBy has id fetched from a neighbour that says it holds it.
func (c *Channel) heldBy(from *mesh.Peer, id wire.ID) {
	if !c.choosingStart() {
		c.offered(from, id, frame.FarHop)
	}
}
