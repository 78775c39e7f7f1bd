package sim

import (
	"slices"
	"testing"
	"time"
)

// gapTakesHeldAncestor has a reader and a holder return together to a gap, with no link between them. So long after that,
// the holder gets an ancestor of the gap from a member that only it can reach. The result is whether the holder had
// that when the reader gave up, and whether the reader got it.
func gapTakesHeldAncestor(t *testing.T, after time.Duration) (held, got bool) {
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainAge = 3 * time.Second
	alice, bob := s.pair()
	s.invite.RetainAge = 0
	source, holder := s.pair()
	s.invite.RetainAge = time.Hour
	reader := s.join()
	alice.say("hello")
	s.allArrive(time.Minute)
	reader.kill()
	holder.kill()
	ancestor := alice.say("the ancestor")
	s.allArrive(time.Minute)
	source.kill()
	for range 5 {
		alice.say("soon trimmed")
	}
	s.wait(time.Minute)

	apart := [][2]int{{source.index, alice.index}, {source.index, bob.index}, {source.index, reader.index}, {holder.index, reader.index}}
	s.reaches = func(from, to int) bool {
		return !slices.Contains(apart, [2]int{from, to}) && !slices.Contains(apart, [2]int{to, from})
	}
	holder.restart()
	reader.restart()
	s.wait(after)
	s.expect(reader.status().Skipped == 0, "the reader still searches")
	source.restart()
	s.within(searchTime, "the reader gives up", func() bool { return reader.status().Skipped > 0 })
	held = holder.has(ancestor)
	s.wait(searchTime)
	return held, reader.has(ancestor)
}

// A head is offered only once it has stood still, which may be after the search has ended.
func TestGapTakesNoAncestorThatAConnectedMemberHasJustFetched(t *testing.T) {
	t.Parallel()
	if held, got := gapTakesHeldAncestor(t, 10*time.Second); !held || !got {
		t.Errorf("early in the search, the holder has the ancestor: %v, and the reader gets it: %v", held, got)
	}
	for after := 27 * time.Second; after <= 33*time.Second; after += time.Second / 2 {
		if held, got := gapTakesHeldAncestor(t, after); held && !got {
			t.Errorf("after %v, a connected member holds the ancestor at the give-up, and the reader never gets it", after)
		}
	}
}
