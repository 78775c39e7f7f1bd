package feed

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

// lastHeights is a member whose log has one bundle at each of some heights.
type lastHeights struct {
	Member
	lowest, top uint64
}

func (m lastHeights) Top() uint64                   { return m.top }
func (lastHeights) FetchFrom() uint64               { return 0 }
func (lastHeights) Bundle(wire.ID) *wire.Bundle     { return nil }
func (lastHeights) Parked(uint64, uint64) []wire.ID { return nil }
func (lastHeights) Partial() (wire.ID, []byte)      { return wire.ID{}, nil }

func (m lastHeights) Latest(yield func(wire.ID) bool) {
	for height := m.top; height >= m.lowest && yield(wire.ID{Height: height}); {
		height--
	}
}

func TestAPositionMovesBackNoFurtherThanTheLogReaches(t *testing.T) {
	for _, lowest := range []uint64{1, 100_000} {
		r := NewReader(Config{Member: lastHeights{lowest: lowest, top: lowest + 9}})
		if q := r.position(shortRewind, 2*lookBack); q.Top != lowest-1 || len(q.Skip) != 10 {
			t.Errorf("with a log from height %d, the read begins above %d and skips %d records", lowest, q.Top, len(q.Skip))
		}
	}
}
