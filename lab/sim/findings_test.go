package sim

import (
	"fmt"
	"testing"
)

// Long delays make long windows, so the finding of a start, a backup and the rollback to it often fall into one.
// The backup is made before the finding or after it, by its age.
func TestRollbackAsAMemberFindsItsStart(t *testing.T) {
	t.Parallel()
	for _, age := range []string{"1ms", "60ms"} {
		t.Run(age, func(t *testing.T) {
			t.Parallel()
			for seed := range 4 {
				rep := simulate(t, Options{MockCiphers: true}, fmt.Sprintf(`
					seed = %d
					warmup = "3s"
					duration = "12s"
					participants = 48
					network = { delay = ["60ms", "60ms"] }
					channels = [{ members = [48, 48], rate = [10.0, 10.0], from_now_share = 1.0 }]
					[[faults]]
					kind = "join"
					at = "3s"
					count = 40
					[[faults]]
					kind = "rollback"
					at = "3500ms"
					every = "150ms"
					for = ["100ms", "200ms"]
					count = 5
					age = %q
					`, seed+1, age))
				if rep.Broken() {
					t.Errorf("seed %d: %+v", seed+1, rep.Promises)
				}
			}
		})
	}
}

func TestSeedsWithARollbackAsAMemberFindsItsStart(t *testing.T) {
	t.Parallel()
	t.Run("open", func(t *testing.T) { trySeed(t, Drawing{Size: 1, MockCiphers: true}, 86000649) })
	t.Run("owned", func(t *testing.T) { trySeed(t, Drawing{Size: 1, Owned: true, MockCiphers: true}, 64975) })
}
