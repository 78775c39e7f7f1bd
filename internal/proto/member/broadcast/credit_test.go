package broadcast

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
)

func TestCreditLastsOnlyWhileBundlesBecomeWhole(t *testing.T) {
	var (
		c   credit
		now mono.Time
	)
	carrier, liar, shape := wire.Key{1}, wire.Key{2}, piece.Shape{Size: 1000, Striped: true}
	c.repay(now, liar, 0)
	granted := map[string]int{}
	for i := range 1000 { // for 20 s
		now = now.Add(20 * time.Millisecond)
		for name, key := range map[string]wire.Key{"carrier": carrier, "liar": liar, "strangers": {3, byte(i)}} {
			if c.take(now, key, shape) {
				granted[name]++
			}
		}
		c.repay(now, carrier, cost(shape))
	}
	if granted["carrier"] != 1000 || granted["liar"] > 130 || granted["strangers"] > 130 {
		t.Error(granted)
	}
}
