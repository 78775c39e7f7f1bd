package sim

import (
	"strconv"
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

// journal/sweep-of-mixed-seeds.md has the causes.
func TestSeedsThatShowOpenBugsOfMixedFeatures(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed, open := range map[int64]struct {
		how   Drawing
		story string
	}{
		302001769: {Drawing{}, "a phone whose disk has failed takes itself for an older copy, and messages are marked late needlessly"},
		302002854: {Drawing{Helpers: true, Previews: true, Tunnels: true}, "a newcomer reads for ten minutes from a slow keeper, beside a neighbour that has everything"},
		303002486: {Drawing{Keepers: true, Mirrors: true, Ill: true, Crowded: true}, "a phone in a hundred channels says that it is synced while it is behind"},
		413000138: {Drawing{Attached: true, Previews: true, Mentions: true}, "a member with a limit of 22 KB does not refill a gap that its keepers hold"},
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			how := open.how
			how.Size, how.MockCiphers = 1, true
			_, err := how.Try(budgeted(t), seed)
			unmet.Bound(t, err == nil, "%s: %.200v", open.story, err)
		})
	}
}

func TestSeedInWhichALostSuccessorPassedForATrimmedOne(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Keepers: true, Brief: true, MockCiphers: true}, 303001060)
}

// An app answers an unknown message while its disk is full, and fails its reads too.
func TestSeedInWhichAFullDiskCannotLookUpAnAnswer(t *testing.T) {
	trySeed(t, Drawing{Size: 1, Owned: true, Keepers: true, Attached: true, MockCiphers: true}, 302003175)
}
