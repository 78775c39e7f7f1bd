package sim

import (
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

// The keepers' uplinks take about 10 KB of each wake. A phone then gets a side branch from the top down, by one message a wake.
func TestASeedInWhichBriefWakersCrawlAtVerySlowKeepers(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	_, err := Drawing{Size: 3, Brief: true, MockCiphers: true}.Try(budgeted(t), 134400153)
	unmet.Bound(t, err == nil, "brief wakers do not catch up in 40 minutes: %.200v", err)
}
