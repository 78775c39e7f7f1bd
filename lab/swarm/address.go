package swarm

import (
	"encoding/binary"
	"net/netip"
)

// Nodes know each other by made-up public addresses, which never reach a real network. The first
// byte counts a node's changes of address, and the other three are its number.
const (
	firstOctet = 11 // from here up to 99, no address is private or special
	octets     = 89
	madeUpPort = 7700
)

// behindNAT is the address that a phone behind a NAT sees on its own socket.
var behindNAT = netip.MustParseAddr("192.168.0.2")

func madeUpAddr(node, moves int) netip.Addr {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], uint32(firstOctet+moves%octets)<<24|uint32(node))
	return netip.AddrFrom4(ip)
}

func firstAddr(node int) netip.AddrPort { return netip.AddrPortFrom(madeUpAddr(node, 0), madeUpPort) }

// nodeAt is the inverse of madeUpAddr.
func nodeAt(addr netip.Addr, nodes int) (int, bool) {
	if !addr.Is4() {
		return 0, false
	}
	ip := addr.As4()
	node := int(binary.BigEndian.Uint32(ip[:]) & (1<<24 - 1))
	return node, ip[0] >= firstOctet && ip[0] < firstOctet+octets && node < nodes
}

// directory says where each node's real socket is. Nodes are dealt to the machines in turn.
type directory struct {
	Hosts []netip.Addr
	Ports []uint16 // the same on every machine
}

func (d directory) socket(node int) netip.AddrPort {
	return netip.AddrPortFrom(d.Hosts[node%len(d.Hosts)], d.Ports[node/len(d.Hosts)])
}
