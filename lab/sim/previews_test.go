package sim

import "testing"

func TestDrawnSeedsWithPreviews(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Keepers: true, Previews: true, MockCiphers: true}, 80_001, *seeds/6)
}

func TestASkippersOwnMessageEntersItsLogBeforeItsAnswers(t *testing.T) {
	t.Parallel()
	trySeed(t, Drawing{Size: 1, Brief: true, Previews: true, MockCiphers: true}, 3013)
}

func TestASkipCoversNothingThatItsKeeperHasOnlyHeardOf(t *testing.T) {
	t.Parallel()
	trySeed(t, Drawing{Size: 1, Brief: true, Previews: true, MockCiphers: true}, 3015)
}

func TestDrawnSeedsWithPreviewsOfOwnedChannels(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Keepers: true, Owned: true, Attached: true, Previews: true, MockCiphers: true}, 81_001, *seeds/10)
}
