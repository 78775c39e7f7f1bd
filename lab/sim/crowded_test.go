package sim

import (
	"strconv"
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
)

// Phones that need links in a hundred channels at once, to join or to recover, fill a line of about 100 kbit/s with those.
func TestSeedsThatShowOpenBugsOfManyChannelsOnAThinLine(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed, story := range map[int64]string{
		174000047: "a phone gets nothing in one channel for 90 s",
		310000089: "a phone whose syncs take 70 ms gets nothing in one channel for 90 s",
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			_, err := Drawing{Size: 1, Crowded: true, MockCiphers: true}.Try(budgeted(t), seed)
			unmet.Bound(t, err == nil, "%s: %.200v", story, err)
		})
	}
}
