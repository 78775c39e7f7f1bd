package engine

import (
	"cmp"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/proto/member/election"
)

// This file gets a channel its fleet's list, from its settings or a neighbour, and passes it on.

// Fleet returns the list of the channel's fleet, or nil.
func (c *Channel) Fleet() *fleet.List {
	switch {
	case c.node.keeper != nil:
		return c.node.keeper.List()
	case c.client != nil:
		return c.client.List()
	}
	return nil
}

// announcerWait is how long after its first sync a newcomer may still hear of the channel's fleet, through loss.
const announcerWait = 3 * time.Second

// ExpectsFleet returns 0 if the member has keepers or has no reason to expect any, and otherwise when to ask again.
func (c *Channel) ExpectsFleet(now mono.Time) time.Duration {
	switch {
	case c.client != nil || !c.Awake():
		return 0
	case c.fleetClient.FetchesList() || c.settings.Invited && c.settings.Joining:
		return announcerWait
	case c.settings.Invited && c.firstSyncAt != 0:
		return max(0, c.firstSyncAt.Add(announcerWait).Sub(now))
	}
	return 0
}

func (c *Channel) loadFleet() {
	if c.fleetClient.LoadList(); c.client != nil {
		c.resumeFollowing(c.now())
	}
}

func (s *services) DropFleet() {
	s.client.Sleep(s.Now())
	(*Channel)(s).stopFeeding()
	s.parkedCache.Remove()
	s.client, s.announcer, s.group.HasFleet = nil, rpc.Announcer{}, false
	(*Channel)(s).stay()
	s.StatusChanged()
}

func (s *services) UseFleet(list *fleet.List) {
	c := (*Channel)(s)
	if c.client = cmp.Or(c.client, c.fleetClient.FormerClient()); c.client == nil {
		config := s.Calls()
		config.Gate = &c.node.line.gate
		c.client = rpc.New(config, (*visited)(c), list)
	}
	c.fleetClient.RecallSaved(c.node.config.FS, c.id)
	if c.client.SetList(c.now(), list); c.Awake() {
		c.client.Wake(c.now())
	}
	c.owned.FleetChanged()
	c.meetKeepers()
	c.ShowFleet()
	s.StatusChanged()
}

// tellFleet has the neighbours told that may lack the list.
func (c *Channel) tellFleet() {
	if c.Fleet() != nil && len(c.peers()) > 0 {
		c.announcer.Keeper = c.node.keeper != nil
		c.announcer.Tell(c.now())
		c.touch()
	}
}

func (c *Channel) receiveFleet(from election.Route, kind frame.Kind, body []byte) {
	if kind != frame.KindFleet || from.Peer == nil || from.Along {
		return
	}
	r, own := wire.NewReader(body), rpc.EditionOf(c.Fleet())
	f := frame.ReadFleet(&r)
	if r.Err() != nil {
		return
	}
	c.memberList.HeardFleet(c.now(), from.Peer, f.Key)
	c.announcer.Receive(c.now(), c.queue, from.Peer, f, own)
	if c.fleetClient.Hear(f); c.node.keeper != nil {
		c.announcer.Concede(c.now(), c.queue, from.Peer, f, c.Fleet(), func(key wire.Key) bool { return c.owned.MayKeep(key, false) })
	}
}

func (v *visited) Conceded() bool { return v.announcer.Conceded(v.Now()) }

// ShowFleet tells the channel's member list and its neighbours of its list.
func (c *Channel) ShowFleet() {
	c.group.HasFleet = true
	c.memberList.SetFleet(c.now(), c.Fleet(), c.id)
	c.tellFleet()
}

// hasKeepers reports whether the channel has a fleet, or its app is attaching one.
func (c *Channel) hasKeepers() bool { return c.Fleet() != nil || c.fleetClient.Busy() }

// meetKeepers makes a phone's keepers known to the mesh. An introducer names them too, so with one the phone dials a single
// keeper, in case they use other introducers. Of the members that know their channel to be large, about largeChannel do, or one colour.
func (c *Channel) meetKeepers() {
	addrs := c.keeperAddrs()
	if c.group.Reserve(addrs); len(c.Introducers()) > 0 {
		if c.group.Colour()*c.members >= mesh.Colours*largeChannel {
			return
		}
		addrs = addrs[c.group.Colour()%len(addrs):][:1]
	}
	c.group.AddSeeds(c.now(), mesh.Seeds{Members: addrs})
}

// dialKeepers makes them known to the mesh. They dial no phones, and may be the only members that are awake.
func (c *Channel) dialKeepers() { (*services)(c).Dial(c.keeperAddrs()...) }

func (s *services) Dial(to ...netip.AddrPort) { s.group.AddSeeds(s.Now(), mesh.Seeds{Members: to}) }

func (c *Channel) keeperAddrs() (addrs []netip.AddrPort) {
	if list := c.Fleet(); list != nil {
		for _, k := range list.Seats(c.id) {
			addrs = append(addrs, k.Addr)
		}
	}
	return addrs
}
