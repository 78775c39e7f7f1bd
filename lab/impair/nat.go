package impair

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// NATKind says what stands between a node and the network.
type NATKind uint8

const (
	// Public nodes hear anyone.
	Public NATKind = iota
	// Cone nodes keep one port, and hear only the addresses that they sent to lately.
	Cone
	// Symmetric nodes also get another port for each destination.
	Symmetric
)

const (
	// firstPort is the lowest port that a symmetric NAT hands out.
	firstPort = 1024
	// portStride scatters a symmetric NAT's ports, so that the next is not the last plus one. It shares
	// no factor with the number of ports, so all are used before one repeats.
	portStride = 40_009
)

// NAT is the state of one node's address translation. A node that changes address gets a new one.
type NAT struct {
	kind     NATKind
	timeout  time.Duration
	port     uint16 // for a symmetric NAT, the one handed out last
	mappings map[remote]mapping
	sweepAt  mono.Time
}

// remote is an IPv4 address and a port in one word. A map of those is half the size, and the collector skips it.
type remote uint64

func remoteOf(addr netip.AddrPort) remote {
	ip := addr.Addr().As16()
	return remote(binary.BigEndian.Uint64(ip[8:])<<16 | uint64(addr.Port()))
}

type mapping struct {
	port    uint16
	expires mono.Time
}

// NewNAT returns a NAT with no mappings for a node that listens on port.
func (p *Profile) NewNAT(port uint16) *NAT {
	n := &NAT{kind: p.NAT, timeout: p.NATTimeout, port: port}
	if n.kind != Public {
		n.mappings = make(map[remote]mapping)
	}
	return n
}

// Out notes a packet to an address, and returns the port that it seems to come from. A packet that is
// lost on the uplink never reaches the NAT, and must not be noted.
func (n *NAT) Out(now mono.Time, to netip.AddrPort) uint16 {
	if n.kind == Public {
		return n.port
	}
	if now >= n.sweepAt {
		maps.DeleteFunc(n.mappings, func(_ remote, m mapping) bool { return now > m.expires })
		n.sweepAt = now.Add(n.timeout)
	}
	m, ok := n.mappings[remoteOf(to)]
	if !ok || now > m.expires {
		if n.kind == Symmetric {
			n.port = uint16(firstPort + (int(n.port)-firstPort+portStride)%(1<<16-firstPort))
		}
		m.port = n.port
	}
	m.expires = now.Add(n.timeout)
	n.mappings[remoteOf(to)] = m
	return m.port
}

// In reports whether a packet from an address to the given port gets through. It refreshes nothing.
func (n *NAT) In(now mono.Time, from netip.AddrPort, port uint16) bool {
	if n.kind == Public {
		return port == n.port
	}
	m, ok := n.mappings[remoteOf(from)]
	return ok && now <= m.expires && m.port == port
}
