package engine

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk"
)

// This file has what package keeper needs of a node. It calls these while the node handles an input, so they take no time and send nothing.

// Keeper is the part of a node that keeps channels for a fleet.
type Keeper interface {
	KeeperHost
	// Acts reports whether it is this keeper's turn to do what only one of a channel's three should.
	Acts(wire.ChannelID) bool
	// Event sees each event as it happens. It may only read the node.
	Event(Event)
	Deadline() mono.Time
	Tick(now mono.Time)
}

// Keep makes the node a keeper.
func (n *Node) Keep(now mono.Time, k Keeper) {
	n.now, n.keeper = now, k
	n.HostVisits(k)
}

func (n *Node) keeperDeadline() mono.Time {
	if n.keeper == nil {
		return mono.Never
	}
	return n.keeper.Deadline()
}

// Now returns the time of the input that is being handled.
func (n *Node) Now() mono.Time { return n.now }

// Rand returns the node's generator.
func (n *Node) Rand() *rand.Rand { return n.rand }

// Call starts a call to another node.
func (n *Node) Call(call *session.Call) (cancel func()) {
	n.sessions().Call(n.now, call)
	return func() { n.sessions().Cancel(call) }
}

// InCommit has a commit call run, and then has finish called with its result.
func (n *Node) InCommit(run func() error, finish func(error)) {
	n.enqueue(n.now, func() *task { return &task{run: run, finish: finish} })
}

// TakeFromSibling checks bundles, and delivers or parks them.
func (c *Channel) TakeFromSibling(from wire.Key, raws [][]byte) {
	(*visited)(c).Take(from, raws, func(mono.Time) {})
}

// ShowFleet tells the channel's members of the list.
func (c *Channel) ShowFleet() { c.tellFleet() }

// Mending reports whether damage hides a part of the log.
func (c *Channel) Mending() bool { return (*enrolled)(c).Mending() }

// DiskBytes is that of the status.
func (c *Channel) DiskBytes() int64 { return c.store.Bytes() }

// Had reports whether id has been in the log on disk, or was given up.
func (c *Channel) Had(id wire.ID) bool { return !c.cutting && (c.log().Had(id) || c.store.GivenUp(id)) }

// StoredHeads returns the heads of the log on disk, but for those that were trimmed.
func (c *Channel) StoredHeads() []wire.ID {
	return slices.DeleteFunc(slices.Clone(c.store.DurableHeads()), func(id wire.ID) bool { return c.trims() && c.store.Lookup(id) == store.Forgotten })
}

// FetchFrom fetches heads from a sibling, past any quota. It reports false if it has to dial the sibling first.
func (c *Channel) FetchFrom(sibling fleet.Keeper, heads []wire.ID) (linked bool) {
	c.touch()
	at := slices.IndexFunc(c.peers(), func(p *mesh.Peer) bool { return p.Key == sibling.Key })
	if at < 0 {
		c.group.AddSeeds(c.now(), mesh.Seeds{Members: []netip.AddrPort{sibling.Addr}})
	}
	for _, id := range heads {
		if c.siblingsTop = max(c.siblingsTop, id.Height); at >= 0 && !c.cutting && !c.holds(id) {
			c.heldBy(c.peers()[at], id)
		}
	}
	return at >= 0
}

// overQuota returns why a keeper does not log a bundle. To the members it is one whose disk is full.
func (c *Channel) overQuota(b *wire.Bundle) error {
	if k := c.node.keeper; k != nil && b.ID.Height > c.siblingsTop && !c.refilling {
		if refusal := k.RefusesDeposit(c); refusal != 0 {
			return fmt.Errorf("%w: %w", disk.ErrFull, refusal)
		}
	}
	return nil
}

// PassMissing gives up each missing ID for which the bundles that wait pass a test. It reports whether any was missing.
func (c *Channel) PassMissing(passes func(waiting []*wire.Bundle) bool) bool {
	if c.left || c.cutting || len(c.missing()) == 0 {
		return false
	}
	c.touch()
	c.history.GiveUpIf(c.now(), func(id wire.ID) bool { return passes(c.graph.Behind(id)) })
	c.drainHistory()
	return true
}
