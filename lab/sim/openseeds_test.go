package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// All trim to 27 KB and catch up together. One gives up a gap whose ancestors another has parked, or holds for a moment.
func TestSeedInWhichAGapTakesMessagesThatANeighbourHeld(t *testing.T) {
	t.Parallel()
	rep, err := Drawing{Size: 1, Overrun: true, MockCiphers: true}.Try(t.Context(), 12300689)
	if rep == nil {
		t.Fatal(err)
	}
	lost := rep.Promises.Lost
	if rep.Promises.Lost = 0; rep.Broken() {
		t.Error(err)
	}
	unmet.Bound(t, lost == 0, "%d messages were given up while a member held them, want none", lost)
}
