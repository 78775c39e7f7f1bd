package fleetclient

import (
	"time"

	"kestrel.example/skein/internal/base/backoff"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// The keepers that an invite names may have handed the channel on. A newcomer that finds nobody asks them for their list, and
// dials those who have the seats now. It takes the fleet from a neighbour, since the channel may have another by now, unless a keeper
// still serves a crowd. That keeper would summon it with all the others if it heard of a better fleet.

// firstAsking is how long it tries without that, which leaves most of a short wake. It asks again ever more rarely, down to rarestAsking.
const firstAsking, rarestAsking = 500 * time.Millisecond, 5 * time.Minute

// asking is the state of that. It is zero while the member has no need to.
type asking struct {
	at    mono.Time
	pause time.Duration
	calls []*session.Call
}

func (g *Client) findsNobody() bool {
	return g.list == nil && !g.closed && len(g.config.Settings.Keepers) > 0 && g.member.Meshed() && len(g.member.Peers()) == 0
}

func (g *Client) askingDeadline() mono.Time {
	switch begun := g.asking.pause > 0; {
	case begun != g.findsNobody():
		return g.member.Now()
	case begun:
		return g.asking.at
	}
	return mono.Never
}

func (g *Client) tickAsking() {
	switch now, pause := g.member.Now(), backoff.Next(g.asking.pause, rarestAsking); {
	case !g.findsNobody():
		g.stopAsking()
	case pause == 0:
		g.asking = asking{at: now.Add(firstAsking), pause: firstAsking}
	case g.asking.at <= now:
		g.stopAsking()
		g.asking = asking{at: now.Add(pause), pause: pause}
		for _, k := range g.config.Settings.Keepers {
			g.asking.calls = append(g.asking.calls, rpc.FetchList(now, g.member.Calls().Sessions, k, g.dialSeats))
		}
	}
}

// AwaitsList reports whether the list of a keeper that serves a crowd is on its way. It asks for that once if the invite names the keeper.
func (g *Client) AwaitsList(from fleet.Keeper) bool {
	if !g.askedCrowdsKeeper && g.named([]fleet.Keeper{from}) {
		g.askedCrowdsKeeper = true
		g.listing = append(g.listing, rpc.FetchList(g.member.Now(), g.member.Calls().Sessions, from, func(_ mono.Time, list *fleet.List) {
			if g.stopListing(); list != nil {
				g.learn(list)
			}
			g.member.ReviewIn(0)
		}))
	}
	return g.FetchesList() || g.Busy()
}

func (g *Client) dialSeats(_ mono.Time, list *fleet.List) {
	if list == nil {
		return
	}
	for _, k := range list.Seats(g.config.Channel) {
		g.member.Dial(k.Addr)
	}
}

func (g *Client) stopAsking() {
	for _, call := range g.asking.calls {
		g.member.Calls().Sessions.Cancel(call)
	}
	g.asking = asking{}
}
