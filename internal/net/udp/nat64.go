package udp

import (
	"net/netip"
	"slices"
	"time"
)

// NAT64Name has only IPv4 addresses, so its IPv6 ones give away the network's NAT64 prefix (RFC 7050).
const NAT64Name = "ipv4only.arpa"

var wellKnownPrefix = netip.MustParsePrefix("64:ff9b::/96")

// nat64 maps IPv4 addresses into IPv6 and back (RFC 6052), so that the protocol sees only the IPv4 ones.
type nat64 struct {
	prefix netip.Prefix
	// active is true while the host has no route of its own to IPv4.
	active bool
	// usedAt is when a packet last went that way.
	usedAt time.Time
}

func translatable(ip netip.Addr) bool { return ip.Is4() && ip.IsGlobalUnicast() && !ip.IsPrivate() }

// place returns where a byte of the IPv4 address goes. Byte 8 is reserved.
func place(prefix netip.Prefix, i int) int {
	at := prefix.Bits()/8 + i
	if prefix.Bits() <= 64 && at >= 8 {
		at++
	}
	return at
}

func (n *nat64) outward(to netip.AddrPort) netip.AddrPort {
	ip := n.prefix.Addr().As16()
	for i, b := range to.Addr().As4() {
		ip[place(n.prefix, i)] = b
	}
	return netip.AddrPortFrom(netip.AddrFrom16(ip), to.Port())
}

func (n *nat64) inward(from netip.AddrPort) netip.AddrPort {
	if !n.active || !n.prefix.Contains(from.Addr()) {
		return from
	}
	return netip.AddrPortFrom(embedded(n.prefix, from.Addr()), from.Port())
}

func embedded(prefix netip.Prefix, addr netip.Addr) netip.Addr {
	var ip [4]byte
	for i := range ip {
		ip[i] = addr.As16()[place(prefix, i)]
	}
	return netip.AddrFrom4(ip)
}

// NeedsNAT64 reports whether IPv4 is going through NAT64.
func (s *Socket) NeedsNAT64() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nat64.active
}

// Translate returns the address at which NAT64 reaches another, and whether that is the way there.
func (s *Socket) Translate(to netip.AddrPort) (netip.AddrPort, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.nat64.active || !translatable(to.Addr()) {
		return to, false
	}
	return s.nat64.outward(to), true
}

// LearnNAT64 takes the addresses of NAT64Name, and reports whether they show a prefix. If not, the last one stays in
// use, which at first is the well-known one.
func (s *Socket) LearnNAT64(addrs []netip.Addr) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := []netip.Addr{netip.AddrFrom4([4]byte{192, 0, 0, 170}), netip.AddrFrom4([4]byte{192, 0, 0, 171})}
	for _, addr := range addrs {
		for _, bits := range []int{96, 64, 56, 48, 40, 32} {
			if prefix := netip.PrefixFrom(addr, bits).Masked(); addr.Unmap().Is6() && slices.Contains(known, embedded(prefix, addr)) {
				s.nat64.prefix = prefix
				return true
			}
		}
	}
	return false
}
