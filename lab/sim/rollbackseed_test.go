package sim

import "testing"

// An author is put back to copies again and again. Members that trim once reported two of its messages that they had had.
func TestSeedWithFalseGapsAfterRepeatedRollbacks(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, Overrun: true, MockCiphers: true}).Try(budgeted(t), 9600012); err != nil {
		t.Error(err)
	}
}
