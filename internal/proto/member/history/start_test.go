package history

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestAStartFromAnOlderNodeLeavesOutItsLatestMessages(t *testing.T) {
	for from, want := range map[uint64]uint64{wire.MaxHeight: 52, 51: 51, 0: 1} {
		h := new(History)
		h.ceiling = 100
		h.fetchedStart(1, &Past{Recent: []wire.ID{{Height: 50}, {Height: 51}}}, from)
		if got := h.SkipMarkers[0].Start; got != want {
			t.Errorf("doubted from %d: the start is %d, want %d", from, got, want)
		}
	}
}
