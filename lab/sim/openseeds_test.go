package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// An author is put back to copies again and again, and members that trim report two of its messages that they have had.
func TestSeedWithFalseGapsAfterRepeatedRollbacks(t *testing.T) {
	t.Parallel()
	rep, err := Drawing{Size: 1, Overrun: true, MockCiphers: true}.Try(t.Context(), 9600012)
	if rep == nil {
		t.Fatal(err)
	}
	falseGaps := rep.Promises.WronglyMissing
	if rep.Promises.WronglyMissing = 0; rep.Broken() {
		t.Error(err)
	}
	unmet.Bound(t, falseGaps == 0, "%d gaps are false, want none", falseGaps)
}
