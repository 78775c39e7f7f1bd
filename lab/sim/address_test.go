package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestTwoThatHaveBothMovedMeetAfterBothAreKilled(t *testing.T) {
	s := newStory(t, setting{noIntroducer: true, noLoss: true})
	alice, bob := s.pair()
	s.wait(time.Minute)
	for _, mover := range []*person{alice, bob} {
		mover.readdress()
		mover.say("I have moved")
		s.allArrive(30 * time.Second)
	}
	s.wait(5 * time.Second)
	alice.kill()
	bob.kill()
	alice.restart()
	bob.restart()
	bob.hears(time.Minute, alice.say("still there?"))
}

func TestHistoryOverARelayedLinkComesAtTheRelaysPace(t *testing.T) {
	for _, noLoss := range []bool{true, false} {
		s := newStory(t, setting{noLoss: noLoss})
		s.reaches = func(from, to int) bool { return from == s.introducer().index || to == s.introducer().index }
		alice := s.join()
		for i := range 3000 {
			alice.say(fmt.Sprintf("%0500d", i))
		}
		bob := s.join()
		s.within(30*time.Second, "they are linked", func() bool { return len(bob.status().Neighbours) > 0 })
		s.expect(bob.status().Neighbours[0].Relayed, "the link is relayed")
		t.Log(bob.hears(time.Minute, s.saved...))
	}
}
