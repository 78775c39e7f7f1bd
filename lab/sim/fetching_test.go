package sim

import "testing"

// A member asks its only neighbour for two IDs that nobody holds, and must still fetch that neighbour's heads.
func TestSeedInWhichRequestsInVainGoToTheOnlyLink(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, MockCiphers: true}).Try(t.Context(), 83009438); err != nil {
		t.Error(err)
	}
}
