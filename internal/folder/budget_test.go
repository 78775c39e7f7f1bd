package folder

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestFairShareKeepsTheBudgetAndCutsNoMore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		total, sizes := rapid.Int64Range(1, 5000).Draw(t, "total"), rapid.SliceOfN(rapid.Int64Range(0, 1000), 1, 20).Draw(t, "sizes")
		under := func(limit int64) (sum int64) {
			for _, size := range sizes {
				sum += min(size, limit)
			}
			return sum
		}
		share := FairShare(total, sizes)
		if under(share) > total || share < slices.Max(sizes) && under(share+1) <= total {
			t.Fatalf("a share of %d keeps %d", share, under(share))
		}
	})
}
