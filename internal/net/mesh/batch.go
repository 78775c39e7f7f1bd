package mesh

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/proto/mono"
)

// maxBatched is the largest packet that may share a datagram. Its length takes one byte.
const maxBatched = 255

// batch is a datagram that small packets of different channels share. Two of one channel never do, since
// they may be copies that must not be lost together.
type batch struct {
	to     netip.AddrPort
	groups []*Group
	data   []byte
	// next is the index of the next batch for the same address, or 0.
	next int
}

// batches holds what has been sent since the last Flush.
type batches struct {
	all   []batch
	first map[netip.AddrPort]int
}

// signal sends a packet that was made in the buffer, with any that other channels have for the same node.
func (g *Group) signal(r route, packet []byte) {
	n, b := g.node, &g.node.batches
	if len(n.groups) < 2 || g.demand > Calm || r.relayed || len(packet) > maxBatched {
		n.emit(r, packet)
		return
	}
	at, ok := b.first[r.addr]
	if !ok {
		if b.first == nil {
			b.first = map[netip.AddrPort]int{}
		}
		at = b.add(r.addr)
		b.first[r.addr] = at
	}
	for len(b.all[at].data)+1+len(packet) > link.UsualPacket || slices.Contains(b.all[at].groups, g) {
		if b.all[at].next == 0 {
			next := b.add(r.addr)
			b.all[at].next = next
		}
		at = b.all[at].next
	}
	open := &b.all[at]
	open.groups, open.data = append(open.groups, g), append(append(open.data, byte(len(packet))), packet...)
}

func (b *batches) add(to netip.AddrPort) int {
	b.all = append(b.all, batch{to: to, data: []byte{byte(link.KindBatch)}})
	return len(b.all) - 1
}

// Flush sends the small packets that wait for others to the same node. Without it they leave at the next Tick,
// which is due at once.
func (n *Node) Flush() {
	for _, b := range n.batches.all {
		if len(b.groups) == 1 {
			b.data = b.data[2:]
		}
		n.emit(route{addr: b.to}, b.data)
	}
	n.batches.all = nil
	clear(n.batches.first)
}

func (n *Node) receiveBatch(now mono.Time, from netip.AddrPort, data []byte) {
	for len(data) > 1 && data[0] > 0 && int(data[0]) < len(data) && link.Kind(data[1]) != link.KindBatch {
		end := 1 + int(data[0])
		n.Receive(now, from, data[1:end:end])
		data = data[end:]
	}
}
