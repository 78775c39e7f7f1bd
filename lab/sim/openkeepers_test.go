package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

func TestSeedsThatShowOpenBugsOfKeepers(t *testing.T) {
	t.Parallel()
	for seed, story := range map[int64]string{
	} {
		_, err := Drawing{Size: 1, Owned: true, Keepers: true, Attached: true, MockCiphers: true}.Try(budgeted(t), seed)
		unmet.Bound(t, err == nil, "%s: %.200v", story, err)
	}
}
