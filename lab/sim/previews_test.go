package sim

import "testing"

func TestDrawnSeedsWithPreviews(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Keepers: true, Previews: true, MockCiphers: true}, 80_001, *seeds/6)
}

func TestDrawnSeedsWithPreviewsOfOwnedChannels(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Keepers: true, Owned: true, Attached: true, Previews: true, MockCiphers: true}, 81_001, *seeds/10)
}
