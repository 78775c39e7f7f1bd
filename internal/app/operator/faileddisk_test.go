package operator

import (
	"crypto/ed25519"
	"errors"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein"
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

// Each question to a dead keeper takes all of the command's patience, and idle keepers need two to show that their disks work.
func TestADeadKeeperIsDrainedFromAnIdleFleetAtTheFirstTry(t *testing.T) {
	t.Parallel()
	ctx, key := Context(t), ed25519.NewKeyFromSeed(make([]byte, 32))
	sites := []site{newSite(t), newSite(t), newSite(t), newSite(t)}
	list := fleet.Found([]fleet.Keeper{sites[0].Keeper, sites[1].Keeper, sites[2].Keeper, sites[3].Keeper})
	Check(list.Sign(key))
	next := list.Next()
	Check(errors.Join(next.Drain(sites[3].Key), next.Sign(key)))
	var last *skein.Keeper
	for _, s := range sites {
		last = s.start(t, list)
	}
	Eventually(t, "the fleet to be ready", func() bool { return CheckChange(ctx, key, list, next) == nil })
	Check(last.Close())
	time.Sleep(12 * time.Second) // past the writes that the death causes
	if err := CheckChange(ctx, key, list, next); err != nil {
		t.Error(err)
	}
}
