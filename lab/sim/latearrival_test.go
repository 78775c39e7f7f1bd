package sim

import "testing"

// An author has thousands of stranded messages, and a few reach a member just after that has refused them.
func TestSeedInWhichStrandedMessagesArriveJustAfterTheirRefusal(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, Overrun: true, MockCiphers: true}).Try(budgeted(t), 15043007); err != nil {
		t.Fatal(err)
	}
}
