package sim

import "testing"

func TestDrawnSeedsWithTunnels(t *testing.T) {
	trySeeds(t, Drawing{Size: 1, Tunnels: true, Keepers: true, MockCiphers: true}, 60_001, *seeds/6)
}
