package preview

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestBriefHeadsCrowdOutNoLongOne(t *testing.T) {
	for _, length := range []uint64{Enough, 5000} {
		n, long := lingering{end: 1}, headSpan{wire.ID{Height: 1}, 0, 5000}
		n.add(long)
		for i := range uint64(2 * maxLingered) {
			n.add(headSpan{wire.ID{Height: 2 + i}, 5000 + i, 5000 + i + length})
		}
		kept := slices.Contains(n.at(100), long.id)
		if len(n.former) > maxLingered || kept != (length == Enough) || n.covers(100) != kept {
			t.Errorf("after heads that last %d entries, %d are noted; the first is: %v, and covered: %v", length, len(n.former), kept, n.covers(100))
		}
	}
}
