package store

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/past"
)

// The open gap is the lowest, as it is in a refill. The others have come without a mark of that, as previewed messages do.
func TestGapsThatHaveComeMakeRoomBeforeAnOpenOne(t *testing.T) {
	t.Parallel()
	d, a := memdisk.New(), new(author)
	s := open(t, d, 1)
	last := a.solo(1)
	lacking := last.ID
	must(t, skip(s, SkipMarker{Gaps: []wire.ID{lacking}}))
	for s.Skipped() <= past.MaxSkipped {
		var bundles []*wire.Bundle
		for range 500 {
			last = a.solo(1, last.ID)
			bundles = append(bundles, last)
		}
		must(t, skip(s, SkipMarker{Gaps: idsOf(bundles), Reason: Previewed}))
		for _, b := range bundles {
			must(t, s.Append(b))
		}
	}
	must(t, s.Close())
	if !s.GivenUp(lacking) || !open(t, d, 2).GivenUp(lacking) {
		t.Error("the open gap is forgotten")
	}
}
