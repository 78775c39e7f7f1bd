package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// A wiped member joins again, and passes an ID that all its neighbours have passed, as a first join may. The check on
// GiveUpAfter does not know that rule, and takes it for a timer that ran out early.
func TestSeedInWhichAFirstJoinIsTakenForImpatience(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, NoCarriers: true}.Try(t.Context(), 97016653)
	unmet.Bound(t, err == nil, "%.200v", err)
}
