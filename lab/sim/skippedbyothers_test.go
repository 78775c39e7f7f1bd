package sim

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// Nobody has trimmed the lines. Dan's only neighbour has joined after them.
func TestWhatWasGivenUpBesideANewcomerComesOnceItsHolderIsBack(t *testing.T) {
	t.Parallel()
	for _, firstCatchUp := range []bool{false, true} {
		s := newStory(t, setting{})
		ann := s.join()
		dan := s.newcomer()
		if !firstCatchUp {
			dan.invite.RetainBytes = 100 << 20
			dan.restart()
			dan.hears(time.Minute, ann.say("welcome"))
			s.wait(time.Minute)
			dan.kill()
		}
		var lines []wire.ID
		for range 20 {
			lines = append(lines, ann.say("a line"))
		}
		s.wait(time.Minute)
		bob := s.joinFromNow()
		hello := ann.say("hello")
		bob.hears(time.Minute, hello)
		ann.kill()
		dan.restart()
		s.within(3*searchTime, "Dan's search has ended", func() bool { return dan.has(hello) || len(dan.missing) > 0 })
		s.wait(time.Hour)
		ann.restart()
		dan.hears(2*time.Minute, lines...)
	}
}

// pastAGap returns Dan, who has given up so many lines beside a newcomer. Their author is off, and so is Cay, who has only the later half.
func pastAGap(s *story, limit int64, count, size int) (ann, cay, dan *person, lines []wire.ID, newest wire.ID) {
	ann, dan = s.pair()
	dan.retain(limit, 0)
	dan.hears(time.Minute, ann.say("welcome"))
	s.wait(time.Minute)
	dan.kill()
	for i := range count {
		if lines = append(lines, ann.say(strings.Repeat("x", size))); i == count/2 {
			s.wait(time.Minute)
			cay = s.joinFromNow()
		}
	}
	s.wait(time.Minute)
	bob := s.joinFromNow()
	newest = ann.say("hello")
	bob.hears(time.Minute, newest)
	cay.hears(time.Minute, newest)
	ann.kill()
	cay.kill()
	dan.restart()
	dan.hears(3*searchTime, newest)
	s.wait(time.Hour)
	return ann, cay, dan, lines, newest
}

func TestAGapThatTurnsUpPushesNoNewerMessageOut(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, _, dan, _, newest := pastAGap(s, 1<<20, 200, 30_000)
	ann.restart()
	s.throughout(5*time.Minute, "Dan has the newest line", func() bool {
		_, err := dan.channel.Get(newest)
		return err == nil
	})
}

func TestAGapThatTurnsUpInPartIsNotMissingAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, cay, dan, lines, _ := pastAGap(s, 100<<20, 200, 10_000)
	cay.restart()
	dan.hears(25*time.Second, lines[101:]...)
	s.within(5*time.Second, "Dan is synced", func() bool { return dan.status().Synced })
	s.wait(time.Hour)
	s.expect(len(dan.missing) == 0, "nothing has been reported")
	dan.kill()
	dan.restart()
	ann.restart()
	dan.hears(2*time.Minute, lines...)
}
