package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

func TestSeedsThatShowOpenBugsOfKeepers(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, Owned: true, Keepers: true, Attached: true, MockCiphers: true}.Try(budgeted(t), 702028)
	unmet.Bound(t, err == nil, "only a fleet whose Grant is void has some messages, which is probably the judge's fault: %.200v", err)
}
