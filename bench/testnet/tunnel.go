package testnet

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Between machines, each IP packet travels as the payload of one UDP packet. The sender's machine has
// applied the sender's link, and the receiver's machine applies the receiver's.

// tunnelBuffer, in bytes, holds about a second of a machine's traffic, so that a late forwarder adds no loss.
const tunnelBuffer = 64 << 20

func openTunnel(port uint16) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		err = errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, tunnelBuffer),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, tunnelBuffer),
			unix.Bind(fd, &unix.SockaddrInet4{Port: int(port)}),
		)
	}
	if err != nil {
		return fd, fmt.Errorf("opening the tunnel on UDP port %d: %w", port, err)
	}
	return fd, nil
}

func (n *Network) toMachine(p *packet) error {
	to := n.machines.Tunnels[n.machines.Of(p.to)]
	return unix.Sendto(n.tunnel, p.data, 0, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
}
