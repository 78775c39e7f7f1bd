package frugal

import (
	"slices"
	"testing"
)

func TestMemoryIsGivenBackOnceAfterEachBurst(t *testing.T) {
	var watch bursts
	var after []int
	for period, collections := range []uint64{5, 5, 5, 6, 9, 12, 12, 12} {
		if watch.haveEnded(collections) {
			after = append(after, period)
		}
	}
	if !slices.Equal(after, []int{1, 6}) {
		t.Errorf("after the periods %v", after)
	}
}
