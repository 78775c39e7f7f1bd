package operator

import (
	"crypto/ed25519"
	"errors"
	"net/netip"
	"testing"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

func TestAChangeIsRefusedIfItNeedsAKeeperWhoseDiskFails(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	keeper := func(n byte) fleet.Keeper {
		return fleet.Keeper{Key: wire.Key{n}, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, n}), 7500)}
	}
	present := fleet.Found([]fleet.Keeper{keeper(1), keeper(2), keeper(3)})
	Check(present.Sign(key))
	for _, c := range []struct {
		replaced, failing byte
		untried           byte
		want              error
	}{{1, 0, 0, nil}, {1, 1, 0, nil}, {1, 2, 0, ErrRisky}, {1, 4, 0, ErrRisky}, {1, 0, 3, ErrRisky}} {
		next := present.Next()
		Check(errors.Join(next.Replace(wire.Key{c.replaced}, keeper(4)), next.Sign(key)))
		var reports []Report
		for _, k := range next.Keepers {
			status := &replica.Status{List: present.Number, Writing: k.Key[0] == c.untried}
			if k.Key[0] == c.failing {
				status.DiskError = "read-only file system"
			}
			reports = append(reports, Report{Addr: k.Addr, Status: status, List: present})
		}
		if err := checkChange(present, next, reports); !errors.Is(err, c.want) {
			t.Errorf("replacing keeper %d while %d fails: %v", c.replaced, c.failing, err)
		}
	}
}
