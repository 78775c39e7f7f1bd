package session

import (
	"net/netip"

	"kestrel.example/skein/internal/format/hosts"
)

// Anybody can open a session. So that one host cannot take them all, a network may have only as many as there are places
// left, which is half of them at most. Only sessions that have proved their address count, since the others give way to any new one.

// occupancy counts a server's proved sessions.
type occupancy struct {
	byNetwork map[netip.Prefix]int
	total     int
}

func (o *occupancy) add(network netip.Prefix, count int) {
	if o.byNetwork == nil {
		o.byNetwork = map[netip.Prefix]int{}
	}
	o.total += count
	o.byNetwork[network] += count
	if o.byNetwork[network] == 0 {
		delete(o.byNetwork, network)
	}
}

// hasItsShare reports whether an address may open no further session.
func (e *Endpoint) hasItsShare(addr netip.AddrPort) bool {
	o := &e.admission.occupancy
	left := e.places() - o.total
	return o.total >= left && o.byNetwork[hosts.Network(addr.Addr())] >= left
}
