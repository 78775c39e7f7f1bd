package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// Cay has told Dan that she lacks his gap. She then inherits the lines from members whom Dan cannot reach, and leaves
// with the last copy before he asks her again.
func TestALeaverHandsOnAGapThatItOnceLacked(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(4)
	ann, ben, cay, dan := people[0], people[1], people[2], people[3]
	dan.retain(100<<20, 0)
	s.wait(time.Minute)
	cay.kill()
	_, lines := pastAStream(s, []*person{ann, ben}, 2, time.Minute, dan)
	cay.restart()
	s.wait(time.Hour)
	s.reaches = func(from, to int) bool {
		ends := []int{from, to}
		return !slices.Contains(ends, dan.index) || !slices.Contains(ends, ann.index) && !slices.Contains(ends, ben.index)
	}
	ann.restart()
	ben.restart()
	cay.hears(15*time.Minute, lines...)
	for _, p := range []*person{ann, ben} {
		p.depart()
		s.within(time.Minute, "an author has gone", p.gone)
	}
	s.expect(!dan.has(lines[0]), "Dan has not asked again yet")
	cay.depart()
	s.within(20*time.Minute, "Cay has gone", cay.gone)
	dan.hears(time.Minute, lines...)
}

// Dan's app has given up history that the others had trimmed. The archive, which has the last copy, returns and leaves.
func TestALeaverHandsOnAGapThatTheAppGaveUp(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, cay, dan := s.trio()
	dan.hears(time.Minute, ann.say("welcome"))
	s.wait(time.Minute)
	dan.kill()
	s.stream(2, time.Minute, ann)
	s.wait(time.Minute)
	bob := s.joinFromNow()
	hello := ann.say("hello")
	bob.hears(time.Minute, hello)
	s.leaveInTurn(cay)
	ann.kill()
	dan.restart()
	s.within(3*searchTime, "Dan misses a message", func() bool { return len(dan.status().Missing) > 0 })
	missing := dan.status().Missing
	dan.giveUpMissing()
	dan.hears(time.Minute, hello)
	ann.restart()
	s.wait(time.Minute)
	s.expect(!dan.has(missing...), "Dan asks nobody for it")
	ann.depart()
	s.within(20*time.Minute, "Ann has gone", ann.gone)
	dan.hears(time.Minute, missing...)
}

// Dan has 600 gaps that nobody can fill, and a higher one that Ann can. No wake is long enough to ask for them all.
func TestShortWakesAskForEveryGap(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, cay, dan := s.trio()
	dan.retain(100<<20, 0)
	_, lines := pastAStream(s, []*person{ann, cay}, 2, 20*time.Second, dan)
	dan.kill()
	dan.giveUpUnknown(600)
	ann.restart()
	for range 100 {
		dan.restart()
		s.wait(4 * time.Second)
		dan.kill()
		s.wait(20 * time.Second)
	}
	dan.restart()
	dan.hears(time.Second, lines...)
}

// Dan's gap was refilled long before Eve joined, so it hides nothing that she is owed. He restarts before they meet.
func TestAGapThatWasRefilledBeforeAJoinFromNowCostsTheNewcomerNoHistory(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, dan := s.pair()
	dan.retain(0, 30*24*time.Hour)
	bob, lines := pastAStream(s, []*person{ann}, 2, 20*time.Second, dan)
	ann.restart()
	dan.hears(2*time.Minute, lines...)
	s.stream(2, 30*time.Second, ann)
	s.wait(time.Hour)
	ann.kill()
	bob.kill()
	dan.kill()
	eve := s.newcomer()
	eve.invite.FromNow = true
	eve.restart()
	s.wait(5 * time.Second)
	dan.restart()
	eve.hears(5*time.Minute, dan.say("hello"))
	s.wait(time.Minute)
	s.expect(len(eve.logged()) < 10, "Eve skips the history, but has %d messages", len(eve.logged()))
}

// In a crowd only a successor ends a leaver's wait. With no limits, any member that has the whole log is one.
func TestALeaverInACrowdFindsASuccessorUnderDefaultSettings(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 52})
	people := s.gather(52)
	people[7].say("goodbye")
	s.allArrive(time.Minute)
	people[7].depart()
	s.within(time.Minute, "the leaver has gone", people[7].gone)
}

// A cut names only its latest 256 bursts exactly. The cites of an earlier lone message used to be followed whatever the room.
func TestARefillOfLoneMessagesPushesNoNewerMessageOut(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, cay, dan := s.trio()
	dan.retain(1<<20, 0)
	dan.hears(time.Minute, ann.say("welcome"))
	s.wait(time.Minute)
	dan.sleep()
	var lines []wire.ID
	for _, size := range slices.Concat(slices.Repeat([]int{10_000}, 200), slices.Repeat([]int{1}, 260)) {
		lines = append(lines, ann.say(strings.Repeat("x", size)))
		s.wait(10 * time.Minute)
	}
	bob := s.joinFromNow()
	hello := ann.say("hello")
	bob.hears(time.Minute, hello)
	ann.sleep()
	cay.sleep()
	dan.wake()
	dan.hears(3*searchTime, hello)
	ann.wake()
	s.wait(3 * time.Minute)
	_, err := dan.channel.Get(hello)
	s.expect(err == nil, "Dan still has the newest line: %v", err)
	s.expect(dan.has(lines[190:]...), "he has refilled what fits")
	dan.retain(0, 0)
	dan.hears(15*time.Minute, lines...)
}
