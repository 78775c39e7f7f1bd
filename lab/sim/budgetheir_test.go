package sim

import (
	"testing"
	"time"
)

func TestHeirWithADiskBudgetReleasesNoLeaverWhileAMemberIsAway(t *testing.T) {
	t.Parallel()
	s, ann, bob, cat, id := lastWords(t)
	bob.do(func() { bob.node.SetBudget(bob.clock, 1<<30, func(error) {}) })
	s.wait(time.Second)
	s.leaveInTurn(ann)
	s.expect(!ann.gone(), "Ann waits")
	cat.restart()
	cat.hears(15*time.Minute, id)
	s.within(15*time.Minute, "Ann has gone", ann.gone)
}
