package sim

import "testing"

func TestASeedInWhichAKeeperNeverLogsAnUnkeptMessage(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, Owned: true, Keepers: true, MockCiphers: true}).Try(budgeted(t), 820452); err != nil {
		t.Errorf("%.200v", err)
	}
}
