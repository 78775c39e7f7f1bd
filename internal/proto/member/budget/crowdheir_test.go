package budget_test

import (
	"testing"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/member/budget"
)

func TestASuccessorInACrowdWithTheSameBudgetAndMoreChannels(t *testing.T) {
	own, successor := frame.Limits{Bytes: 100 << 20, Ceiling: 200 << 20}, frame.Limits{Bytes: 10 << 20, Ceiling: 200 << 20}
	if !successor.Tighter(budget.Demand(own, 1<<20, true)) {
		t.Error("an heir with a tenth of the leaver's share is accepted")
	}
}

// Otherwise no departure would end among the phones of one app.
func TestASuccessorInACrowdWithTheLeaversOwnLimitsIsAccepted(t *testing.T) {
	own := frame.Limits{Bytes: 100 << 20, Ceiling: 200 << 20}
	for _, logBytes := range []int64{0, 1 << 20, 150 << 20} {
		if own.Tighter(budget.Demand(own, logBytes, true)) {
			t.Errorf("with a log of %d bytes it is refused", logBytes)
		}
	}
}
