package store

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestRemnantsListABoundedNumberOfIDsAndAnswerForAll(t *testing.T) {
	s := &Store{remnants: remnants{{number: 1}, {number: 2}}}
	const count = maxRemnantIDs + 100
	for height := range uint64(count) {
		s.remnants.list(&s.remnants[height%2], &wire.Bundle{ID: wire.ID{Height: height}})
	}
	if listed := len(s.remnants[0].ids) + len(s.remnants[1].ids); listed > maxRemnantIDs {
		t.Errorf("%d IDs are listed", listed)
	}
	for height := range uint64(count + 1) {
		if s.InRemnant(wire.ID{Height: height}) != (height < count) {
			t.Fatalf("it is wrong about height %d", height)
		}
	}
}
