package budget_test

import (
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/budget"
	"kestrel.example/skein/internal/unmet"
)

func TestAnHeirInACrowdWithTheSameBudgetAndMoreChannels(t *testing.T) {
	own, heir := frame.Limits{Bytes: 100 << 20, Ceiling: 200 << 20}, frame.Limits{Bytes: 10 << 20, Ceiling: 200 << 20}
	refused := heir.Tighter(budget.Demand(own, 1<<20, true))
	unmet.Bound(t, refused, "an heir with a tenth of the leaver's share is refused: %v", refused)
}
