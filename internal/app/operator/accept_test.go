package operator

import (
	"testing"
	"time"

	. "kestrel.example/skein/internal/nodetest"
)

// Keepers that have all lost their folders start from the list that they were set up with.
func TestAnAcceptedLossRestoresTheOperatorsList(t *testing.T) {
	t.Parallel()
	f := startFleet(t)
	latest := f.next(revoking("app"))
	_, reports, err := AcceptLoss(Context(t), f.key, latest, time.Minute)
	Check(err)
	for _, r := range reports {
		if !r.has(latest) {
			t.Errorf("the keeper at %v goes by another list: %+v", r.Addr, r.Status)
		}
	}
}
