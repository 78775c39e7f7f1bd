package rpc

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

func TestAChannelsDepositsShareARankThatSoonRises(t *testing.T) {
	for secret := range byte(50) {
		best, link := 0.0, wire.Secret{secret}
		for second := range int64(8) {
			rank := func(author, keeper wire.Key) float64 {
				return Rank(author, newCall(link, author, fleet.Keeper{Key: keeper}, kindDeposit, nil, nil).Request, time.Unix(2e9+second, 0))
			}
			if rank(wire.Key{1}, wire.Key{2}) != rank(wire.Key{200}, wire.Key{4}) {
				t.Fatal("two keepers rank two authors of one channel differently")
			}
			best = max(best, rank(wire.Key{1}, wire.Key{2}))
		}
		if best < 0.8 || best >= 1 {
			t.Errorf("a channel's best rank in 8 s is %v", best)
		}
	}
}
