package fleetclient

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/push"
)

// A fleet that is banned or replaced keeps its subscriptions. If a moderator attaches it again, it can therefore push at once to
// phones that have slept meanwhile. But it must not push to a member that has since left, paused or changed its endpoint.
// So at each such change, the member ends its subscription at all fleets that it has used before and does not use now.
// It subscribes anew at one that returns.

// retireFleet notes that the fleet of the stored list is not in use, and may have the present subscription.
func (g *Client) retireFleet() {
	g.config.Writer.Amend(func(s *folder.Settings) {
		former, known := s.Fleet.Told.FindFormer(g.list.Fleet)
		former.Key, former.List = g.list.Fleet, g.list.Raw
		if !known {
			former.Subscribed, former.RetiredAt = s.Fleet.Subscription != nil, g.member.Wall().UnixMilli()
		}
		s.Fleet.Told.PutFormer(former)
	})
}

// endAtFormerFleets follows a change of the wish. With a sweep, the keepers also end the subscriptions of the key's other devices up to then.
func (g *Client) endAtFormerFleets(sweptAt uint64) {
	stored := &g.config.Settings.Fleet
	if len(stored.Told.Former) == 0 {
		return
	}
	g.config.Writer.Amend(func(*folder.Settings) {
		if g.member.Client() == nil && stored.Subscription != nil && !stored.Pending {
			stored.Subscribe(stored.Subscription) // it is offered again if the last fleet returns
		}
		for _, former := range stored.Told.Former {
			former.Owed, former.SweptAt = former.Subscribed || former.Owed || sweptAt != 0, cmp.Or(sweptAt, former.SweptAt)
			stored.Told.PutFormer(former)
			g.config.Farewells.forget(farewellKey{g.channel(), former.Key}) // one that is on its way may lack the sweep
		}
	})
	// If the ends went out first, a crash could leave the folder trusting a subscription that the keepers have ended.
	g.member.AfterCommit(func(error) { g.bidFormerFleets() })
}

// bidFormerFleets has the node deliver the ends that are owed.
func (g *Client) bidFormerFleets() {
	for _, former := range g.config.Settings.Fleet.Told.Former {
		expired := g.member.Wall().Sub(time.UnixMilli(former.RetiredAt)) > push.Life
		if former.Owed && !expired && !g.closed {
			g.config.Farewells.add(g.config.Settings.FarewellTo(former))
			g.member.Touch()
		}
	}
}

// formerFleetEnded notes that a former fleet's keepers have taken an end.
func (g *Client) formerFleetEnded(key wire.Key) {
	former, known := g.config.Settings.Fleet.Told.FindFormer(key)
	if known && former.Owed {
		former.Subscribed, former.Owed, former.SweptAt = false, false, 0
		g.config.Writer.Amend(func(s *folder.Settings) { s.Fleet.Told.PutFormer(former) })
	}
}

// fleetInUse takes the fleet of the stored list off the former ones. What it was owed goes with the pending subscription instead.
func (g *Client) fleetInUse() {
	former, known := g.config.Settings.Fleet.Told.FindFormer(g.list.Fleet)
	if !known {
		return
	}
	g.config.Farewells.forget(farewellKey{g.channel(), g.list.Fleet})
	g.config.Writer.Amend(func(s *folder.Settings) {
		s.Fleet.Told.ForgetFormer(g.list.Fleet)
		if former.Owed {
			s.Fleet.Subscribe(cmp.Or(s.Fleet.Subscription, &folder.Subscription{}))
			s.Fleet.Told.SweptAt = max(s.Fleet.Told.SweptAt, former.SweptAt)
		}
	})
}
