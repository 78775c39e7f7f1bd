package pace

import (
	"math"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

func TestAStampBehindABurstProvesTheRateOfTheUplink(t *testing.T) {
	const rate, packet = 125_000, 500 // bytes a second, and bytes
	var o odometer
	o.bytes = math.MaxUint32 - 50_000 // it wraps on the way
	now := mono.Time(time.Hour)
	for range 100 {
		now = now.Add(90 * time.Millisecond)
		for behind := 1; behind <= 16; behind++ {
			// Each packet of the burst is stamped, on a link of its own.
			o.mark(now, behind, packet)
			proven := o.find(now, behind).explain(0, time.Duration(behind)*packet*time.Second/rate)
			if proven > rate || behind > 10 && proven < 0.9*rate {
				t.Fatalf("packet %d of a burst proves %.0f B/s", behind, proven)
			}
		}
	}
	if cap(o.tallies) > mostTallies {
		t.Errorf("it keeps %d tallies", cap(o.tallies))
	}
}
