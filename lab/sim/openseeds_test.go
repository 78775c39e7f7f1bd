package sim

import "testing"

// A wiped member joins again, and all its neighbours give an ID up before its own GiveUpAfter is over.
func TestSeedInWhichAFirstJoinIsTakenForImpatience(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, NoCarriers: true}.Try(t.Context(), 97016653)
	if err != nil {
		t.Errorf("%.200v", err)
	}
}
