package sim

import (
	"strings"
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// An author falls far behind, and the others trim its messages before it has them back. What it has parked cites one
// that is still in its outbox, and the carrier does not publish that again.
func TestSeedInWhichAnAuthorWaitsForItsOwnMessage(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, Overrun: true, MockCiphers: true}.Try(t.Context(), 12300770)
	stalled := err != nil && strings.Contains(err.Error(), "ends with parked messages")
	if err != nil && !stalled {
		t.Error(err)
	}
	unmet.Bound(t, !stalled, "after ten quiet minutes, want nothing parked without a report; got %v", err)
}
