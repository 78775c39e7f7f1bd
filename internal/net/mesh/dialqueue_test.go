package mesh

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"testing"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

type addressees map[netip.AddrPort]bool

func (a addressees) Packet(to netip.AddrPort, _ []byte) { a[to] = true }

func (a addressees) node() *Node {
	return NewNode(1, ed25519.NewKeyFromSeed(make([]byte, 32)), rand.New(rand.NewPCG(1, 1)), rand.NewChaCha8([32]byte{}), link.Secure{}, a)
}

func TestAllGroupsShareTheLimitOnDials(t *testing.T) {
	sent := addressees{}
	n := sent.node()
	n.LimitDials(flow.Limit{Rate: 1, Burst: 10})
	for i := range byte(100) {
		member := link.Contact{ID: 1, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, i}), 1)}
		n.Join(1, wire.Secret{i}, Seeds{}, nil).dial(1, member, intent{rounds: 1})
	}
	if n.Flush(); len(sent) != 10 {
		t.Errorf("%d were dialled", len(sent))
	}
}

func TestGroupsWithNobodyToDialTakeNoTurns(t *testing.T) {
	sent, friend := addressees{}, netip.MustParseAddrPort("192.0.2.1:1")
	n := sent.node()
	for i := range byte(100) {
		n.Join(1, wire.Secret{i}, Seeds{}, nil)
	}
	last := n.Join(1, wire.Secret{100}, Seeds{}, nil)
	n.Tick(1)
	last.AddSeeds(2, Seeds{Members: []netip.AddrPort{friend}})
	n.Tick(2)
	if n.Flush(); !sent[friend] {
		t.Error("the one with a friend has yet to dial")
	}
}
