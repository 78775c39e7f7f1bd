package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

func TestSeedsThatShowOpenBugsOfKeepers(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, Owned: true, Keepers: true, Attached: true, MockCiphers: true}.Try(budgeted(t), 40146)
	unmet.Bound(t, err == nil, "a keeper never fills one seat: %.200v", err)
	_, err = Drawing{Size: 1, Keepers: true, MockCiphers: true}.Try(budgeted(t), 45170665)
	unmet.Bound(t, err == nil, "the run ends while only keepers have a backlog, which is probably the judge's fault: %.200v", err)
}
