package swarm

import (
	"encoding/binary"
	"net/netip"

	"kestrel.example/skein/lab/scenario"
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

// placement says which machine runs which node. Apart nodes from First on get the last machines, one each.
// All other nodes are dealt to the other machines in turn.
type placement struct{ Machines, First, Apart int }

func place(s *scenario.Scenario, machines int, keepersApart bool) placement {
	if keepersApart {
		return placement{machines, s.Participants + s.Servers(), s.Keepers}
	}
	return placement{Machines: machines}
}

// of returns a node's machine, and which of that machine's ports it has.
func (p placement) of(node int) (machine, slot int) {
	shared := p.Machines - p.Apart
	if p.First <= node && node < p.First+p.Apart {
		return shared + node - p.First, 0
	}
	return node % shared, node / shared
}

// slots returns how many ports each machine sets aside for so many nodes.
func (p placement) slots(nodes int) int { return (nodes-1)/(p.Machines-p.Apart) + 1 }

func (p placement) nodesOn(machine, nodes int) (own []int) {
	for node := range nodes {
		if m, _ := p.of(node); m == machine {
			own = append(own, node)
		}
	}
	return own
}

// directory says where each node's real socket is.
type directory struct {
	Placement placement
	Hosts     []netip.Addr
	Ports     []uint16 // the same on every machine
}

func (d directory) socket(node int) netip.AddrPort {
	machine, slot := d.Placement.of(node)
	return netip.AddrPortFrom(d.Hosts[machine], d.Ports[slot])
}
