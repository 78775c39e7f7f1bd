package sim

import (
	"testing"
	"time"
)

// Bob has said that he leaves, but his last words keep his copy. His roll tells Ann so.
func TestLastLeaverThatJoinsAgainWhileAnotherThatHasTheLogIsAway(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	first := ann.say("pay 5")
	s.allArrive(time.Minute)
	s.cut(bob)
	s.wait(inFlight)
	bob.say("bye")
	bob.depart()
	ann.depart()
	s.heal()
	s.within(2*time.Minute, "Ann's copy is deleted", ann.gone)
	s.wait(time.Second)
	s.expect(!bob.gone(), "Bob's is not")
	bob.kill()
	cat := s.join()
	ann.comeBack()
	s.throughout(3*searchTime, "she waits for the member that holds her last message", ann.isBusy)
	bob.restart()
	cat.hearsInOrder(2*time.Minute, first, ann.sayWhenFree(3*time.Minute, "cancel that"))
}
