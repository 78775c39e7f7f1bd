package engine

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/outbox"
)

// Depart leaves the channel as soon as it owes nothing, since a saved message is resent until it is
// confirmed. Until then Settings.Departing is set, across restarts, and Join calls the departure off.
// The next commit stores that, or deletes the channel: see [Channel.AfterCommit].
func (c *Channel) Depart(now mono.Time) {
	n := c.node
	n.now = now
	// The other holders may be leaving too, and only their answers can show that.
	if len(c.peers()) > 0 && len(c.store.DurableHeads()) > 0 {
		c.setFewHolders(true)
	}
	c.amend(func(s *Settings) { s.Departing, s.Paused, s.CreateKey = true, false, nil })
	n.departing = append(n.departing, c)
	if messages, _ := c.outbox.Size(); messages > 0 || c.mayHoldLastCopy() {
		c.handOnLog()
		n.connect(now)
	}
	n.settle()
}

// AfterHandingOn has done called once a departure that waits only for a receipt for the log has ended, and at once
// for any other. Done must not call the node.
func (c *Channel) AfterHandingOn(done func()) {
	if messages, _ := c.outbox.Size(); c.left || messages > 0 || len(c.peers()) == 0 {
		done()
		return
	}
	c.handedOn = done
}

// Owes reports whether the member has something that must reach a member that is staying, before it is deleted.
func (c *Channel) Owes() bool {
	messages, _ := c.outbox.Size()
	return !c.left && (messages > 0 || c.mayHoldLastCopy() && c.outbox.Pinned())
}

// mayHoldLastCopy reports whether a member that is staying may depend on this one alone for a confirmed message.
func (c *Channel) mayHoldLastCopy() bool {
	return c.settings.FewHolders && c.group.Known() > c.outbox.Leavers(c.peers())
}

// handOnLog has a departing member ask for receipts for its heads, which prove that another has the whole log.
func (c *Channel) handOnLog() {
	if c.settings.Departing && c.settings.FewHolders {
		for _, id := range c.store.DurableHeads() {
			c.outbox.Pin(c.now(), id)
		}
	}
}

// noteHolders notes whether the latest confirmation left out a known member, with less than a quorum.
func (c *Channel) noteHolders(done outbox.Confirmed) {
	if len(done.Messages) > 0 && !c.settings.Departing {
		c.setFewHolders(done.Holders < min(outbox.Quorum, c.group.Known()))
	}
}

// answerQuery gives a receipt, or fetches the message first. A member with few links that gives one to a leaver
// may become the last holder.
func (c *Channel) answerQuery(from *mesh.Peer, q frame.Query) {
	if q.Leaving && !c.settings.Departing && len(c.peers()) <= outbox.Quorum {
		c.setFewHolders(true)
	}
	if c.outbox.Query(c.now(), from, q, c.peers()) {
		c.heldBy(from, q.ID)
	}
}

func (c *Channel) setFewHolders(few bool) {
	if few != c.settings.FewHolders {
		c.amend(func(s *Settings) { s.FewHolders = few })
	}
}

// finishDeparture leaves a departing channel that owes nothing more, and returns the task that deletes it, or nil.
func (n *Node) finishDeparture() *task {
	n.departing = slices.DeleteFunc(n.departing, func(c *Channel) bool { return c.left || !c.settings.Departing })
	for _, c := range n.departing {
		if !c.Owes() {
			return c.leave(func(error) {
				if c.handedOn != nil {
					c.handedOn()
				}
			})
		}
	}
	return nil
}
