package sim

import (
	"strings"
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// expectFault replays a seed that shows an open bug. Any other fault in it fails the test.
func expectFault(t *testing.T, d Drawing, seed int64, fault string) {
	t.Parallel()
	d.Size, d.MockCiphers = 1, true
	_, err := d.Try(t.Context(), seed)
	shown := err != nil && strings.Contains(err.Error(), fault)
	if err != nil && !shown {
		t.Error(err)
	}
	unmet.Bound(t, !shown, "seed %d should break no promise; got %v", seed, err)
}

// An author falls far behind, and the others trim its messages before it has them back. What it has parked cites one
// that is still in its outbox, and the carrier does not publish that again.
func TestSeedInWhichAnAuthorWaitsForItsOwnMessage(t *testing.T) {
	expectFault(t, Drawing{Overrun: true}, 12300770, "ends with parked messages")
}

func TestSeedInWhichAMessagePassesAnEarlierOne(t *testing.T) {
	expectFault(t, Drawing{NoCarriers: true}, 14101336, "before message")
}

func TestSeedInWhichAReceiptFollowsDamage(t *testing.T) {
	expectFault(t, Drawing{NoCarriers: true}, 14102518, "while no other member had it")
}
