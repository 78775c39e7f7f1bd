package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

var briefDrawing = Drawing{Size: 1, Brief: true, MockCiphers: true}

func TestDrawnSeedsWithBriefSleepers(t *testing.T) { trySeeds(t, briefDrawing, 1, 25) }

func TestSeedsThatShowOpenBugsOfBriefSleepers(t *testing.T) {
	t.Parallel()
	for seed, story := range map[int64]string{
		589: "a visitor is not told of heads that their holders trimmed before any keeper had them",
		849: "a keeper with a full quota never copies the last messages that its siblings have logged",
		858: "two visitors report messages missing that the keepers have trimmed, and the judge finds some owed; it is not traced",
	} {
		_, err := briefDrawing.Try(budgeted(t), seed)
		unmet.Bound(t, err == nil, "%s: %.200v", story, err)
	}
}
