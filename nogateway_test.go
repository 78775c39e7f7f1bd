package skein_test

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/unmet"
)

func TestEndingASubscriptionNeedsNoGateway(t *testing.T) {
	t.Parallel()
	err := NewKeptPair(t, "").Ann.Subscribe(Context(t), skein.Subscription{})
	unmet.Bound(t, err == nil, "ending a subscription gives %v, want no error", err)
}
