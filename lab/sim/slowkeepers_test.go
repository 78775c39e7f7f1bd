package sim

import (
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

// Brief wakers fetch a backlog of 6 MB from keepers of 1 Mbit/s, and each wake brings one or two of its long messages, in order.
// The seeds 133400179, 133400306 and 133400533 fail too.
func TestASeedInWhichBriefWakersFallBehindAtSlowKeepers(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	_, err := Drawing{Size: 1, Keepers: true, Helpers: true, Brief: true, Previews: true, Mirrors: true, MockCiphers: true}.Try(budgeted(t), 133400536)
	unmet.Bound(t, err == nil, "brief wakers do not catch up in 40 minutes: %.200v", err)
}
