package sim

import "testing"

// An app answers a message that its node cannot look up, while the store still has the fault of a full disk.
func TestAnOldFullDiskHidesNoOtherErrorOfASend(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Keepers: true, Helpers: true, MockCiphers: true}, 950108)
}
