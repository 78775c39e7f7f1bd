package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/cut"
)

// Bob's start covers the answer only because a copy of its author's folder has gone further. It does not cover the question.
func TestMemberFromNowGetsWhatACopiedFoldersMessageFollows(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(4)
	alice, keeper, carol, dave := people[0], people[1], people[2], people[3]
	backup := alice.backUp()
	s.cut(alice, carol, dave)
	question := carol.say("the question")
	dave.hears(time.Minute, question)
	alice.hears(time.Minute, question)
	dave.kill()
	carol.hears(time.Minute, alice.say("the answer"))
	thanks := carol.say("thanks")
	carol.kill()
	alice.restore(backup)
	s.heal()
	for range cut.MaxBursts + 10 { // so many that the first go into her chain's row
		alice.say("from the copy")
		s.wait(2 * time.Minute)
	}
	alice.kill()
	bob := s.joinFromNow()
	keeper.kill()
	carol.restart()
	bob.hears(2*time.Minute, thanks)
	s.expect(bob.has(question), "the question has come first")

	s.cut(dave)
	dave.restart()
	aside := dave.say("a good question")
	newcomer := s.newcomer()
	s.cut(newcomer)
	newcomer.restart()
	hello := newcomer.say("hello, I am new")
	s.heal()
	bob.hears(2*time.Minute, question, aside, hello)
	entry, err := bob.channel.Get(hello)
	s.expect(err == nil && !entry.Late, "a low message that was written later is unmarked: %v", err)
}
