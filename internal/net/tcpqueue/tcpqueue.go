// Package tcpqueue asks the system how much of what was written to a TCP connection has yet to reach the peer.
package tcpqueue

import (
	"crypto/tls"
	"net"
)

// Under returns the TCP connection beneath any layers of TLS, or nil if there is none.
func Under(conn net.Conn) *net.TCPConn {
	if secured, ok := conn.(*tls.Conn); ok {
		return Under(secured.NetConn())
	}
	tcp, _ := conn.(*net.TCPConn)
	return tcp
}

// Unacknowledged returns the bytes that the kernel holds for a peer, or 0 if it does not say. Android's takes half a megabyte at once.
func Unacknowledged(conn *net.TCPConn) (bytes int) {
	if conn == nil {
		return 0
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { bytes, _ = queued(fd) })
	}
	return bytes
}
