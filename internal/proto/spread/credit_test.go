package spread

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/neighbour"
)

func TestCreditLastsOnlyWhileBundlesBecomeWhole(t *testing.T) {
	s := &Spreader{links: &neighbour.Set{Port: new(neighbour.Port)}}
	carrier, liar := &wire.Bundle{Publisher: wire.Key{1}}, &wire.Bundle{Publisher: wire.Key{2}}
	s.Whole(liar)
	granted := map[string]int{}
	for i := range 1000 { // for 20 s
		s.links.Now = s.links.Now.Add(20 * time.Millisecond)
		for name, key := range map[string]wire.Key{"carrier": carrier.Publisher, "liar": liar.Publisher, "strangers": {3, byte(i)}} {
			if s.credit.take(s.links.Now, key) {
				granted[name]++
			}
		}
		s.Whole(carrier)
	}
	if granted["carrier"] != 1000 || granted["liar"] > 130 || granted["strangers"] > 130 {
		t.Error(granted)
	}
}
