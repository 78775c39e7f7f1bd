package rpc

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

func TestPhonesSpreadEvenlyAndANewKeeperMovesOnlyItsOwn(t *testing.T) {
	const phones = 21_000
	random, keepers := rand.NewChaCha8([32]byte{}), make([]fleet.Keeper, 21)
	for i := range keepers {
		_, _ = random.Read(keepers[i].Key[:])
	}
	first := func(phone wire.Key, count int) fleet.Keeper {
		ranked := append([]fleet.Keeper(nil), keepers[:count]...)
		SortByAffinity(ranked, phone[:])
		return ranked[0]
	}
	counts := map[fleet.Keeper]int{}
	for range phones {
		var phone wire.Key
		_, _ = random.Read(phone[:])
		chosen := first(phone, len(keepers))
		if counts[chosen]++; chosen != keepers[len(keepers)-1] && chosen != first(phone, len(keepers)-1) {
			t.Fatal("a new keeper has moved a phone between two others")
		}
	}
	for _, k := range keepers {
		if counts[k] < 850 || counts[k] > 1150 {
			t.Errorf("a keeper has %d phones, where the mean is 1,000", counts[k])
		}
	}
}

func FuzzGuide(f *testing.F) {
	guide := Guide{List: 3, Crowd: true, Epoch: 2, Members: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7")}, Core: 4}
	guide.Servers.Add(20)
	f.Add(guide.Append(nil))
	f.Add([]byte{1, 3, 200})
	f.Fuzz(func(t *testing.T, raw []byte) {
		if g := ParseGuide(raw); g != nil && !reflect.DeepEqual(ParseGuide(g.Append(nil)), g) {
			t.Errorf("%+v changes when it is stored", g)
		}
	})
}
