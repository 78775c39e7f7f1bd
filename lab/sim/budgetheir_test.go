package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestSuccessorWithADiskBudgetReleasesNoLeaverWhileAMemberIsAway(t *testing.T) {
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

func TestASuccessorHasNoSmallerBudgetOrShareThanItsLeaver(t *testing.T) {
	t.Parallel()
	type disk struct{ megabytes, channels int64 }
	for _, c := range []struct {
		leaver, successor disk
		waits             bool
	}{
		{disk{1000, 1}, disk{10, 1}, true},
		{disk{800, 8}, disk{200, 1}, true},
		{disk{800, 1}, disk{800, 8}, true},
		{disk{800, 8}, disk{800, 8}, false},
		{disk{200, 1}, disk{800, 4}, false},
		{disk{200, 1}, disk{0, 8}, false},
	} {
		s, ann, bob, cat, id := lastWords(t)
		other := bob.invite
		for i, p := range []*person{ann, bob} {
			d := []disk{c.leaver, c.successor}[i]
			p.do(func() { p.node.SetBudget(p.clock, d.megabytes<<20, func(error) {}) })
			for range d.channels - 1 {
				other.Secret[9]++
				p.do(func() { p.node.Join(p.clock, other, func(*engine.Channel, error) {}) })
			}
		}
		s.wait(time.Second)
		s.leaveInTurn(ann)
		s.expect(ann.gone() != c.waits, "it goes as in %+v", c)
		cat.restart()
		cat.hears(15*time.Minute, id)
		s.within(15*time.Minute, "Ann has gone", ann.gone)
	}
}
