package repair

import "kestrel.example/skein/internal/format/wire"

// Each message is higher than its author's last, so a bundle with ten of one author's rises by ten heights.
// How far a member is behind is therefore judged in bundles, and not in heights.

// noteStride takes a bundle that has come. The stride rises quickly, since a backlog is published in a rush.
func (f *Fetcher) noteStride(b *wire.Bundle) {
	if len(b.Cites) == 0 {
		return
	}
	rise := float64(b.ID.Height - b.Cites[len(b.Cites)-1].Height)
	if rise > f.stride {
		f.stride += (rise - f.stride) / 4
	} else {
		f.stride += (rise - f.stride) / 16
	}
}

// heightsOf returns about how many heights so many bundles in a row take.
func (f *Fetcher) heightsOf(bundles float64) uint64 { return uint64(bundles * f.stride) }
