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

// Bob's farewell or goodbye takes back what his roll has said. If both are lost she cannot know, and waits until GiveUp.
func TestLastLeaverThatJoinsAgainDoesNotWaitForAnotherThatHasDiscardedTheLog(t *testing.T) {
	t.Parallel()
	for run := range int64(32) {
		s := newStory(t, setting{seed: run / 2, noLoss: run%2 == 0})
		ann, bob, cat := s.trio()
		ann.say("pay 5")
		s.allArrive(time.Minute)
		s.wait(time.Minute)
		s.cut(bob)
		s.cut(cat)
		s.wait(inFlight)
		bob.say("bye")
		bob.depart()
		ann.depart()
		cat.depart()
		s.heal(bob)
		s.wait(10 * time.Second)
		s.expect(!ann.gone() && bob.discard() == nil, "Bob discards his copy while Ann waits for Cat")
		s.heal()
		s.within(2*time.Minute, "the other copies are deleted", func() bool { return ann.gone() && cat.gone() })
		s.wait(time.Second)
		s.join()
		ann.comeBack()
		ann.sayWhenFree(3*searchTime, "back")
	}
}
