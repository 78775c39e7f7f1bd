package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

func TestASeedInWhichAKeeperNeverLogsAnUnkeptMessage(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, Owned: true, Keepers: true, MockCiphers: true}.Try(budgeted(t), 820452)
	unmet.Bound(t, err == nil, "a keeper with no links leaves parked what its siblings have logged: %.200v", err)
}
