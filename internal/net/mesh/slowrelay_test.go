package mesh

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestAPairLinksByARelayOverARoundTripOfSeconds(t *testing.T) {
	for _, trip := range []time.Duration{3 * time.Second, 5 * time.Second, 7 * time.Second} {
		eachSeed(t, 1, func(t *testing.T, w *world) {
			a, b := w.phone(link.Symmetric), w.phone(link.Symmetric)
			b.delay = trip / 2
			a.join(0)
			b.join(0)
			w.within(150*time.Second, "linked", linkedBothWays(b, a))
			downs := a.members[0].downs + b.members[0].downs
			if w.run(time.Minute); a.members[0].downs+b.members[0].downs > downs {
				t.Errorf("at %v the link did not last", trip)
			}
		})
	}
}
