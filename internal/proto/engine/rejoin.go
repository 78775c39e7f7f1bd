package engine

import (
	"math"
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/recovery"
	"kestrel.example/skein/internal/store"
)

// A member that leaves keeps the heads of its log, which cover all that its app has sent or read. If it joins again it
// recovers until it has them back, so that its next message follows the old ones.

const (
	// maxFollows bounds the former heads that a message cites besides those of the log.
	maxFollows = 64
	// maxFormerHeads bounds those that are waited for. Honest members fold more.
	maxFormerHeads = 4 * maxHeads
)

// former returns what the folder keeps when it leaves.
func (c *Channel) former() (former folder.Former, err error) {
	former = c.settings.Former()
	heads := c.spreadHeads()
	former.KnowsLast = !c.isRecovering() || c.settings.Recovery.KnowsLast
	former.Dropped = c.outbox.Last() != nil || former.Dropped && c.isRecovering()
	if c.leavesLastCopy() {
		former.GoneUnder = max(former.GoneUnder, c.store.Top()+1)
		// A member that is leaving too may yet have the others, so they are searched for. What has expired is not cited.
		heads = slices.DeleteFunc(heads, func(id wire.ID) bool { return c.store.Lookup(id) == store.Forgotten })
	} else if !c.isRecovering() { // heights have begun again since, and these are not gone
		former.GoneUnder = 0
	}
	former.Follows = recovery.Highest(maxFollows, heads, c.follows())
	former.Expired = slices.DeleteFunc(slices.Clone(former.Follows), func(id wire.ID) bool {
		return c.store.Lookup(id) != store.Forgotten && (c.store.Has(id) || !slices.Contains(former.Expired, id))
	})
	former.Awaited = slices.DeleteFunc(recovery.Highest(maxFormerHeads, heads, former.Awaited, former.Expired), func(id wire.ID) bool {
		return c.store.GivenUp(id) && !c.store.Has(id)
	})
	former.Holders = c.holdersOf(former.Awaited)
	former.Keys, err = c.store.KeepKeys()
	return former, err
}

// askFloors has the neighbours of a leaver say whether its heads have expired there too, which they do not tell unasked.
// The departure does not wait for that.
func (c *Channel) askFloors() {
	if slices.ContainsFunc(c.store.Heads(), (*enrolled)(c).Trimmed) {
		c.syncer.Request(c.now())
	}
}

// holdersOf returns the members that may keep some of the heads, which ascend. Only a neighbour's floor rules it out.
func (c *Channel) holdersOf(heads []wire.ID) []link.MemberID {
	if len(heads) == 0 {
		return nil
	}
	holders := c.roll.Holders()
	for _, p := range c.peers() {
		if c.history.FloorOf(p) > heads[len(heads)-1].Height {
			holders = slices.DeleteFunc(holders, func(id link.MemberID) bool { return id == p.Contact().ID })
		}
	}
	holders = append(holders, c.recovery.UnknownHolders()...)
	return holders[:min(len(holders), frame.MaxNames)]
}

// leavesLastCopy reports whether a departure ends because no member stays. One that declines the log may hold its heads.
func (c *Channel) leavesLastCopy() bool {
	stays := func(p *mesh.Peer) bool { return !c.roll.Gone(p.Contact().ID) }
	return c.settings.Departing && !c.Owes() && !c.roll.Inherited() && !c.unreached() && !slices.ContainsFunc(c.peers(), stays)
}

// spreadHeads returns IDs that cover the log, but for what nobody else may have: to wait for that could be in vain. A bundle
// that the member has packed gives way to its messages, which their authors publish again if it did not get out.
func (c *Channel) spreadHeads() (heads []wire.ID) {
	if c.outbox.Last() == nil && c.syncer.Matched() {
		return slices.Clone(c.store.DurableHeads())
	}
	covered := map[wire.ID]bool{}
	// The highest comes first, so whatever covers an ID has been seen before it.
	for open := recovery.Highest(math.MaxInt, c.store.DurableHeads()); len(open) > 0; {
		id := open[len(open)-1]
		open = open[:len(open)-1]
		b, _ := c.outbox.Find(id)
		if b == nil {
			b = c.store.Get(id)
		}
		if b != nil && !covered[id] && c.mayBeOnlyHere(b) {
			inside := slices.DeleteFunc(slices.Clone(b.Contents.Messages), func(m wire.ID) bool { return m == id })
			open = recovery.Highest(math.MaxInt, open, b.Cites, inside)
			continue
		}
		if !covered[id] {
			heads = append(heads, id)
		}
		if b != nil {
			for _, under := range slices.Concat(b.Cites, b.Contents.Messages) {
				covered[under] = true
			}
		}
	}
	return heads
}

// mayBeOnlyHere reports whether b is an unconfirmed message of this member's, or a bundle that it has packed.
func (c *Channel) mayBeOnlyHere(b *wire.Bundle) bool {
	return b.Publisher == c.node.Key() && (!b.Solo() || c.Unconfirmed(b.ID) != nil)
}

// follows returns the former heads that a new message must cite, since the log's own do not cover them. One that was
// given up is cited only if a neighbour's cut shows that members have had it. Otherwise all would wait for it.
func (c *Channel) follows() []wire.ID {
	if c.settings.Sent { // its first message has cited them
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.settings.Follows), func(id wire.ID) bool {
		return c.store.Durable(id) || c.store.GivenUp(id) && c.store.Waived().Cut.Top() < id.Height
	})
}

// precedesStart takes a former head that a member from now has fetched, if that is part of the history which it skips.
// The fetch has shown that it can be cited, and the app must not get it.
func (c *Channel) precedesStart(b *wire.Bundle) bool {
	if !c.settings.FromNow || b.ID.Height >= c.store.Waived().Start {
		return false
	}
	ids := slices.DeleteFunc(append([]wire.ID{b.ID}, b.Contents.Messages...), func(id wire.ID) bool { return !c.formerHead(id) || c.store.Has(id) })
	if len(ids) == 0 || len(b.Messages) > 0 && !c.store.InSkipped(b) {
		return false
	}
	if !c.store.Waiving() {
		c.store.Waive(store.Waiver{Before: ids})
	}
	c.planUpkeep(statusEvery)
	return true
}

// formerHead reports whether the member waits for id, or cites it, only because it had it before it left.
func (c *Channel) formerHead(id wire.ID) bool { return c.recovery.IsFormerHead(id) }

// forgoes stops the wait for a former head in place of a waiver that no neighbour has a
// cut for. That history is gone, so heights begin again, and the waiver would mark all the new messages under it late.
func (c *Channel) forgoes(w store.Waiver) bool {
	if len(w.Gaps) != 1 || w.Floor > 0 || !c.recovery.Forgo(w.Gaps[0]) {
		return false
	}
	if slices.Contains(c.missing(), w.Gaps[0]) {
		c.history.Withdraw(w.Gaps[0])
	}
	return true
}
