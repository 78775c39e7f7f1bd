package sim

import "testing"

func TestDrawnSeedsInWhichPhonesServeEachOther(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Helpers: true, MockCiphers: true}, 1, *seeds/12)
}

func TestDrawnOwnedSeedsInWhichPhonesServeEachOther(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Helpers: true, Owned: true, MockCiphers: true}, 101, *seeds/24)
}
