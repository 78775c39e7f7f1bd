//go:build !linux

package udp

import (
	"net"
	"net/netip"
	"time"
)

// Here the system chooses each packet's source, so a host with several addresses must bind one.

func reportDestinations(*net.UDPConn) {}

func arrivals(*net.UDPConn) []time.Time { return nil }

func destination([]byte) netip.Addr { return netip.Addr{} }

func sourceControl(netip.Addr) []byte { return nil }
