package membership

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
)

// A fleet's keeper that dies cannot say that it has left. So its name carries the seat in which it was met, and whoever has
// a list that gives that seat to a later one stops waiting for it.

// seat is one of the channel's three. Its number is that of a frame.Name.
type seat struct {
	key    wire.Key
	number uint64
}

// SetFleet takes the list of the channel's fleet.
func (k *Tracker) SetFleet(now mono.Time, list *fleet.List, channel wire.ChannelID) {
	k.seats = nil
	k.noteFleet(list.Fleet)
	for i, s := range list.Shards[fleet.ShardOf(channel)] {
		k.seats = append(k.seats, seat{list.Keepers[s.Keeper].Key, s.Since*fleet.Seats + uint64(i)})
	}
	k.settle(now)
}

// reviewSeats notes the seats of neighbours, and replaces the absent names whose seats have gone to another key or folder.
func (k *Tracker) reviewSeats(now mono.Time) {
	if k.Crowd {
		return
	}
	var former []link.MemberID
	for _, s := range k.seats {
		peers := k.member.Peers()
		at := slices.IndexFunc(peers, func(p *mesh.Peer) bool { return p.Key == s.key })
		for i := range k.Members {
			switch e := &k.Members[i]; {
			case at >= 0 && e.ID == idOf(peers[at]):
				e.Seat, k.unsaved = s.number, k.unsaved || e.Seat != s.number
			case e.Seat != 0 && e.Seat%fleet.Seats == s.number%fleet.Seats && (e.Seat < s.number || e.Seat == s.number && at >= 0):
				former = append(former, e.ID)
			}
		}
	}
	k.replace(now, former)
}
