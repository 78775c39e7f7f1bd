package engine

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/holdings"
	"kestrel.example/skein/internal/store"
)

// former returns what the folder keeps when it leaves.
func (c *Channel) former() (former folder.Former, err error) {
	former = c.held.Former(holdings.Departure{Self: c.node.Key(), Matched: c.syncer.Matched(), LastCopy: c.leavesLastCopy()})
	former.Holders = c.holdersOf(former.Awaited)
	former.Keys, err = c.store.KeepKeys()
	return former, err
}

// askFloors has the neighbours of a leaver say whether its heads have expired there too, which they do not tell unasked.
// The departure does not wait for that.
func (c *Channel) askFloors() {
	if slices.ContainsFunc(c.store.Heads(), c.held.Trimmed) {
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
