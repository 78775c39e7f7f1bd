package mesh

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

type addressees map[netip.AddrPort]bool

func (a addressees) Packet(to netip.AddrPort, _ []byte) { a[to] = true }

func TestGroupsWithNobodyToDialTakeNoTurns(t *testing.T) {
	sent, friend := addressees{}, netip.MustParseAddrPort("192.0.2.1:1")
	n := NewNode(1, ed25519.NewKeyFromSeed(make([]byte, 32)), rand.New(rand.NewPCG(1, 1)), rand.NewChaCha8([32]byte{}), link.Secure{}, sent)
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
