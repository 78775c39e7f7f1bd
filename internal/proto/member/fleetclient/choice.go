package fleetclient

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// List returns the one that the member has stored, or nil. It is out of use while the records do not let its fleet keep the channel.
func (g *Client) List() *fleet.List { return g.list }

// Edition returns that of the list in use.
func (g *Client) Edition() rpc.Edition {
	if g.member.Client() == nil {
		return rpc.Edition{}
	}
	return rpc.EditionOf(g.list)
}

// LoadList takes the one in the settings. Without it, the member learns it again from a neighbour.
func (g *Client) LoadList() {
	stored := &g.config.Settings.Fleet
	if list, err := fleet.ParseList(stored.List); err == nil {
		g.list, stored.List = list, list.Raw // a node's channels mostly have the same
		g.ReviewList()
		g.bidFormerFleets()
	}
	g.recalls = stored.Named != nil
}

// ReviewList follows a change of the records. If damage has taken all those about the fleet, the keepers bring them back.
func (g *Client) ReviewList() {
	if g.list == nil || g.closed {
		return
	}
	guard, inUse := g.config.Guard, g.member.Client() != nil
	switch may := guard.MayKeep(g.list.Fleet, true) || guard.AwaitsPass(g.list.Fleet); {
	case may && !inUse:
		g.fleetInUse()
		g.member.UseFleet(g.list)
	case inUse && !may:
		g.stopOffering()
		g.endCalls(ErrNoFleet)
		g.former = g.member.Client()
		g.setOusted(folder.Ousted{List: g.list.Raw, At: g.member.Wall()})
		g.member.DropFleet()
	}
}

// FormerClient returns that of a fleet which was dropped, or nil. The next fleet takes it over, since calls of Sync may wait for its looks.
func (g *Client) FormerClient() *rpc.Client { return g.former }

// named reports whether the member's invite names any of some keepers.
func (g *Client) named(keepers []fleet.Keeper) bool {
	return slices.ContainsFunc(g.config.Settings.Keepers, func(invited fleet.Keeper) bool {
		return slices.ContainsFunc(keepers, func(k fleet.Keeper) bool { return k.Key == invited.Key })
	})
}

func (g *Client) prefers(e rpc.Edition, keepers []fleet.Keeper) bool {
	stored := rpc.EditionOf(g.list)
	return !g.closed && g.config.Settings.Ticket == nil && e.Beats(g.Edition()) && (e.Fleet == stored.Fleet && e.Beats(stored) ||
		e.Fleet != stored.Fleet && g.config.Guard.MayKeep(e.Fleet, g.named(keepers)))
}

// learn takes a list, if it is better than the one that the channel has.
func (g *Client) learn(list *fleet.List) {
	if !g.prefers(rpc.EditionOf(list), list.Keepers) {
		return
	}
	if list.Fleet != rpc.EditionOf(g.list).Fleet {
		if g.list != nil {
			g.retireFleet()
		}
		g.FleetReplaced()
	}
	g.config.Writer.Amend(func(s *folder.Settings) { s.Fleet.List, s.Fleet.Named = list.Raw, nil })
	if g.list == nil {
		g.starting.notBefore = g.member.Now().Add(linksFirst)
	}
	if g.list = list; g.member.Client() != nil {
		g.fleetInUse()
		g.member.UseFleet(list)
	}
	g.ReviewList()
}

// Hear gets a better list that a neighbour has named from its keepers, unless such calls are under way.
func (g *Client) Hear(named frame.Fleet) {
	if len(named.Keepers) == 0 || !g.prefers(rpc.Edition{Fleet: named.Key, Number: named.Number}, named.Keepers) {
		return
	}
	g.storeNamed(folder.NamedFleet{Key: named.Key, Number: named.Number, Keepers: named.Keepers})
	sessions := g.member.Calls().Sessions
	if slices.ContainsFunc(g.listing, func(call *session.Call) bool { return !sessions.Failing(call.To) }) {
		return
	}
	g.stopListing()
	for _, k := range named.Keepers {
		g.listing = append(g.listing, rpc.FetchList(g.member.Now(), sessions, k, func(_ mono.Time, list *fleet.List) {
			if g.stopListing(); list != nil && list.Fleet == named.Key {
				g.learn(list)
			}
		}))
	}
}

// storeNamed stores what a neighbour has named, if the member has no list at all. A short wake may end before the list has
// come, and the next run can then call the keepers without waiting for a link.
func (g *Client) storeNamed(named folder.NamedFleet) {
	stored := g.config.Settings.Fleet.Named
	known := stored != nil && stored.Key == named.Key && stored.Number == named.Number && slices.Equal(stored.Keepers, named.Keepers)
	if g.list == nil && !known {
		g.config.Writer.Amend(func(s *folder.Settings) { s.Fleet.Named = &named })
	}
}

func (g *Client) recallDeadline() mono.Time {
	if g.recalls && g.member.Awake() {
		return g.member.Now()
	}
	return mono.Never
}

// tickRecall calls the keepers that were named in an earlier run, once the channel may use the network.
func (g *Client) tickRecall() {
	if !g.recalls || !g.member.Awake() {
		return
	}
	g.recalls = false
	if named := g.config.Settings.Fleet.Named; named != nil {
		g.Hear(frame.Fleet{Key: named.Key, Number: named.Number, Keepers: named.Keepers})
	}
}

// FetchesList reports whether calls for a list are under way.
func (g *Client) FetchesList() bool { return len(g.listing) > 0 }

func (g *Client) stopListing() {
	for _, call := range g.listing {
		g.member.Calls().Sessions.Cancel(call)
	}
	g.listing = nil
}
