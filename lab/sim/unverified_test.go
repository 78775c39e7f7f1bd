package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/cut"
)

// Alice's folder is copied back, and forgets a message that only one member has. When that member returns, Bob has
// forgotten all that could tell the message from those that he has had, and Alice is gone.
func TestMessageThatCannotBeToldFromTrimmedHistoryIsListed(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	archive, away := s.pair()
	s.invite.RetainBytes = storageCap
	alice, bob := s.pair()
	backup := alice.backUp()
	s.cut(alice, away)
	forgotten := alice.say("only one other member has this")
	away.hears(time.Minute, forgotten)
	away.kill()
	alice.restore(backup)
	s.heal()
	for range cut.MaxBursts + 2 {
		s.wait(2 * time.Minute)
		alice.say("now and then")
	}
	forgetIDs(s, archive)
	alice.kill()

	away.restart()
	archive.hears(time.Minute, forgotten)
	listed := func() bool { return slices.Contains(bob.status().Unverified, forgotten) }
	s.within(time.Minute, "Bob names it", listed)
	s.wait(time.Second)
	bob.losePower()
	bob.restart()
	s.expect(listed() && !bob.has(forgotten) && bob.status().Skipped == 0, "he does so for good, and claims no loss")
}
