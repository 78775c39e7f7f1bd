package fallback

import (
	"cmp"
	"hash/maphash"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/hosts"
)

// Need is the servers of a channel. A way is judged for each by itself, since an office may have an introducer of its own.
type Need struct {
	Keepers, Introducers []Server
	// Troubled is true while the channel does not get from them what it should.
	Troubled bool
}

func (n Need) servers() []Server { return slices.Concat(n.Keepers, n.Introducers) }

// answers holds the addresses that have answered on one way.
type answers map[netip.AddrPort]bool

// maxAddrs bounds those, and the routes.
const maxAddrs = 1024

func (a answers) add(from netip.AddrPort) {
	if len(a) < maxAddrs {
		a[from] = true
	}
}

// service is how well a need is met.
type service uint8

const (
	unserved service = iota
	partly
	fully
)

// service takes two keepers for full, or an introducer if the channel has no keepers.
func (n Need) service(ways ...answers) service {
	count := func(servers []Server) (count int) {
		for _, s := range servers {
			if slices.ContainsFunc(s.Addrs, func(addr netip.AddrPort) bool {
				return slices.ContainsFunc(ways, func(a answers) bool { return a[addr] })
			}) {
				count++
			}
		}
		return count
	}
	switch keepers := count(n.Keepers); {
	case keepers+count(n.Introducers) == 0:
		return unserved
	case keepers < min(fleet.Quorum, len(n.Keepers)):
		return partly
	}
	return fully
}

type needs []Need

// met reports whether some ways together serve all fully.
func (all needs) met(ways ...answers) bool {
	return !slices.ContainsFunc(all, func(n Need) bool { return n.service(ways...) < fully })
}

// widen counts a keeper's short answer as a wide one if a sibling has given that, and reports whether it has added any.
// The network then passes long packets, and a line that is merely full drops them first.
func (all needs) widen(short, wide answers) bool {
	before := len(wide)
	for _, n := range all {
		var addrs []netip.AddrPort
		for _, keeper := range n.Keepers {
			addrs = append(addrs, keeper.Addrs...)
		}
		for _, addr := range addrs {
			vouches := func(other netip.AddrPort) bool {
				return wide[other] && hosts.ScopeOf(other.Addr()) == hosts.ScopeOf(addr.Addr())
			}
			if short[addr] && slices.ContainsFunc(addrs, vouches) {
				wide.add(addr)
			}
		}
	}
	return len(wide) > before
}

// gainBy reports whether a further way serves any better than some others do.
func (all needs) gainBy(further answers, ways ...answers) bool {
	return slices.ContainsFunc(all, func(n Need) bool { return n.service(append(ways, further)...) > n.service(ways...) })
}

// servers returns some of the node's, and notes the needs that they cover. Their order is random, so that members spread
// over them, and the same throughout a review. The last tunnel comes first unless it has served badly, and then those that are named.
func (w *Way) servers() (chosen []Server, awake bool) {
	all, wanted, awake := w.node.Servers()
	if !awake {
		return nil, false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	needed := w.chooseNeeds(wanted)
	rank := func(s Server) int {
		switch {
		case s.url() == w.last && w.lastWasPoor:
			return 3
		case s.url() == w.last:
			return 0
		case hosts.IsTunnel(s.Name):
			return 1
		}
		return 2
	}
	slices.SortFunc(all, func(a, b Server) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(w.lot(a), w.lot(b))) })
	others := 0
	return slices.DeleteFunc(all, func(s Server) bool {
		if needed[s.Name] {
			return false
		}
		others++
		return others > maxServers || rank(s) == 2 && len(needed)+others > maxServers
	}), awake
}

func (w *Way) lot(servers ...Server) (lot uint64) {
	for _, s := range servers {
		lot += maphash.String(w.seed, s.Name)
	}
	return lot
}

// chooseNeeds takes first those that are in trouble or that the tunnel is for. It returns the names of their servers.
func (w *Way) chooseNeeds(all needs) map[string]bool {
	place := func(n Need) uint64 {
		if n.Troubled || w.current != nil && (needs{n}).gainBy(w.current.answers, w.wide) {
			return w.lot(n.servers()...) >> 1
		}
		return w.lot(n.servers()...) | 1<<63
	}
	slices.SortFunc(all, func(a, b Need) int { return cmp.Compare(place(a), place(b)) })
	names := map[string]bool{}
	w.needs = nil
	for _, n := range slices.CompactFunc(all, func(a, b Need) bool { return place(a) == place(b) }) {
		further := slices.DeleteFunc(n.servers(), func(s Server) bool { return names[s.Name] })
		if len(n.servers()) == 0 || len(names) > 0 && len(names)+len(further) > maxServers {
			continue
		}
		for _, s := range further {
			names[s.Name] = true
		}
		w.needs = append(w.needs, n)
	}
	return names
}
