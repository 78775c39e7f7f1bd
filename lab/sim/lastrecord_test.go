package sim

import (
	"slices"
	"testing"
	"time"
)

// answerPassesItsQuestion has Alice read a question and stop. Its record is damaged, and she answers as soon as she is back.
func answerPassesItsQuestion(t *testing.T, stop func(*person)) bool {
	s := newStory(t, setting{})
	alice, bob := s.pair()
	alice.hears(10*time.Second, bob.say("hello"))
	question := bob.say("the question")
	alice.hears(10*time.Second, question)
	s.wait(2 * time.Second)
	s.cut(alice)
	stop(alice)
	alice.rot("the question", logFile)
	alice.stall(true)
	alice.restart()
	answer, err := alice.begin("", "the answer")
	s.wait(time.Second)
	return err == nil && !slices.Contains(alice.channel.Unconfirmed(answer).Deps, question)
}

// A power loss can take the mark of the last commit. If that commit's record is then damaged, it looks like a torn
// write, although the app has read it.
func TestSendFollowsALastRecordThatWasDamaged(t *testing.T) {
	t.Parallel()
	if answerPassesItsQuestion(t, (*person).kill) {
		t.Error("after a kill, the answer does not follow its question")
	}
	if answerPassesItsQuestion(t, (*person).losePower) {
		t.Error("after a power loss, the answer does not follow its question")
	}
}

func TestAnswerFollowsAQuestionWhoseWholeRecordWasDestroyed(t *testing.T) {
	t.Parallel()
	for _, stop := range []func(*person){(*person).kill, (*person).losePower} {
		s := newStory(t, setting{})
		alice, bob := s.pair()
		alice.hears(10*time.Second, bob.say("hello"))
		s.wait(2 * time.Second)
		before := alice.status().DiskBytes
		question := bob.say("the question")
		alice.hears(10*time.Second, question)
		s.wait(2 * time.Second)
		record := alice.status().DiskBytes - before
		stop(alice)
		alice.zero(-record, int(record))
		alice.stall(true)
		alice.restart()
		answer := alice.sayWhenFree(5*time.Second, "the answer")
		s.expect(answer.Height > question.Height, "%v follows %v", answer, question)
	}
}
