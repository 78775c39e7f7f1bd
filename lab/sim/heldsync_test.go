package sim

import (
	"testing"
	"time"
)

func TestASyncThatWasHeldUpAfterItsRoundComparesAgain(t *testing.T) {
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	question, _, lift := strand(s, alice)
	alice.kill()
	s.wait(inFlight)
	lift()
	for range 3 {
		bob.hears(5*time.Second, carol.say("other news"))
	}
	s.within(searchTime, "the question is reported", func() bool { return bob.missing[question] })
	ended := bob.sync()
	s.throughout(time.Minute, "Sync does not succeed", func() bool { return !ended() })
	s.cut(bob)
	bob.giveUpMissing()
	s.throughout(time.Second, "the answers of a minute ago do not end it", func() bool { return !ended() })
	s.heal()
	s.within(time.Minute, "new ones do", ended)
}

func TestOverlappingSyncsEndAfterOneWasHeldUp(t *testing.T) {
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	question, _, lift := strand(s, alice)
	alice.kill()
	s.wait(inFlight)
	lift()
	for range 3 {
		bob.hears(5*time.Second, carol.say("other news"))
	}
	s.within(searchTime, "the question is reported", func() bool { return bob.missing[question] })
	ended := bob.sync()
	s.throughout(30*time.Second, "Sync does not succeed", func() bool { return !ended() })
	bob.sync()
	bob.do(func() { _ = bob.channel.GiveUp(bob.clock) })
	s.within(30*time.Second, "it ends although calls keep coming", func() bool {
		bob.sync()
		return ended()
	})
}
