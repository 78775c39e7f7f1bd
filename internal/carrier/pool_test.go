package carrier

import (
	"testing"
	"time"
)

func TestOnlySmallChannelsWithLongRoundTripsEaseTheGap(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		members         int
		roundTrip, want time.Duration
	}{{3, 90 * ms, 40 * ms}, {300, 900 * ms, 40 * ms}, {550, 90 * ms, 20 * ms}, {800, 90 * ms, 0}, {400_000, 900 * ms, 0}, {50, 3 * ms, 2 * ms}} {
		if got := easeFor(c.members, c.roundTrip); got != c.want {
			t.Errorf("%d members %v apart: %v, want %v", c.members, c.roundTrip, got, c.want)
		}
	}
}
