//go:build unix

package udp

import (
	"net"
	"net/netip"
	"strconv"
	"syscall"
)

// The system's errors for the lack of a route, and for a socket that is of no more use.
var (
	unroutableErrors = []error{syscall.ENETUNREACH, syscall.EHOSTUNREACH, syscall.EADDRNOTAVAIL}
	defunctErrors    = []error{syscall.ENOTCONN, syscall.EPIPE, syscall.ECONNABORTED}
)

// controlSize holds the control messages of both families.
const controlSize = 128

// zoneIndex returns the index of the interface that a link-local address names, or 0.
func zoneIndex(ip netip.Addr) uint32 {
	if ip.Zone() == "" {
		return 0
	}
	index, err := strconv.ParseUint(ip.Zone(), 10, 32)
	if err != nil {
		if named, err := net.InterfaceByName(ip.Zone()); err == nil {
			return uint32(named.Index)
		}
	}
	return uint32(index)
}
