package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// A linked phone leaves its fetching to the feed, which does not bring a side head as high as the phone's top.
func TestSeedInWhichTheFeedLeavesOutASideHead(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, Keepers: true, Previews: true, Sparse: true}.Try(budgeted(t), 140700016)
	unmet.Bound(t, err == nil, "a phone says Synced without a kept message: %.200v", err)
}
