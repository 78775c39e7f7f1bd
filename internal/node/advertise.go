package node

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/engine"
)

// advertised returns the address that Options.Advertise names, if any, and has the finder follow a name. At a node's
// first start, a name that does not exist is probably mistyped, and is an error. Later its record may only have lapsed.
// Then the node starts without the address, as it does if DNS is out of reach.
func (f *finder) advertised(address string, firstStart bool) (netip.AddrPort, error) {
	if address == "" {
		return netip.AddrPort{}, nil
	}
	host, port, err := hosts.SplitName(address)
	if err != nil {
		return parseAdvertised(address)
	}
	var current netip.AddrPort
	ips, err := f.addresses(host)
	dns, _ := errors.AsType[*net.DNSError](err)
	switch addrs := atPort(ips, port); {
	case len(addrs) > 0:
		current = addrs[0]
	case firstStart && dns != nil && dns.IsNotFound:
		return current, fmt.Errorf("advertise: %w", err)
	case firstStart && err == nil:
		return current, errNotDialable(address)
	}
	use := func(ips []netip.Addr) error {
		addrs := atPort(ips, port)
		if len(addrs) == 0 {
			return errNotDialable(address)
		}
		f.driver.Step(func(e *engine.Node, now mono.Time) {
			if !slices.Contains(addrs, current) {
				current = addrs[0]
				f.driver.Log.Info("the advertised name has a new address", "name", address, "address", current)
				prefer(f.driver.socket.conn, current)
				e.Advertise(now, current)
			}
		})
		return nil
	}
	f.advertise = &lookup{what: "the advertised address", name: address, host: host, every: advertiseEvery, use: use}
	return current, nil
}

func parseAdvertised(address string) (netip.AddrPort, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("advertise: %w", err)
	}
	addr := wire.Unmap(resolved.AddrPort())
	if !hosts.Dialable(addr) {
		return addr, errNotDialable(address)
	}
	return addr, nil
}

func errNotDialable(address string) error {
	return fmt.Errorf("advertise: %q is not the address of one host and port", address)
}

// prefer sends from the advertised address where the host has it, since that is where members expect the node.
func prefer(conn Conn, advertised netip.AddrPort) {
	if s, ok := conn.(*udp.Socket); ok {
		s.Prefer(advertised.Addr())
	}
}
