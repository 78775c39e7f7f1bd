package sim

import (
	"context"
	"testing"

	"kestrel.example/skein/internal/long"
)

// shortSteps is the most that a short test's world takes, in about a fifth of a second of CPU.
const shortSteps = 25_000

// budgeted returns the context for a test's runs. The test is a long one from when a run has taken shortSteps.
func budgeted(t *testing.T) context.Context {
	t.Helper()
	return context.WithValue(t.Context(), watchKey{}, func(steps int64) {
		if steps > shortSteps {
			long.Skip(t)
		}
	})
}
