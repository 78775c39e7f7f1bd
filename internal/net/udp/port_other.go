//go:build !unix

package udp

import (
	"net"
	"net/netip"
)

// port is one socket of the system's.
type port struct{ *net.UDPConn }

func newPort(conn *net.UDPConn) *port { return &port{conn} }

func (p *port) read(into []byte) (size int, from netip.AddrPort, control []byte, err error) {
	size, from, err = p.ReadFromUDPAddrPort(into)
	return size, from, nil, err
}

func (p *port) write(data []byte, to netip.AddrPort, _ []byte) error {
	_, err := p.WriteToUDPAddrPort(data, to)
	return err
}
