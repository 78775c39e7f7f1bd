//go:build !linux || !(amd64 || arm64)

package udp

import "net"

// Conn is a plain UDP socket here.
type Conn = net.UDPConn

// Wrap returns conn.
func Wrap(conn *net.UDPConn) *Conn { return conn }
