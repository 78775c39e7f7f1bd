package swarm

import "testing"

// In a small group several neighbours push each message, so some bytes are wasted, and some are not.
func TestWasteIsCountedOnRealNodes(t *testing.T) {
	t.Parallel()
	r, err := Run(t.Context(), Config{Scenario: small(t, "120s"), System: Skein{}, Command: testPhone})
	wantKept(t, r, err)
	if share := r.Channels[0].WastedShare; share <= 0 || share >= 1 {
		t.Errorf("the wasted share is %v", share)
	}
}
