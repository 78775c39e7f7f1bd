//go:build unix && !(linux && (amd64 || arm64))

package udp

import (
	"net"
	"net/netip"
	"os"
	"syscall"
)

// port is one socket of the system's.
type port struct {
	*net.UDPConn
	raw     syscall.RawConn
	only4   bool
	control [controlSize]byte

	// The rest holds the arguments and result of a write, so that it allocates nothing.
	send         func(fd uintptr) bool
	data, source []byte
	to           syscall.Sockaddr
	to4          syscall.SockaddrInet4
	to6          syscall.SockaddrInet6
	err          error
}

func newPort(conn *net.UDPConn) *port {
	raw, _ := conn.SyscallConn() // fails only for a nil conn
	p := &port{UDPConn: conn, raw: raw, only4: conn.LocalAddr().(*net.UDPAddr).IP.To4() != nil}
	p.send = func(fd uintptr) bool { // never waits for room, as package net would: to the caller a full buffer is a lost packet
		p.err = syscall.Sendmsg(int(fd), p.data, p.source, p.to, 0)
		return true
	}
	return p
}

func (p *port) read(into []byte) (size int, from netip.AddrPort, control []byte, err error) {
	size, controlLen, _, from, err := p.ReadMsgUDPAddrPort(into, p.control[:])
	return size, from, p.control[:controlLen], err
}

func (p *port) write(data []byte, to netip.AddrPort, control []byte) error {
	ip := to.Addr()
	if !ip.IsValid() {
		return syscall.EDESTADDRREQ
	}
	p.data, p.source = data, control
	if p.only4 && ip.Is4() {
		p.to, p.to4 = &p.to4, syscall.SockaddrInet4{Port: int(to.Port()), Addr: ip.As4()}
	} else {
		p.to, p.to6 = &p.to6, syscall.SockaddrInet6{Port: int(to.Port()), Addr: ip.As16(), ZoneId: zoneIndex(ip)}
	}
	if err := p.raw.Write(p.send); err != nil {
		return err
	}
	return os.NewSyscallError("sendmsg", p.err)
}
