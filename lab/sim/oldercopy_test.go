package sim

import (
	"testing"
	"time"
)

func TestAuthorWithStrandedMessagesIsNoOlderCopy(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainBytes = storageCap
	alice := s.join()
	for range 3 {
		alice.say("welcome")
		s.wait(time.Second)
	}
	bob := s.joinFromNow()
	s.joinFromNow()
	bob.hears(time.Minute, alice.say("confirmed"), alice.say("so is this"))
	s.wait(time.Minute)
	s.expect(alice.status().Stranded > 0, "some of her messages are stranded")
	mark := alice.mark()
	alice.kill()
	for range 4 * storageCap / 1000 {
		bob.say(string(make([]byte, 1000)))
	}
	s.wait(time.Minute)
	alice.restart()
	s.within(3*searchTime, "she gives the gap up", func() bool { return alice.status().Skipped > 0 })
	s.expect(alice.mark() == mark && alice.status().Recovering == "", "she does not take herself for a copy")
}

// The copy's outbox holds a message that the folder went on to deliver.
func TestCopyDoesNotHaveADeliveredMessageReportedAsAGap(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	_, alice := s.pair()
	s.invite.RetainBytes = storageCap
	bob := s.join()
	s.wait(time.Minute)
	s.cut(alice)
	first := alice.say("in the outbox")
	copied := alice.backUp()
	s.heal()
	bob.hears(time.Minute, first)
	s.wait(2 * time.Minute)
	alice.say("later")
	forgetIDs(s, alice)
	alice.restore(copied)
	s.within(time.Minute, "she knows herself for a copy", func() bool { return alice.status().Recovering != "" })
	bob.hears(time.Minute, alice.sayWhenFree(3*time.Minute, "afterwards"))
	s.expect(bob.status().Skipped == 0, "Bob reports no gap")
}
