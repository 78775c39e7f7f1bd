package sim

import "testing"

// A neighbour has been wiped, so its link is dead but still listed, and it is the only way to the channel's messages.
func TestSeedInWhichSyncMeetsADeadLink(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, MockCiphers: true}).Try(budgeted(t), 7102857); err != nil {
		t.Error(err)
	}
}
