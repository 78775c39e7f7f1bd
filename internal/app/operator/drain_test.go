package operator

import (
	"crypto/ed25519"
	"errors"
	"net/netip"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

func TestADrainSaysWhyAKeeperCannotHandItsChannelsOn(t *testing.T) {
	var keepers []fleet.Keeper
	for n := range byte(4) {
		keepers = append(keepers, fleet.Keeper{Key: wire.Key{n + 1}, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, n + 1}), 7500)})
	}
	key, present := ed25519.NewKeyFromSeed(make([]byte, 32)), fleet.Found(keepers)
	Check(present.Sign(key))
	next := present.Next()
	Check(errors.Join(next.Drain(keepers[0].Key), next.Sign(key)))
	const cause = "input/output error"
	for _, usage := range []replica.Usage{{Channels: 5}, {Channels: 5, Unreadable: cause}, {Channels: 5, DiskError: cause}} {
		var reports []Report
		for _, k := range keepers {
			reports = append(reports, Report{Addr: k.Addr, Status: &replica.Status{List: next.Number}, List: next})
		}
		reports[0].Status.Usage = usage
		why, failure := handingOn(next, reports)
		if fails := usage.Unreadable+usage.DiskError != ""; why == "" || strings.Contains(why, cause) != fails || errors.Is(failure, errCannotHandOn) != fails {
			t.Errorf("with %+v it says %q, and %v", usage, why, failure)
		}
		if why := unsettled(present, next, reports); why != "" {
			t.Errorf("the seats have moved, but it waits since %s", why)
		}
	}
}
