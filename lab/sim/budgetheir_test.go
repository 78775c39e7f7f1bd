package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestHeirWithADiskBudgetReleasesNoLeaverWhileAMemberIsAway(t *testing.T) {
	t.Parallel()
	for budget, waits := range map[int64]bool{8 << 20: true, 1 << 30: false} {
		s, ann, bob, cat, id := lastWords(t)
		bob.do(func() { bob.node.SetBudget(bob.clock, budget, func(error) {}) })
		ann.do(func() { ann.node.SetBudget(ann.clock, budget, func(error) {}) })
		other := bob.invite
		for _, p := range []*person{ann, bob} { // hers may stay empty while his fills
			other.Secret[9]++
			p.do(func() { p.node.Join(p.clock, other, func(*engine.Channel, error) {}) })
		}
		s.wait(time.Second)
		s.leaveInTurn(ann)
		s.expect(ann.gone() != waits, "Ann waits: %v", waits)
		cat.restart()
		cat.hears(15*time.Minute, id)
		s.within(15*time.Minute, "Ann has gone", ann.gone)
	}
}
