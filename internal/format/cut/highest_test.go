package cut

import (
	"testing"

	"kestrel.example/skein/internal/format/wire"
)

func TestHighestKeepsTheLatestChainsAndCoversNothingMore(t *testing.T) {
	var whole Cut
	for i := range byte(10) {
		whole.Add(wire.Chain{i * 7 % 10}, uint64(i)+1)
	}
	highest := whole.Highest(3)
	for i := range byte(10) {
		chain, height := wire.Chain{i * 7 % 10}, uint64(i)+1
		if highest.Covers(chain, height) != (i >= 7) || highest.Covers(chain, height+1) || !whole.Covers(chain, height) {
			t.Errorf("the chain that has reached %d is covered: %v", height, highest.Covers(chain, height))
		}
	}
}
