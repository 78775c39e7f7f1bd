package introducer

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

func TestOneAddressLeavesRoomInTheTableForOthers(t *testing.T) {
	table, greedy := newTable(rand.New(rand.NewPCG(1, 1))), netip.MustParseAddr("192.0.2.1")
	for i := range maxMembers {
		table.list(1, netip.AddrPortFrom(greedy, uint16(1+i/maxPerClient)), &Register{Member: link.MemberID(i + 1)})
	}
	if table.list(1, netip.MustParseAddrPort("192.0.2.2:1"), &Register{Member: link.MemberID(maxMembers + 1)}) == Unlisted {
		t.Errorf("one address has taken all %d places", len(table.members))
	}
	if table.sweep(mono.Time(1).Add(MemberLife)); table.list(1, netip.AddrPortFrom(greedy, 1), &Register{Member: link.MemberID(1)}) == Unlisted {
		t.Error("its share has not come back")
	}
}
