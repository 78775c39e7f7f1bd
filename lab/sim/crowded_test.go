package sim

import (
	"strconv"
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

// Phones that have linked in a hundred channels fill a line of about 100 kbit/s with those links, which then keep ending.
func TestSeedsThatShowOpenBugsOfManyChannelsOnAThinLine(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed, open := range map[int64]struct {
		how   Drawing
		story string
	}{
		174000047: {Drawing{}, "a phone says Synced by its neighbours, 20 s behind its keepers"},
		177000705: {Drawing{Owned: true, Ill: true}, "a message is reported missing, and a member in reach holds it"},
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			how := open.how
			how.Size, how.Crowded, how.MockCiphers = 1, true, true
			_, err := how.Try(budgeted(t), seed)
			unmet.Bound(t, err == nil, "%s: %.200v", open.story, err)
		})
	}
}
