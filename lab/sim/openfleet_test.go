package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// There is no introducer, and every keeper that the phones' pass names is replaced.
func TestSeedInWhichAWholeFleetIsReplaced(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, Keepers: true}.Try(t.Context(), 400122)
	unmet.Bound(t, err == nil, "%.300v", err)
}
