package testnet

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Between machines, each IP packet travels as the payload of one UDP packet. The sender's machine has
// applied the sender's link, and the receiver's machine applies the receiver's.

// tunnelBuffer, in bytes, holds about a second of a machine's traffic, so that a late forwarder adds no loss.
const tunnelBuffer = 64 << 20

func openTunnel(own netip.AddrPort) (int, error) {
	if !own.Addr().IsLoopback() { // a machine's name need not resolve to an address on its interface
		own = netip.AddrPortFrom(netip.IPv4Unspecified(), own.Port())
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, tunnelBuffer),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, tunnelBuffer),
			unix.Bind(fd, sockaddr(own)),
		)
	}
	if err != nil {
		return fd, fmt.Errorf("opening the tunnel on %s: %w", own, err)
	}
	return fd, nil
}

func (n *Network) toMachine(p *packet) error {
	return unix.Sendto(n.tunnel, p.data, 0, sockaddr(n.machines.Tunnels[n.machines.of(p.to)]))
}

func sockaddr(addr netip.AddrPort) unix.Sockaddr {
	return &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}
}
