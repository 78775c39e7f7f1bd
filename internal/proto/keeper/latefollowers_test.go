package keeper_test

import (
	"slices"
	"testing"
	"time"
)

func TestMembersStayInTheMeshWhileTheirKeepersAreShortOfCPU(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	members := []member{w.attached(1), w.invited(1), w.invited(1)}
	members[0].keep("welcome")
	w.takeAllForLarge()
	for range 15 {
		for _, k := range w.keepers {
			k.Waited(w.now, 60*time.Millisecond)
		}
		w.run(time.Second)
	}
	if slices.ContainsFunc(members, func(m member) bool { return !m.linked() }) {
		t.Error("some have given up their links")
	}
	w.within(2*time.Minute, "their return to the feed", func() bool { return !slices.ContainsFunc(members, member.linked) })
}
