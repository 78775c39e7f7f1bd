package channelserver_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/channelserver"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
)

func TestTheSeatsOfAFollowedChannelHurryUnlessTheyAreLate(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	for _, c := range []struct {
		turn channelserver.Turn
		// The deposit is forwarded and packed within 30 ms after those times.
		forwarded, packed time.Duration
	}{
		{channelserver.Turn{First: true, Carries: true}, never, 40 * ms},
		{channelserver.Turn{First: true, Carries: true, Lag: 100 * ms}, never, 100 * ms},
		{channelserver.Turn{Seat: 1}, 0, 140 * ms},
		{channelserver.Turn{Seat: 2}, 0, 280 * ms},
		{channelserver.Turn{Seat: 1, Lag: 100 * ms}, never, 1000 * ms},
	} {
		k := &keeper{Member: holdingstest.New(t), Packer: channelserver.Packer{Followed: true, Brisk: true}}
		k.Add(0, []*wire.Bundle{k.Write()})
		forwarded, now := never, mono.Time(0)
		for len(k.packed) == 0 {
			if now = k.Deadline(); len(k.Tick(now, c.turn, k)) > 0 {
				forwarded = now.Sub(0)
			}
		}
		near := func(got, want time.Duration) bool { return want <= got && got <= want+30*ms }
		if !near(forwarded, c.forwarded) || !near(now.Sub(0), c.packed) {
			t.Errorf("in the turn %+v it is forwarded after %v, and packed after %v", c.turn, forwarded, now.Sub(0))
		}
	}
}

func TestASeatWhoseOwnLogLagsDoesNotTakeThePackerForStalled(t *testing.T) {
	for parksFor, packs := range map[time.Duration]time.Duration{time.Second: 1140 * time.Millisecond, time.Hour: 2 * time.Second} {
		k := &keeper{Member: holdingstest.New(t), Packer: channelserver.Packer{Followed: true, Brisk: true}}
		k.Add(0, []*wire.Bundle{k.Write()})
		var now mono.Time
		for len(k.packed) == 0 {
			if now = k.Deadline(); now.Sub(0) <= parksFor {
				k.SiblingParked(now)
			}
			k.Tick(now, channelserver.Turn{Seat: 1}, k)
		}
		if (now.Sub(0) - packs).Abs() > 30*time.Millisecond {
			t.Errorf("if the packer's bundles are parked for %v, it packs after %v", parksFor, now.Sub(0))
		}
	}
}
