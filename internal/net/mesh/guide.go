package mesh

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// registrations is how many introducers list a channel. Newcomers find its members at once while any of them runs.
const registrations = 3

// Introducer is one entry in a channel's list of introducers.
type Introducer struct {
	// Name is the entry as written, which is the same for every member. Its addresses need not be.
	Name  string
	Addrs []netip.AddrPort
}

// AtAddresses returns the entries that are written as these addresses.
func AtAddresses(addrs []netip.AddrPort) (list []Introducer) {
	for _, addr := range addrs {
		addr = wire.Unmap(addr)
		list = append(list, Introducer{addr.String(), []netip.AddrPort{addr}})
	}
	return list
}

// SetIntroducers replaces the group's introducers. Shared are those that all members have, and own come after them.
func (g *Group) SetIntroducers(now mono.Time, shared, own []Introducer) {
	old := g.rendezvous.visits
	var visits []visit
	for place, entry := range slices.Concat(g.rank(shared), g.rank(own)) {
		for _, addr := range g.rankAddrs(entry.Addrs) {
			same := func(v visit) bool { return v.addr == addr }
			if slices.ContainsFunc(visits, same) {
				continue
			}
			v := visit{dueAt: now.Add(time.Duration(len(visits)) * registerEvery), sentAt: mono.LongAgo}
			if i := slices.IndexFunc(old, same); i >= 0 {
				v = old[i]
			}
			v.station, v.place, v.shared = g.node.useStation(addr), place, place < len(shared)
			visits = append(visits, v)
		}
	}
	for i := range visits {
		if v := &visits[i]; !slices.ContainsFunc(visits, func(other visit) bool { return other.station == v.standIn }) {
			v.standIn = nil
		}
	}
	for _, v := range old {
		g.node.releaseStation(v.station)
	}
	g.rendezvous.visits, g.rendezvous.hasIntroducers = visits, len(shared)+len(own) > 0
	g.wake(now)
}

// rank orders introducers by a hash of each name with the topic, which spreads channels over them with no coordination.
func (g *Group) rank(list []Introducer) []Introducer {
	return slices.SortedFunc(slices.Values(list), func(a, b Introducer) int { return bytes.Compare(g.weight(a.Name), g.weight(b.Name)) })
}

// rankAddrs orders the addresses of one name likewise. IPv4 comes first, since more members have it.
func (g *Group) rankAddrs(addrs []netip.AddrPort) []netip.AddrPort {
	return slices.SortedFunc(slices.Values(addrs), func(a, b netip.AddrPort) int {
		return cmp.Or(a.Addr().BitLen()-b.Addr().BitLen(), bytes.Compare(g.weight(a.String()), g.weight(b.String())))
	})
}

func (g *Group) weight(text string) []byte {
	sum := sha256.Sum256(append(g.keys.Topic[:], text...))
	return sum[:]
}

// guide returns the best introducer that answers, or nil.
func (r *rendezvous) guide() *visit {
	if i := slices.IndexFunc(r.visits, func(v visit) bool { return v.usable() }); i >= 0 {
		return &r.visits[i]
	}
	return nil
}

// registersWith reports whether v is among the registrations that the group keeps up, and is not in reserve.
func (g *Group) registersWith(v *visit) bool {
	if g.surveyNeeds(v) {
		return !v.redundant()
	}
	working := 0
	for i := range g.rendezvous.visits {
		switch other := &g.rendezvous.visits[i]; {
		case working >= registrations || other.place >= registrations && working > 1:
			return false
		case other == v:
			return !v.redundant()
		case other.usable():
			working++
		}
	}
	return false
}
