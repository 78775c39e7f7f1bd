package fallback

import (
	"maps"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/link"
)

// routeLife is longer than a link or a probed server stays silent.
const routeLife = 40 * time.Second

// route is how packets travel to one address while the node has a tunnel.
type route uint8

const (
	bothWays route = iota
	byTunnel
	byUDP
)

// routes keeps UDP for those who answer there, such as members in the same office, whom no tunnel reaches.
type routes struct {
	known map[netip.AddrPort]knownRoute
	// UDP passes only short packets to the addresses of the scope narrow and wider ones, unless that is hosts.Nowhere.
	narrow hosts.Scope
}

type knownRoute struct {
	route
	until mono.Time
}

// newRoutes takes who has answered short and long probes over UDP.
func newRoutes(now mono.Time, short, wide answers) routes {
	r := routes{known: map[netip.AddrPort]knownRoute{}}
	for addr := range short {
		if scope := hosts.ScopeOf(addr.Addr()); !wide[addr] && (r.narrow == hosts.Nowhere || scope < r.narrow) {
			r.narrow = scope
		}
	}
	for addr := range wide {
		r.note(now, addr, byUDP)
	}
	return r
}

// note lets a route replace a lesser one at once, and a greater one when that has lapsed.
func (r *routes) note(now mono.Time, addr netip.AddrPort, way route) {
	old, known := r.known[addr]
	if known && now < old.until && way < old.route || !known && len(r.known) >= maxAddrs {
		return
	}
	r.known[addr] = knownRoute{way, now.Add(routeLife)}
}

func (r *routes) forget(now mono.Time) {
	maps.DeleteFunc(r.known, func(_ netip.AddrPort, k knownRoute) bool { return k.until <= now })
}

func (r *routes) isNarrow(addr netip.AddrPort) bool {
	return r.narrow != hosts.Nowhere && hosts.ScopeOf(addr.Addr()) >= r.narrow
}

// heard takes a packet that has come over UDP. A hello does not show that packets pass the other way.
func (r *routes) heard(now mono.Time, from netip.AddrPort, packet []byte) {
	switch {
	case r.isNarrow(from):
	case link.Kind(packet[0]) == link.KindHello:
		r.note(now, from, bothWays)
	default:
		r.note(now, from, byUDP)
	}
}

func (r *routes) to(now mono.Time, addr netip.AddrPort) route {
	if k, known := r.known[addr]; known && now < k.until {
		return k.route
	}
	if hosts.ScopeOf(addr.Addr()) < hosts.Global && !r.isNarrow(addr) {
		return bothWays
	}
	return byTunnel
}
