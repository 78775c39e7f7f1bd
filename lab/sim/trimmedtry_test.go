package sim

import "testing"

func TestSeedInWhichATrimmedTryWasNotCounted(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, Owned: true, Keepers: true, Attached: true, MockCiphers: true}).Try(budgeted(t), 701606); err != nil {
		t.Error(err)
	}
}
