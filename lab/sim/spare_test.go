package sim

import (
	"testing"
	"time"
)

// Two of four neighbours cannot get a message, so it is confirmed without them, and would be kept for them.
func TestMessageThatIsKeptForASlowNeighbourStillExpires(t *testing.T) {
	s := newStory(t, setting{noLoss: true})
	s.invite.RetainAge = 2 * time.Second
	people := s.gather(5)
	alice := people[0]
	alice.say("hello")
	s.allArrive(10 * time.Second)
	s.blackhole(people[3:]...)
	last := alice.say("soon gone")
	s.within(15*time.Second, "it is confirmed", func() bool { return alice.status().Outbox == 0 })
	s.within(8*time.Second, "it has expired", func() bool { return !alice.channel.Holds(last) })
}
