package feed

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

func TestAHelperThatWasNotCalledInTimeIsForgotten(t *testing.T) {
	r, now := NewReader(Config{}), mono.Time(time.Second)
	lapsed, called, renewed := fleet.Keeper{Key: wire.Key{1}}, fleet.Keeper{Key: wire.Key{2}}, fleet.Keeper{Key: wire.Key{3}}
	for _, helper := range []fleet.Keeper{lapsed, called, renewed} {
		r.AddHelper(now, helper, 0)
	}
	r.helpers[1].openedAt = now
	r.AddHelper(now.Add(offerLife), renewed, 0)
	r.forgetLapsedOffers(now.Add(offerLife + time.Second))
	if len(r.helpers) != 2 || r.helpers[0].Keeper != called || r.helpers[1].Keeper != renewed {
		t.Errorf("%d helpers are left, want those that were called or have offered again", len(r.helpers))
	}
}
