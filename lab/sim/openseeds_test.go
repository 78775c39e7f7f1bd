package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// In the first the judge reports a member from now as lacking history. In the second, leavers delete last copies
// that a member which stays wants.
func TestSeedsThatAreNotTraced(t *testing.T) {
	t.Parallel()
	for _, seed := range []int64{86000649, 86001787} {
		_, err := Drawing{Size: 1, MockCiphers: true}.Try(t.Context(), seed)
		unmet.Bound(t, err == nil, "seed %d: %.300v", seed, err)
	}
}
