package engine

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/visit"
)

// This file gets a phone its fleets' newest lists, once for all its channels.

// lists returns those that the node's channels and their errands go by.
func (n *Node) lists() (lists []*fleet.List) {
	add := func(list *fleet.List) {
		if list != nil && !slices.ContainsFunc(lists, func(l *fleet.List) bool { return visit.EditionOf(l) == visit.EditionOf(list) }) {
			lists = append(lists, list)
		}
	}
	for _, c := range n.channels {
		add(c.Fleet())
		for _, a := range c.errands {
			add(a.inner.List())
		}
	}
	return lists
}

// inquire follows a hello that a keeper has left unanswered, perhaps because it is gone. It asks for a later list at that
// address, where there may be a successor, and at a random one of each list of that fleet.
func (n *Node) inquire(silent session.Server) {
	if n.host != nil { // its siblings bring it the list
		return
	}
	lists := n.lists()
	for _, stale := range lists {
		if !slices.Contains(stale.Keepers, fleet.Keeper(silent)) {
			continue
		}
		n.sendInquiry(silent.Addr, stale, wire.Key{})
		for _, l := range lists {
			if other := l.Keepers[n.rand.IntN(len(l.Keepers))]; l.Fleet == stale.Fleet && other.Addr != silent.Addr {
				n.sendInquiry(other.Addr, stale, wire.Key{})
			}
		}
	}
}

func (n *Node) sendInquiry(to netip.AddrPort, list *fleet.List, keeper wire.Key) {
	if packet, err := (fleet.Inquiry{List: list.Number, Keeper: keeper}).Seal(list.Fleet, n.config.Rand); err == nil {
		n.config.Out.Packet(to, packet, nil)
	}
}

func (n *Node) receiveInquiry(from netip.AddrPort, packet []byte) {
	if n.host != nil {
		list := n.host.List()
		if q, ok := fleet.OpenInquiry(list.Fleet, packet); ok && q.Keeper == (wire.Key{}) && q.List < list.Number {
			n.sendInquiry(from, list, n.Key())
		}
		return
	}
	for _, list := range n.lists() {
		asked := slices.ContainsFunc(list.Keepers, func(k fleet.Keeper) bool { return k.Addr == from })
		if q, ok := fleet.OpenInquiry(list.Fleet, packet); ok && asked && q.Keeper != (wire.Key{}) && !n.Asleep() {
			n.relist(fleet.Keeper{Key: q.Keeper, Addr: from})
		}
	}
}

// NewerList is told by a keeper's answer.
func (v *visited) NewerList(at fleet.Keeper) { v.node.relist(at) }

// relist fetches a keeper's list, for all that go by an earlier one.
func (n *Node) relist(at fleet.Keeper) {
	if n.relisting != nil && !n.sessions().Failing(n.relisting.To) {
		return
	}
	n.sessions().Cancel(n.relisting)
	n.relisting = visit.FetchList(n.now, n.sessions(), at, func(now mono.Time, list *fleet.List) {
		if n.relisting = nil; list == nil {
			return
		}
		for _, c := range n.channels {
			if visit.EditionOf(c.Fleet()).Fleet == list.Fleet {
				c.learnFleet(list)
			}
			for _, a := range c.errands {
				a.inner.Follow(now, list)
			}
		}
	})
}
