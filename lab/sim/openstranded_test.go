package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// An author has thousands of stranded messages, and a few reach a member just after that has refused them.
func TestSeedInWhichStrandedMessagesAreConfirmedSlowly(t *testing.T) {
	t.Parallel()
	rep, err := Drawing{Size: 1, Overrun: true, MockCiphers: true}.Try(t.Context(), 15043007)
	if rep == nil || rep.Broken() {
		t.Fatal(err)
	}
	unmet.Bound(t, err == nil, "after ten quiet minutes, want all that has arrived confirmed; got %v", err)
}
