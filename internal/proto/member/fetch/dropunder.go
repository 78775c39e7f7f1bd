package fetch

import (
	"maps"
	"slices"

	"kestrel.example/skein/internal/format/wire"
)

// DropUnder ends the fetches under a height, but for those to keep.
func (f *Fetcher) DropUnder(height uint64, keep func(wire.ID) bool) {
	for _, id := range slices.SortedFunc(maps.Keys(f.wants), wire.ID.Compare) {
		if id.Height < height && !keep(id) {
			f.Drop(id)
		}
	}
}
