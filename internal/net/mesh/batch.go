package mesh

import (
	"net/netip"
	"slices"
	"sync"

	"kestrel.example/skein/internal/net/link"
)

// share is one packet's place in a batch.
type share struct {
	group *Group
	// own is true for the mesh's packets, and false for the handler's.
	own bool
}

// batch is a datagram that small packets of different channels share. Two from one source never do, since
// they may be copies that must not be lost together.
type batch struct {
	to     netip.AddrPort
	shares []share
	data   []byte
	// next is the index of the next batch for the same address, or 0.
	next int
}

// batches holds what has been sent since the last Flush.
type batches struct {
	all   []batch
	first map[netip.AddrPort]int
}

// spareBatches holds empty ones, with the room of their datagrams. A node needs one only until its next Flush.
var spareBatches = sync.Pool{New: func() any { return &batches{first: map[netip.AddrPort]int{}} }}

// signal sends a packet that was made in the buffer, with any that other channels have for the same node.
func (g *Group) signal(r route, own bool, packet []byte) {
	n := g.node
	if len(n.groups) < 2 || g.demand > Calm || r.relayed || len(packet) > link.MaxBatched {
		n.emit(r, packet)
		return
	}
	if n.batches == nil {
		n.batches = spareBatches.Get().(*batches)
	}
	b := n.batches
	at, ok := b.first[r.addr]
	if !ok {
		at = b.add(r.addr)
		b.first[r.addr] = at
	}
	for len(b.all[at].data)+1+len(packet) > link.UsualPacket || slices.Contains(b.all[at].shares, share{g, own}) {
		if b.all[at].next == 0 {
			next := b.add(r.addr)
			b.all[at].next = next
		}
		at = b.all[at].next
	}
	open := &b.all[at]
	open.shares, open.data = append(open.shares, share{g, own}), link.AppendBatched(open.data, packet)
}

func (b *batches) add(to netip.AddrPort) int {
	at := len(b.all)
	b.all = slices.Grow(b.all, 1)[:at+1]
	spent := b.all[at]
	b.all[at] = batch{to: to, shares: spent.shares[:0], data: append(spent.data[:0], byte(link.KindBatch))}
	return at
}

// Flush sends the small packets that wait for others to the same node. Without it they leave at the next Tick,
// which is due at once.
func (n *Node) Flush() {
	sent := n.batches
	if sent == nil {
		return
	}
	for _, b := range sent.all {
		if len(b.shares) == 1 {
			b.data = b.data[2:]
		}
		n.emit(route{addr: b.to}, b.data)
		clear(b.shares)
		delete(sent.first, b.to)
	}
	sent.all, n.batches = sent.all[:0], nil
	spareBatches.Put(sent)
}
