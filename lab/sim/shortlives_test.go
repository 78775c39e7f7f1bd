package sim

import (
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/member/history"
)

func TestAProcessThatNeverLivesForASecondTrims(t *testing.T) {
	t.Parallel()
	const limit, life = 50_000, 450 * time.Millisecond
	for _, age := range []time.Duration{0, time.Minute} {
		s := newStory(t, setting{noLoss: true})
		ann, bob := s.pair()
		if age == 0 {
			bob.retain(limit, 0)
		} else {
			bob.retain(0, age)
		}
		s.wait(time.Second)
		bob.kill()
		var ends []uint64
		for run := range 100 {
			ann.say(strings.Repeat("x", 3000))
			s.wait(10 * time.Second)
			bob.restart()
			s.wait(life)
			first, end := bob.channel.First().Index, bob.channel.End().Index
			ends = append(ends, end)
			if first > 0 {
				s.expect(first <= ends[max(0, run-int(history.ReadingTime/life)-1)], "each entry could be read for a second in all")
			}
			if run == 99 {
				s.expect(end > 90 && end-first < 25, "the log is trimmed, and not %d to %d", first, end)
			}
			bob.kill()
		}
	}
}
