package engine

import (
	"net/netip"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// This file has what a phone gives to clients whose keepers are busy.

const (
	// helperRate is the most bytes a second that a phone sends while it helps, its links included: 7.2 Mbit/s.
	helperRate = 900_000
	// A helper always has leastHelp bytes a second, and fills up to helpShare of an uplink whose limit its links have met.
	leastHelp, helpShare = 16 << 10, 0.8
)

// Spare says what the links leave of the uplink. The transfer sends less than that if a queue forms.
func (v *visited) Spare() rpc.Spare {
	uplink := v.queue.Uplink()
	if uplink.Metered || v.group.Symmetric() || v.settings.Departing || v.Now() < v.lateUntil {
		return rpc.Spare{Symmetric: v.group.Symmetric()}
	}
	rate := max(helperRate, uplink.Rate/2)
	if uplink.Limited {
		rate = min(rate, helpShare*uplink.Proven)
	}
	informed, _ := v.owned.Status()
	return rpc.Spare{Rate: max(rate-uplink.Used, leastHelp), Public: v.group.Public(), Relays: !v.onVisit, Informed: informed}
}

func (v *visited) Invite(client netip.AddrPort, rate float64) {
	n := v.node
	find := func(id wire.ChannelID) *rpc.Client {
		if c := n.Channel(id); c != nil {
			return c.client
		}
		return nil
	}
	n.sessions().Handler = func(now mono.Time, r session.Request) { rpc.Help(now, find, r) }
	n.sessions().Invite(n.now, client, rate)
}
