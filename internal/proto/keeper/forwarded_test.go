package keeper_test

import (
	"strings"
	"testing"
	"time"
)

func TestTheSiblingsTimeALongMessageFromWhenItIsPassedOn(t *testing.T) {
	t.Parallel()
	w := newPushWorld(t)
	w.ann.phone.Sleep(w.now)
	w.run(time.Second)
	w.ann.phone.Wake(w.now)
	w.ann.keep(strings.Repeat("long", 5000))
	w.run(time.Second)
	timed := uint64(0)
	for _, k := range w.seats {
		for _, count := range k.ForwardedDeposits().Counts {
			timed += count
		}
	}
	if timed != 2 {
		t.Errorf("%d keepers have timed it, want the two that the phone did not send it to", timed)
	}
}
