package sim

import (
	"testing"

	"kestrel.example/skein/internal/unmet"
)

// A member gives up 117 trimmed gaps at once. It follows only 64 of the old heads that others offer meanwhile, and so
// goes without ancestors of those gaps that a connected member holds.
func TestSeedInWhichMoreOldHeadsAreOfferedThanAMemberFollows(t *testing.T) {
	t.Parallel()
	_, err := Drawing{Size: 1, MockCiphers: true}.Try(t.Context(), 83008218)
	unmet.Bound(t, err == nil, "%.300v", err)
}
