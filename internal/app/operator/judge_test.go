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

// onPaper returns a fleet of four that does not run.
func onPaper() running {
	var keepers []fleet.Keeper
	for i := range byte(4) {
		keepers = append(keepers, fleet.Keeper{Key: wire.KeyOf(ed25519.NewKeyFromSeed(append(make([]byte, 31), i+1))), Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i)+1)})
	}
	f := running{key: ed25519.NewKeyFromSeed(make([]byte, 32)), list: fleet.Found(keepers)}
	Check(f.list.Sign(f.key))
	return f
}

// sound returns the reports of keepers that are all ready under a list.
func sound(list *fleet.List) (reports []Report) {
	for i, k := range list.Keepers {
		seats := list.Load()[i]
		reports = append(reports, Report{k.Key.String(), k.Addr, &replica.Status{List: list.Number, Seats: seats, Ready: seats}, list})
	}
	return reports
}

func TestAKeeperThatCannotStoreTheListCountsAsSilent(t *testing.T) {
	f := onPaper()
	next := f.next(revoking("a"))
	reports := sound(next)
	for failed, inEffect := range []bool{true, false} {
		reports[failed] = sound(f.list)[failed]
		reports[failed].Status.DiskError = "read-only file system"
		if why := unsettled(f.list, next, reports); (why == "") != inEffect {
			t.Errorf("with %d failed disks: %q", failed+1, why)
		}
	}
}

func TestNoSeatMovesWhileAKeeperThatStaysLacksSomething(t *testing.T) {
	f := onPaper()
	next := f.next(func(l *fleet.List) { Check(l.Drain(l.Keepers[0].Key)) })
	Check(checkChange(f.list, next, sound(f.list)))
	for name, spoil := range map[string]func(*replica.Status){
		"damaged": func(s *replica.Status) { s.Broken = 1 },
		"copying": func(s *replica.Status) { s.Filling = 1 },
		"stuck":   func(s *replica.Status) { s.Stuck = 1 },
	} {
		reports := sound(f.list)
		if spoil(reports[1].Status); !errors.Is(checkChange(f.list, next, reports), ErrRisky) {
			t.Errorf("a keeper is drained beside one that is %s", name)
		}
	}
}

func TestAnAcceptLossThatLeavesAWaitHasFailed(t *testing.T) {
	for name, spoil := range map[string]func(*replica.Status){
		"waits":                       func(s *replica.Status) { s.Waiting = 1 },
		"copies, and has missed none": func(s *replica.Status) { s.Filling, s.Silent = 1, nil },
	} {
		reports := sound(onPaper().list)
		for _, r := range reports {
			r.Status.Silent = []string{reports[0].Key}
		}
		reports[0].Status = nil
		Check(CheckAccepted(reports))
		if spoil(reports[1].Status); CheckAccepted(reports) == nil {
			t.Errorf("it succeeds while a keeper %s", name)
		}
	}
}
