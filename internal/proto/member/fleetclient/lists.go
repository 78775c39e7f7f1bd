package fleetclient

import (
	"io"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// Lists gets a phone its fleets' newest lists, once for all its channels.
type Lists struct {
	Self wire.Key
	// FleetClients yields those of the node's channels.
	FleetClients iter.Seq[*Client]
	Sessions     func() *session.Endpoint
	Send         func(to netip.AddrPort, packet []byte)
	Rand         *rand.Rand
	Entropy      io.Reader

	// fetching is the call for a newer one, or nil.
	fetching  *session.Call
	farewells *Farewells
}

// all returns those that the node's channels and their quorum calls go by.
func (l *Lists) all() (lists []*fleet.List) {
	add := func(list *fleet.List) {
		if list != nil && !slices.ContainsFunc(lists, func(other *fleet.List) bool { return rpc.EditionOf(other) == rpc.EditionOf(list) }) {
			lists = append(lists, list)
		}
	}
	for g := range l.FleetClients {
		add(g.list)
		for _, e := range g.quorumCalls {
			add(e.List())
		}
	}
	for _, e := range l.farewells.quorumCalls() {
		add(e.List())
	}
	return lists
}

// Silent follows a hello that a keeper has left unanswered, perhaps because it is gone. It asks for a later list at that
// address, where there may be a successor, and at a random one of each list of that fleet.
func (l *Lists) Silent(keeper fleet.Keeper) {
	lists := l.all()
	for _, stale := range lists {
		if !slices.Contains(stale.Keepers, keeper) {
			continue
		}
		l.inquire(keeper.Addr, stale, wire.Key{})
		for _, list := range lists {
			if other := list.Keepers[l.Rand.IntN(len(list.Keepers))]; list.Fleet == stale.Fleet && other.Addr != keeper.Addr {
				l.inquire(other.Addr, stale, wire.Key{})
			}
		}
	}
}

// inquire asks whoever is at an address for a later list than that, or with a keeper's key answers.
func (l *Lists) inquire(to netip.AddrPort, list *fleet.List, keeper wire.Key) {
	if packet, err := (fleet.Inquiry{List: list.Number, Keeper: keeper}).Seal(list.Fleet, l.Entropy); err == nil {
		l.Send(to, packet)
	}
}

// Answer has a keeper with that list name itself to a phone whose list is stale.
func (l *Lists) Answer(from netip.AddrPort, packet []byte, list *fleet.List) {
	if q, ok := fleet.OpenInquiry(list.Fleet, packet); ok && q.Keeper == (wire.Key{}) && q.List < list.Number {
		l.inquire(from, list, l.Self)
	}
}

// Receive takes a packet that may answer such an inquiry.
func (l *Lists) Receive(now mono.Time, from netip.AddrPort, packet []byte) {
	for _, list := range l.all() {
		asked := slices.ContainsFunc(list.Keepers, func(k fleet.Keeper) bool { return k.Addr == from })
		if q, ok := fleet.OpenInquiry(list.Fleet, packet); ok && asked && q.Keeper != (wire.Key{}) {
			l.Fetch(now, fleet.Keeper{Key: q.Keeper, Addr: from})
		}
	}
}

// Fetch gets a keeper's list, for all that go by an earlier one.
func (l *Lists) Fetch(now mono.Time, at fleet.Keeper) {
	sessions := l.Sessions()
	if l.fetching != nil && !sessions.Failing(l.fetching.To) {
		return
	}
	l.Cancel()
	l.fetching = rpc.FetchList(now, sessions, at, func(now mono.Time, list *fleet.List) {
		if l.fetching = nil; list == nil {
			return
		}
		for _, e := range l.farewells.quorumCalls() {
			e.Follow(now, list)
		}
		for g := range l.FleetClients {
			if rpc.EditionOf(g.list).Fleet == list.Fleet {
				g.learn(list)
			}
			for _, e := range g.quorumCalls {
				e.Follow(now, list)
			}
		}
	})
}

// Cancel ends that call.
func (l *Lists) Cancel() {
	l.Sessions().Cancel(l.fetching)
	l.fetching = nil
}
