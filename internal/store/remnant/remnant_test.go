package remnant

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestRemnantsListABoundedNumberOfIDsAndAnswerForAll(t *testing.T) {
	all := Set{{Number: 1}, {Number: 2}}
	const count = maxListed + 100
	for height := range uint64(count) {
		all.list(&all[height%2], &wire.Bundle{ID: wire.ID{Height: height}})
	}
	if listed := len(all[0].ids) + len(all[1].ids); listed > maxListed {
		t.Errorf("%d IDs are listed", listed)
	}
	for height := range uint64(count + 1) {
		if all.MayHold(wire.ID{Height: height}) != (height < count) {
			t.Fatalf("it is wrong about height %d", height)
		}
	}
}
