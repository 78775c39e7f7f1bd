package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

// Member 0 writes, and has fewer than three neighbours. The last member joins after the others have exchanged their member lists, and
// is out of member 0's reach. No count of members may make it take its neighbours for all there are.
func TestAuthorWaitsForAMemberThatOnlyOthersKnowInEveryShape(t *testing.T) {
	t.Parallel()
	for name, links := range map[string][][2]int{
		"middle of a row of four": {{0, 1}, {0, 2}, {2, 3}},
		"middle of a row of five": {{0, 1}, {0, 2}, {1, 3}, {2, 4}},
		"tip of a star":           {{0, 1}, {1, 2}, {1, 3}},
		"trio with a tail":        {{0, 1}, {0, 2}, {1, 2}, {2, 3}},
		"diamond":                 {{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}},
		"ring of four":            {{0, 1}, {0, 2}, {1, 3}, {2, 3}},
		"ring of five":            {{0, 1}, {0, 2}, {1, 3}, {2, 4}, {3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			formed := false
			for seed := range int64(8) {
				formed = waitsInShape(t, seed, links) || formed
			}
			if !formed {
				t.Error("relayed links spoil the shape on every seed")
			}
		})
	}
}

// waitsInShape reports whether the author kept to its two neighbours.
func waitsInShape(t *testing.T, seed int64, links [][2]int) bool {
	s, last := newStory(t, setting{noLoss: true, seed: seed}), links[len(links)-1][1]
	s.reaches = func(from, to int) bool {
		return from > last || to > last || slices.Contains(links, [2]int{min(from, to), max(from, to)})
	}
	var members []*person
	for range last {
		members = append(members, s.join())
	}
	ann := members[0]
	s.wait(time.Minute)
	first := ann.say("first")
	s.within(15*time.Second, "it is confirmed", func() bool { return ann.state(first) == engine.StateConfirmed })
	late := s.join()
	late.hears(2*time.Minute, first)
	s.wait(time.Minute)
	if len(ann.status().Neighbours) > 2 {
		return false
	}
	id := ann.say("second")
	s.throughout(5*time.Second, "its neighbours are not enough", func() bool { return ann.state(id) == engine.StateSaved })
	s.within(7*time.Second, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
	return true
}
