package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/unmet"
)

// The member asks for history only while the largest message would fit into half of its limit.
func TestAShortGapIsRefilledUnderATinyLimit(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, cay, dan := s.trio()
	dan.invite.GiveUpAfter = 5 * time.Second
	dan.retain(100<<10, 0)
	cay.sleep()
	lines := giveUpLines(s, ann, dan, 40, 10)
	s.wait(15 * time.Minute)
	unmet.Bound(t, dan.has(lines...), "40 short lines come back under a limit of 100 KiB: %v", dan.has(lines...))
}

// Nobody has trimmed the lines. Their author is off, and Dan's only neighbour has joined after them.
func TestAMemberWithALimitWaitsForHistoryThatItsNeighboursHaveOnlySkipped(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	_, _, dan, _, _ := pastAGap(s, 100<<20, 20, 10)
	unmet.Bound(t, dan.status().Skipped == 0, "he has given up %d IDs by himself", dan.status().Skipped)
}
