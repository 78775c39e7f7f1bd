package sim

import "testing"

func replay(t *testing.T, d Drawing, seeds ...int64) {
	t.Parallel()
	d.Size, d.MockCiphers = 1, true
	for _, seed := range seeds {
		if _, err := d.Try(t.Context(), seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// An author falls far behind, and the others trim its messages before it has them back. What it has parked cites one
// that is still in its outbox, and the carrier does not publish that again.
func TestSeedsInWhichAnAuthorWaitedForItsOwnMessage(t *testing.T) {
	replay(t, Drawing{Overrun: true}, 12300770, 15003013)
}

// An ancestor of a gap comes marked late, within the window in which the gap is given up.
func TestSeedInWhichALateMessageFollowsAGapAtOnce(t *testing.T) {
	replay(t, Drawing{NoCarriers: true}, 14101336)
}

// A record rots unnoticed, before those that the member gives receipts for.
func TestSeedInWhichAReceiptFollowsDamage(t *testing.T) {
	replay(t, Drawing{NoCarriers: true}, 14102518)
}

// A failed sync keeps a channel shut at the start, and its rotten log is cut at the next try.
func TestSeedInWhichARunningNodeCutsItsLog(t *testing.T) {
	replay(t, Drawing{NoCarriers: true}, 15009275)
}

// Members with very small limits catch up at once. One gave up a gap before the missing IDs under it.
func TestSeedInWhichGapsWereGivenUpOutOfTurn(t *testing.T) {
	replay(t, Drawing{Overrun: true}, 12300689)
}

// The only neighbour of a member from now has a clock that jumps, and links anew each time.
func TestSeedInWhichAClockPutsAStartOff(t *testing.T) {
	replay(t, Drawing{NoCarriers: true}, 12121544)
}

// Those who stay have met only the twin of one that leaves.
func TestSeedInWhichOnlyALeaversTwinIsKnown(t *testing.T) {
	replay(t, Drawing{NoCarriers: true}, 15101158)
}

// The only holder has slept through an exodus, and woke 4 s before the report.
func TestSeedInWhichAHolderHasJustWokenFromAnExodus(t *testing.T) {
	replay(t, Drawing{}, 15108737)
}
