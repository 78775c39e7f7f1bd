package sim

import (
	"strconv"
	"testing"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/unmet"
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

func TestASeedInWhichAnOwnedChannelsMessagesAreWronglyMissing(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	_, err := Drawing{Size: 1, Attached: true, Previews: true, Mentions: true, MockCiphers: true}.Try(budgeted(t), 133600467)
	unmet.Bound(t, err == nil, "two messages are reported missing, and a member in reach holds them: %.200v", err)
}
