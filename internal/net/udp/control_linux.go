package udp

import (
	"net"
	"net/netip"
	"time"
	"unsafe"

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

// arrivals returns when the packet that was read last arrived, and when the next unread one did, as far as there
// are such packets. The first call has the kernel start to note the times.
func arrivals(conn *net.UDPConn) (times []time.Time) {
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		lastRead := func() {
			var stamp unix.Timespec
			if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&stamp))); errno == 0 {
				times = append(times, time.Unix(stamp.Unix()))
			}
		}
		lastRead()
		// A peek counts as a read, and leaves the packet in the queue. It is no raw call, which Android forbids on x86.
		_, _, _ = unix.Recvfrom(int(fd), nil, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		lastRead()
	})
	return times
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
