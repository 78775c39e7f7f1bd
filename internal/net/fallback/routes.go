package fallback

import (
	"maps"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/link"
)

// routeLife is longer than a probed server stays silent. A quiet link may stay so for longer, so for afterLife more it gets both ways.
const routeLife, afterLife = 40 * time.Second, time.Hour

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
	// member is false for a server, which must see the node at one address.
	member bool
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
		r.note(now, addr, byUDP, false)
	}
	return r
}

// note lets a route replace a lesser one at once, and a greater one when that has lapsed.
func (r *routes) note(now mono.Time, addr netip.AddrPort, way route, member bool) {
	if len(r.known) >= maxAddrs {
		r.forget(now.Add(afterLife))
	}
	old, known := r.known[addr]
	if known && now < old.until && way < old.route || !known && len(r.known) >= maxAddrs {
		return
	}
	r.known[addr] = knownRoute{way, now.Add(routeLife), member || old.member}
}

func (r *routes) forget(now mono.Time) {
	maps.DeleteFunc(r.known, func(_ netip.AddrPort, k knownRoute) bool { return k.until.Add(afterLife) <= now })
}

func (r *routes) isNarrow(addr netip.AddrPort) bool {
	return r.narrow != hosts.Nowhere && hosts.ScopeOf(addr.Addr()) >= r.narrow
}

// heard takes a packet that has come over UDP. Neither a hello nor a relayed packet shows that packets pass the other way.
func (r *routes) heard(now mono.Time, from netip.AddrPort, packet []byte) {
	switch {
	case r.isNarrow(from) || link.Kind(packet[0]) == link.KindRelayed:
	case link.Kind(packet[0]) == link.KindHello:
		r.note(now, from, bothWays, true)
	default:
		r.note(now, from, byUDP, true)
	}
}

// to returns a packet's route. A hello tries both, since a neighbour behind the same firewall may have a public address.
func (r *routes) to(now mono.Time, addr netip.AddrPort, packet []byte) route {
	k, known := r.known[addr]
	switch {
	case known && now < k.until:
		return k.route
	case !r.isNarrow(addr) && (k.member || hosts.ScopeOf(addr.Addr()) < hosts.Global || link.Kind(packet[0]) == link.KindHello):
		return bothWays
	}
	return byTunnel
}
