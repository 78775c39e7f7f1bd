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
