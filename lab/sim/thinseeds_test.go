package sim

import (
	"strconv"
	"testing"

	"kestrel.example/skein/internal/long"
)

func TestSeedsInWhichAPhoneWaitedAtTheWrongSource(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed, fixed := range map[int64]struct {
		how   Drawing
		story string
	}{
		133800536: {Drawing{Helpers: true, Mentions: true, Mirrors: true}, "helpers send the same bundle again and again"},
		177000705: {Drawing{Owned: true, Ill: true, Crowded: true}, "links in a hundred channels keep ending"},
	} {
		t.Run(strconv.FormatInt(seed, 10), func(t *testing.T) {
			t.Parallel()
			how := fixed.how
			how.Size, how.MockCiphers = 1, true
			if _, err := how.Try(budgeted(t), seed); err != nil {
				t.Errorf("%s: %v", fixed.story, err)
			}
		})
	}
}
