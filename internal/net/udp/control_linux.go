package udp

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// reportDestinations has each packet come with the address that it was sent to.
func reportDestinations(conn *net.UDPConn) {
	raw, _ := conn.SyscallConn() // fails only for a nil conn
	_ = raw.Control(func(fd uintptr) {
		// A socket of one family refuses the other's option.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	})
}

func destination(control []byte) netip.Addr {
	switch header, data, _, _ := unix.ParseOneSocketControlMessage(control); {
	case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
		return netip.AddrFrom4([4]byte(data[4:]))
	case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
		return netip.AddrFrom16([16]byte(data)).Unmap()
	}
	return netip.Addr{}
}

func sourceControl(source netip.Addr) []byte {
	if source.Is4() {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})
}
