package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestNewcomerWaitsForTheSleepersThatItsNeighbourKnows(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true, noIntroducer: true})
	people := s.gather(4)
	s.wait(time.Minute)
	for _, p := range people[1:] {
		p.sleep()
	}
	s.wait(time.Second)
	dan := s.join()
	id := dan.say("hello")
	s.throughout(8*time.Second, "one receipt is not enough", func() bool { return dan.state(id) == engine.StateSaved })
	s.within(4*time.Second, "it is confirmed", func() bool { return dan.state(id) == engine.StateConfirmed })
}

// A quiet member is content with two links, so it has dialled nobody for as long as it has had nothing to send.
func TestQuietMemberLooksForAThirdHolder(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	people := s.gather(8)
	s.wait(5 * time.Minute)
	ann, others := people[0], people[3:]
	for _, p := range others {
		p.sleep()
	}
	s.wait(5 * time.Minute)
	s.expect(len(ann.status().Neighbours) == 2, "the author has two links")
	id := ann.say("hello")
	s.throughout(8*time.Second, "two receipts are not enough", func() bool { return ann.state(id) == engine.StateSaved })
	s.within(4*time.Second, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
	id = ann.say("again")
	s.within(2*time.Second, "the next is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
}
