package sim

import (
	"slices"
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

// pastAStream has the readers sleep through a stream, and give it up beside a newcomer. Its authors are then off.
func pastAStream(s *story, authors []*person, rate int, lasts time.Duration, readers ...*person) (newcomer *person, lines []wire.ID) {
	welcome := authors[0].say("welcome")
	s.wait(time.Minute)
	for _, p := range readers {
		p.hears(time.Minute, welcome)
		p.kill()
	}
	before := len(authors[0].logged())
	s.stream(rate, lasts, authors...)
	s.wait(time.Minute)
	lines, newcomer = authors[0].logged()[before:], s.joinFromNow()
	hello := authors[0].say("hello")
	newcomer.hears(time.Minute, hello)
	for _, p := range authors {
		p.kill()
	}
	for _, p := range readers {
		p.restart()
	}
	for _, p := range readers {
		p.hears(3*searchTime, hello)
	}
	s.wait(time.Hour)
	return newcomer, lines
}

func TestARefillReachesNoNeighbourThatDoesNotWantIt(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{3, 100} { // lone messages, and packed ones
		s := newStory(t, setting{})
		people := s.gather(5)
		ann, dan, small := people[0], people[3], people[4]
		dan.retain(100<<20, 0)
		small.retain(128<<10, 0)
		bob, lines := pastAStream(s, people[:3], rate, time.Duration(900/rate)*time.Second, dan, small)
		skipped := slices.DeleteFunc(slices.Clone(lines), func(id wire.ID) bool { return bob.has(id) })
		ann.restart()
		dan.hears(5*time.Minute, lines[len(lines)/2])
		dan.say("halfway")
		dan.losePower()
		dan.restart()
		dan.hears(5*time.Minute, lines...)
		dan.kill()
		dan.restart()
		last := dan.say("I have it all")
		for _, p := range []*person{bob, small} {
			p.hears(time.Minute, last)
			got := slices.DeleteFunc(slices.Clone(skipped), func(id wire.ID) bool { return !p.has(id) })
			s.expect(len(got) == 0, "at %d a second, phone %d gets none of the history, not %d lines", rate, p.index, len(got))
		}
	}
}

func TestARefillReachesANeighbourWithTheSameGap(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, dan, eve := s.trio()
	dan.retain(100<<20, 0)
	eve.retain(100<<20, 0)
	_, lines := pastAStream(s, []*person{ann}, 2, time.Minute, dan, eve)
	s.keepApart(ann.index, eve.index)
	ann.restart()
	eve.hears(5*time.Minute, lines...)
}

func TestAFullLogTrimsOlderMessagesForAGap(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, dan := s.pair()
	dan.retain(1<<20, 0)
	for range 150 {
		dan.hears(time.Minute, ann.say(strings.Repeat("x", 10_000)))
	}
	_, lines := pastAStream(s, []*person{ann}, 2, 20*time.Second, dan)
	ann.restart()
	dan.hears(2*time.Minute, lines...)
}

func TestAMemberFromNowRefillsAGapUnderItsStartAndNothingOlder(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, cay := s.pair()
	s.stream(2, 20*time.Second, ann)
	s.allArrive(time.Minute)
	s.cut(cay)
	s.stream(2, 5*time.Minute, ann)
	s.wait(time.Minute)
	older, dan := ann.logged(), s.joinFromNow()
	dan.hears(time.Minute, ann.say("welcome"))
	s.wait(time.Minute)
	dan.kill()
	older = slices.DeleteFunc(older, func(id wire.ID) bool { return dan.has(id) })
	var lines []wire.ID
	for range 20 {
		lines = append(lines, cay.say(strings.Repeat("x", 10_000)))
	}
	s.heal(cay)
	ann.hears(5*time.Minute, lines...)
	s.wait(time.Minute)
	bob := s.joinFromNow()
	hello := ann.say("hello")
	bob.hears(time.Minute, hello)
	ann.kill()
	cay.kill()
	dan.restart()
	dan.hears(3*searchTime, hello)
	s.wait(time.Hour)
	dan.kill()
	dan.restart()
	ann.restart()
	dan.hears(2*time.Minute, lines...)
	s.wait(time.Hour)
	got := slices.DeleteFunc(older, func(id wire.ID) bool { return !dan.has(id) })
	s.expect(len(got) <= 1, "Dan gets only the older line that Cay's cite, not %d", len(got))
}

func TestALeaverStaysForARefill(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, dan := s.pair()
	dan.retain(100<<20, 0)
	_, lines := pastAStream(s, []*person{ann}, 2, 5*time.Minute, dan)
	ann.restart()
	ann.depart()
	dan.hears(10*time.Minute, lines...)
	s.within(10*time.Minute, "Ann has gone", ann.gone)
}

func TestALeaverDoesNotStayForAGapThatItCannotFill(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	_, cay, dan, lines, _ := pastAGap(s, 100<<20, 600, 1000)
	cay.restart()
	cay.retain(100<<20, 0)
	cay.depart()
	dan.hears(10*time.Minute, lines[301:]...)
	s.within(10*time.Minute, "Cay has gone", cay.gone)
}
