package skein_test

import (
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
)

func TestEndingASubscriptionNeedsNoGateway(t *testing.T) {
	t.Parallel()
	if err := NewKeptPair(t, "").Ann.Subscribe(Context(t), skein.Subscription{}); err != nil {
		t.Error(err)
	}
}
