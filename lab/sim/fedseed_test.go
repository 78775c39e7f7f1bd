package sim

import (
	"testing"

	"kestrel.example/skein/internal/long"
)

func TestSeedInWhichAFedMemberCallsItselfSynced(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true, Keepers: true, Previews: true, Sparse: true}.Try(t.Context(), 140700016)
	if err != nil {
		t.Errorf("%.200v", err)
	}
}
