package sim

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// wakesPastPhotos has Dan, who keeps 1 MiB, sleep through 2 MB by two authors, and wake beside a newcomer who has skipped those.
func wakesPastPhotos(t *testing.T) (s *story, ann, bob, dan *person, hello wire.ID, photos []wire.ID) {
	s = newStory(t, setting{noLoss: true})
	ann, cay, dan := s.trio()
	dan.retain(1<<20, 0)
	dan.hears(time.Minute, ann.say("welcome"))
	s.wait(time.Minute)
	dan.sleep()
	for range 100 {
		photos = append(photos, ann.say(strings.Repeat("x", 10_000)), cay.say(strings.Repeat("y", 10_000)))
		s.wait(300 * time.Millisecond)
	}
	s.wait(time.Minute)
	bob = s.joinFromNow()
	hello = ann.say("hello")
	bob.hears(time.Minute, hello)
	ann.sleep()
	cay.sleep()
	dan.wake()
	return s, ann, bob, dan, hello, photos
}

// Bob stalls just as Dan gives the photos up. If the stall begins early, Dan gets no cut from him. If it begins late,
// Dan gets the cut, but has yet to compare logs again when the photos' holder returns.
func TestARefillAfterANeighboursStallPushesNoNewerMessageOut(t *testing.T) {
	t.Parallel()
	s, _, _, dan, _, _ := wakesPastPhotos(t)
	var givesUpAfter time.Duration
	for ; len(dan.status().Gaps) == 0; givesUpAfter += 20 * time.Millisecond {
		s.expect(givesUpAfter < 3*searchTime, "Dan gives the photos up")
		s.wait(20 * time.Millisecond)
	}
	for name, early := range map[string]time.Duration{"with a cut": 40 * time.Millisecond, "with no cut": 160 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			s, ann, bob, dan, hello, photos := wakesPastPhotos(t)
			s.wait(givesUpAfter - early)
			s.reaches = func(from, _ int) bool { return from != bob.index }
			s.wait(time.Second)
			s.expect(len(dan.status().Gaps) > 0 == (name == "with a cut"), "only a cut ends Dan's wait at once")
			s.wait(5 * time.Second)
			s.reaches = nil
			dan.hears(time.Second, hello)
			ann.wake()
			s.wait(3 * time.Minute)
			_, err := dan.channel.Get(hello)
			s.expect(err == nil, "Dan still has the newest line: %v", err)
			s.expect(dan.has(photos[190:]...), "he has refilled what fits")
			dan.retain(0, 0)
			dan.hears(15*time.Minute, photos...)
		})
	}
}
