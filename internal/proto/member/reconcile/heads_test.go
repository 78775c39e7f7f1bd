package reconcile_test

import (
	"testing"
	"time"
)

func TestOnlyTheHighestHeadIsNamedUntilTheHeadsAreStill(t *testing.T) {
	c := newCircle(2)
	c.run(time.Second)
	busy, heard := c.members[0], c.members[1].heard
	for i := range 100 {
		busy.heads = chain(seeded(uint64(i)), 0, 1, 20)
		busy.HeadsChanged(c.now)
		c.run(50 * time.Millisecond)
	}
	named := len(heard)
	if c.run(time.Second); named > 10 || len(heard) < named+19 {
		t.Errorf("it heard of %d heads while they changed, and of %d in all", named, len(heard))
	}
}
