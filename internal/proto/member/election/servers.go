package election

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
)

// A server seldom dies, and its line has room to spare. So it links to the carrier, who prefers it to any phone for each place
// in the crew. Nothing else depends on servers: if they go, phones take their places as they would any other's.

// serves reports whether a neighbour, or with nil this member, is a server that strangers can reach.
func (e *Election) serves(p *mesh.Peer) bool {
	if p != nil {
		return p.Public && e.notices.links.At(p).server
	}
	_, public := e.Member.Address()
	return public && e.Server
}

// serverCost is far under any phone's, and each seat's beats the next one's.
func (e *Election) serverCost(p *mesh.Peer) time.Duration {
	key := e.self()
	if p != nil {
		key = p.Key
	}
	if e.Seat == nil {
		return 0
	}
	return time.Duration(max(e.Seat(key), 0))
}

// Serving reports whether this member is a server in the crew.
func (e *Election) Serving() bool { return e.InCrew() && e.serves(nil) }

// servers counts the servers in a crew.
func (e *Election) servers(crew []netip.AddrPort) (count int) {
	self, _ := e.Member.Address()
	for _, addr := range crew {
		if addr == self && e.serves(nil) || slices.ContainsFunc(e.Member.Peers(), func(p *mesh.Peer) bool { return p.Addr == addr && e.serves(p) }) {
			count++
		}
	}
	return count
}

// Volunteers returns the carrier's address if this member should dial it now, to be given a place in the crew.
func (e *Election) Volunteers(now mono.Time) (carrier netip.AddrPort, dial bool) {
	route := e.routes[0]
	if !e.Server || now < e.volunteerAt || e.InCrew() || e.roster.Servers == frame.CrewSize || route.Peer != nil || !route.Addr.IsValid() ||
		!e.serves(nil) || e.declines() || !e.Working(now) {
		return carrier, false
	}
	e.volunteerAt = now.Add(settling)
	return route.Addr, true
}
