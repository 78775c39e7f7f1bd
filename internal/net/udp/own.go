package udp

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
)

// candidate is one of the host's addresses, with what hints at who can reach it.
type candidate struct {
	netip.Prefix
	flags net.Flags
}

// OwnAddrs returns the host's addresses, first those that a neighbour on its Wi-Fi or cable is likeliest to reach.
func OwnAddrs() []netip.Addr {
	var all []candidate
	interfaces, _ := net.Interfaces() // Android denies this, and the routes' sources serve there
	for _, in := range interfaces {
		addrs, _ := in.Addrs()
		for _, a := range addrs {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil && in.Flags&net.FlagUp != 0 {
				all = append(all, candidate{prefix, in.Flags})
			}
		}
	}
	return rank(all, RouteSources())
}

// RouteSources returns the addresses from which the host would send to the internet. Nothing is sent.
func RouteSources() (sources []netip.Addr) {
	for _, far := range []string{"192.0.2.1:9", "[2001:db8::1]:9"} {
		if conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(far))); err == nil {
			sources = append(sources, conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap())
			_ = conn.Close()
		}
	}
	return sources
}

func rank(all []candidate, sources []netip.Addr) []netip.Addr {
	doubt := func(c candidate) int {
		switch {
		case c.flags&net.FlagRunning == 0:
			return 4
		case c.flags&net.FlagBroadcast == 0 || c.IsSingleIP(): // a tunnel, or a mobile network
			return 2
		case slices.Contains(sources, c.Addr()):
			return 0
		case c.Addr() == c.Masked().Addr().Next(): // the host is the router, as of its containers
			return 3
		}
		return 1
	}
	slices.SortStableFunc(all, func(a, b candidate) int {
		return cmp.Or(doubt(a)-doubt(b), a.Addr().BitLen()-b.Addr().BitLen())
	})
	var addrs []netip.Addr
	for _, c := range all {
		addrs = append(addrs, c.Addr())
	}
	for _, source := range sources {
		if !slices.Contains(addrs, source) {
			addrs = append(addrs, source)
		}
	}
	return slices.DeleteFunc(addrs, func(addr netip.Addr) bool { return !addr.IsGlobalUnicast() })
}
