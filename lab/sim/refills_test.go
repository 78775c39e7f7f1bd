package sim

import (
	"os"
	"testing"

	"kestrel.example/skein/internal/long"
)

// Drawn seeds are too short for a member to give history up and then meet a holder. This scenario is made for it:
// with journal/never-refills.patch applied, the judge counts lost messages.
func TestGapsAreRefilledInGroupsWhoseMembersAreOftenAway(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	text, err := os.ReadFile("../../scenarios/refill.toml")
	if err != nil {
		t.Fatal(err)
	}
	if rep := simulate(t, Options{Workers: 1, MockCiphers: true}, string(text)); rep.Broken() {
		t.Fatalf("%+v", rep.Promises)
	}
}
