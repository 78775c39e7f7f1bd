package engine

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/history"
	"kestrel.example/skein/internal/proto/syncer"
)

// Ticket stands for one call of Sync.
type Ticket = syncer.Ticket

// Sync has the member compare with its neighbours afresh. The event StatusChanged follows when it has.
func (c *Channel) Sync(now mono.Time) Ticket {
	c.node.now = now
	defer c.node.settle()
	c.touch()
	return c.syncer.Request(now)
}

// Synced reports whether the log has, on disk, all that the neighbours had after that call of Sync.
func (c *Channel) Synced(t Ticket) bool { return c.syncer.Finished(t) && !c.choosingStart() }

func (c *Channel) tickSync() {
	now := c.now()
	if c.syncer.Deadline() > now {
		return
	}
	if c.firstSyncAt != 0 && !c.syncer.Synced() { // it has lost touch since
		c.newcomer = false
	}
	for _, lack := range c.syncer.Tick(now, c.peers(), c.unreached()) {
		c.heldBy(lack.From, lack.ID)
		c.watchGaps() // no parked bundle waits for a head, and everybody may have trimmed it
	}
	if c.syncer.WantsLinks {
		c.syncer.WantsLinks = false
		c.group.DialAll(now)
	}
	c.history.ChooseStart(now)
	if !c.syncer.Finished(c.synced + 1) {
		return
	}
	for c.syncer.Finished(c.synced + 1) {
		c.synced++
	}
	c.endJoining()
	c.skipBorrowed()
	c.emit(Event{Kind: StatusChanged})
}

// endJoining ends a first join once the member is up to date. From then on only the app gives history up.
//
// Two newcomers that agree with each other have not got the history. So one that has met only newcomers goes on
// joining for a while, unless it restarts or loses touch.
func (c *Channel) endJoining() {
	if !c.syncer.Synced() || c.choosingStart() {
		return
	}
	if c.settings.Joining {
		c.amend(func(s *Settings) { s.Joining = false })
	}
	c.firstSyncAt = cmp.Or(c.firstSyncAt, c.now())
	left := c.firstSyncAt.Add(history.MissingAfter).Sub(c.now())
	c.newcomer = c.newcomer && !c.syncer.Rooted && (left > 0 || len(c.graph.Gaps()) > 0)
	if c.newcomer {
		c.planUpkeep(max(left, time.Second))
	}
}

// answerHeads tells a neighbour of all that this member has, with what it has saved and yet to publish,
// and what it knows to be lost.
func (c *Channel) answerHeads(to *mesh.Peer, ask frame.AskHeads) {
	heads, flags := slices.Concat(c.shownHeads(), c.lostHeads()), frame.HeadsFlags(0)
	if id, ok := c.pendingHead(); ok {
		heads = append(heads, id)
	}
	slices.SortFunc(heads, wire.ID.Compare)
	heads = slices.Compact(heads)
	if c.catchingUp() || c.choosingStart() {
		flags = frame.HeadsBehind
	} else if c.syncer.Synced() {
		flags = frame.HeadsSynced
	}
	if c.newcomer {
		flags |= frame.HeadsNewcomer
	}
	c.syncer.Answer(c.now(), to, ask, heads, flags)
}
