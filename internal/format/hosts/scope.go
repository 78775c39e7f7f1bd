package hosts

import "net/netip"

// Scope ranks addresses by how many could use them.
type Scope int

// The scopes, narrowest first.
const (
	Nowhere Scope = iota
	Loopback
	Private
	Global
)

// carrierNAT is the space behind a provider's own NAT (RFC 6598).
var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

// ScopeOf returns the scope of addr.
func ScopeOf(addr netip.Addr) Scope {
	switch {
	case !addr.IsValid() || addr.IsUnspecified():
		return Nowhere
	case addr.IsLoopback():
		return Loopback
	case addr.IsPrivate() || addr.IsLinkLocalUnicast() || carrierNAT.Contains(addr):
		return Private
	default:
		return Global
	}
}

// Network returns the addresses that one client is likely to have: one of IPv4, or a /64 of IPv6.
func Network(addr netip.Addr) netip.Prefix {
	addr = addr.Unmap()
	network, _ := addr.Prefix(min(addr.BitLen(), 64)) // the length fits
	return network
}
