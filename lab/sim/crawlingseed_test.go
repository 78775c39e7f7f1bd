package sim

import (
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

// Each keeper's uplink carries 2 KB a second, for dozens of phones. Most reads are given up, or their wake ends, before any byte has come.
func TestASeedInWhichBriefWakersCrawlAtVerySlowKeepers(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	_, err := Drawing{Size: 3, Brief: true, MockCiphers: true}.Try(budgeted(t), 134400153)
	unmet.Bound(t, err == nil, "brief wakers do not catch up in 40 minutes: %.200v", err)
}
