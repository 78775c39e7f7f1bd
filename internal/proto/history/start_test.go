package history

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestAStartFromAnOlderNodeLeavesOutItsLatestMessages(t *testing.T) {
	for undated, want := range map[bool]uint64{false: 52, true: 1} {
		h := new(History)
		h.ceiling = 100
		h.fetchedStart(1, &Past{Recent: []wire.ID{{Height: 50}, {Height: 51}}}, undated)
		if got := h.Waivers[0].Start; got != want {
			t.Errorf("undated %v: the start is %d, want %d", undated, got, want)
		}
	}
}
