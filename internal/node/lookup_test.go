package node

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/udp"
)

type resolverFunc func() ([]netip.Addr, error)

func (f resolverFunc) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) { return f() }

func TestNAT64PrefixIsLookedUpAgainSoonUntilAnAnswerShowsIt(t *testing.T) {
	for answer, learnt := range map[string]bool{"": false, "192.0.0.170": false, "2001:db8:64::c000:aa": true} {
		f := newFinder(&Driver{Log: slog.New(slog.DiscardHandler)}, resolverFunc(func() ([]netip.Addr, error) {
			if answer == "" {
				return nil, errors.New("no answer")
			}
			return []netip.Addr{netip.MustParseAddr(answer)}, nil
		}))
		now := time.Now()
		l, found := nat64Prefix(new(udp.Socket), false), &finding{lookedUp: now}
		f.resolve(l, found)
		want := lookupSoonest
		if learnt {
			want = lookupEvery
		}
		if pause := found.pause(l, now, lookupRarest); pause != want {
			t.Errorf("after the answer %q, the next look-up is in %v", answer, pause)
		}
		if found.lookedUp = now.Add(time.Hour); !learnt && found.pause(l, found.lookedUp, lookupRarest) != lookupRarest {
			t.Errorf("after an hour of the answer %q, the look-ups have not slowed down", answer)
		}
	}
}
