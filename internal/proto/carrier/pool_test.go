package carrier

import (
	"testing"
	"time"
)

func TestSmallChannelsWithLongRoundTripsEaseTheGapMost(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		members         int
		roundTrip, want time.Duration
	}{{3, 90 * ms, 40 * ms}, {300, 900 * ms, 40 * ms}, {550, 90 * ms, 30 * ms}, {800, 90 * ms, 20 * ms}, {400_000, 900 * ms, 20 * ms}, {50, 3 * ms, 2 * ms}} {
		if got := easeFor(c.members, c.roundTrip); got != c.want {
			t.Errorf("%d members %v apart: %v, want %v", c.members, c.roundTrip, got, c.want)
		}
	}
}
