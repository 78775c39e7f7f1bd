package sim

import "testing"

// All members who knew of an owned channel's fleet have left, and its keepers are stuck, so the next attach takes minutes.
func TestSeedInWhichOnlyAForgottenFleetHoldsAMessage(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Owned: true, Keepers: true, Attached: true, Mirrors: true, MockCiphers: true}, 301001518)
}

// An author's record rots while keepers hold the message, and all keepers then lose their disks.
func TestSeedInWhichTheLastCopyOfAMessageIsRotten(t *testing.T) {
	trySeed(t, Drawing{Size: 1, NoCarriers: true, Keepers: true, Mentions: true, MockCiphers: true}, 301001843)
}
