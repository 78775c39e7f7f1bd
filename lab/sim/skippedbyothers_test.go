package sim

import (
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
