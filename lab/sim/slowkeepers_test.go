package sim

import (
	"strconv"
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

// Brief wakers fetch a backlog of megabytes from keepers of up to 1 Mbit/s, and each wake brings one or two of its long messages, in order.
// The seeds 133400179 and 133400533 fail too.
func TestSeedsInWhichBriefWakersFallBehindAtSlowKeepers(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed, how := range map[int64]Drawing{
		133400536: {Previews: true, Mirrors: true},
		133400306: {Previews: true, Mirrors: true},
		204000265: {Tunnels: true},
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			how.Size, how.Keepers, how.Helpers, how.Brief, how.MockCiphers = 1, true, true, true, true
			_, err := how.Try(budgeted(t), seed)
			unmet.Bound(t, err == nil, "brief wakers do not catch up in 40 minutes: %.200v", err)
		})
	}
}
