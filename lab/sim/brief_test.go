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
		356:   "with no introducer, a phone that joins by an invite from before the attach never meets the others",
		449:   "the same, in another drawing",
		589:   "a visitor is not told of heads that their holders trimmed before any keeper had them",
		849:   "a keeper with a full quota never copies the last messages that its siblings have logged",
		858:   "two visitors report messages missing that the keepers have trimmed, and the judge finds some owed; it is not traced",
		9109:  "with a quota that is never lifted, phones whose wakes are all cold lack messages",
		9142:  "a visitor is never told of two IDs that the keepers have passed",
		9202:  "it is not traced",
		9265:  "the same as 9109",
		50084: "phones whose wakes are all cold, and under 3 s, never come level at up to 32% loss, after the keepers have lost the channel",
		50193: "with a full quota, two visitors never get all that the others hold",
		50197: "with a full quota, messages that other members hold are never confirmed",
		50273: "with no introducer, the member that has attached the fleet never meets the others again",
		50375: "newcomers whose wakes are all cold, at up to 39% loss, never get what the keepers have trimmed",
	} {
		_, err := briefDrawing.Try(budgeted(t), seed)
		unmet.Bound(t, err == nil, "%s: %.200v", story, err)
	}
}
