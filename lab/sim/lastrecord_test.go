package sim

import (
	"path"
	"slices"
	"strings"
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
	return err == nil && !slices.Contains(alice.channel.InOutbox(answer).Deps, question)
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

// Carol is in reach, and has never had the question. Bob has it, and is off.
func TestAnswerWaitsForALostQuestionWhoseHolderIsAway(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*person, int64){
		"its record is zeroed": func(p *person, record int64) { p.zero(-record, int(record)) },
		"the log is deleted":   func(p *person, _ int64) { p.lose(func(name string) bool { return path.Ext(name) == ".log" }) },
	} {
		for _, givesUp := range []bool{false, true} {
			s := newStory(t, setting{})
			alice, bob, carol := s.trio()
			bob.say("hello")
			s.allArrive(10 * time.Second)
			s.wait(2 * time.Second)
			carol.kill()
			before := alice.status().DiskBytes
			question := bob.say("the question")
			alice.hears(10*time.Second, question)
			record := alice.status().DiskBytes - before
			alice.kill()
			bob.kill()
			damage(alice, record)
			alice.stall(true)
			alice.restart()
			s.throughout(20*time.Minute, name+", and she may not answer alone", alice.isBusy)
			carol.restart()
			s.within(2*searchTime, "the question is missing", func() bool { return slices.Contains(alice.status().Missing, question) })
			s.expect(alice.isBusy(), "%s, and she may not answer beside Carol", name)
			if givesUp {
				alice.giveUpMissing()
				s.within(time.Minute, "she may write", func() bool { return alice.status().Recovering == "" })
				alice.kill()
				alice.restart()
				s.expect(alice.status().Recovering == "", "%s, and she does not wait again", name)
				continue
			}
			bob.restart()
			answer := alice.sayWhenFree(time.Minute, "the answer")
			s.expect(answer.Height > question.Height, "%s, and %v follows %v", name, answer, question)
		}
	}
}

// waitsAloneForItsQuestion has Alice stop just after she has read a question. Its record is destroyed, and Bob is off.
func waitsAloneForItsQuestion(t *testing.T, losesPower bool) bool {
	s := newStory(t, setting{})
	alice, bob := s.pair()
	alice.hears(10*time.Second, bob.say("hello"))
	s.wait(2 * time.Second)
	before := alice.status().DiskBytes
	alice.hears(10*time.Second, bob.say("the question"))
	record := alice.status().DiskBytes - before
	alice.kill()
	bob.kill()
	if losesPower {
		alice.disk.PowerLoss(nil)
	}
	alice.zero(-record, int(record))
	alice.stall(true)
	alice.restart()
	s.wait(time.Minute)
	return alice.isBusy()
}

// But for the note of the heads, the disk then looks as if the question's commit had never ended.
func TestAnswerAloneAfterAPowerLossAndDamageToItsQuestion(t *testing.T) {
	t.Parallel()
	if !waitsAloneForItsQuestion(t, false) {
		t.Error("after a kill, her answer does not wait for the question")
	}
	if !waitsAloneForItsQuestion(t, true) {
		t.Error("after a power loss, her answer does not wait for the question")
	}
}

// Sealing a segment gives even a member that has never sent an outbox.
func TestReaderWithALongLogWaitsOnlyForWhatDamageTook(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	alice, bob, carol := s.trio()
	for range 150 {
		bob.say(strings.Repeat("x", 60_000))
	}
	s.allArrive(5 * time.Minute)
	s.wait(5 * time.Second)
	carol.kill()
	before := alice.status().DiskBytes
	question := bob.say("the question")
	alice.hears(10*time.Second, question)
	record := alice.status().DiskBytes - before
	alice.kill()
	alice.emptyJournal()
	logs := logFiles(alice.disk, storySecret.Channel())
	file, err := alice.disk.Open(logs[len(logs)-1])
	s.expect(err == nil && len(logs) > 1 && file.Truncate(file.Size()-record) == nil, "the end of %v is cut off: %v", logs, err)
	alice.stall(true)
	alice.restart()
	s.expect(alice.isBusy(), "she knows of a loss")
	answer := alice.sayWhenFree(time.Minute, "the answer")
	s.expect(answer.Height > question.Height, "%v follows %v", answer, question)
}
