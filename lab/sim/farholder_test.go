package sim

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// Members reach only the next in a line. The first keeps everything, and those in between have trimmed or skipped what the last lacks.
func TestHistoryComesFromAHolderToWhichNoLinkCanBeMade(t *testing.T) {
	t.Parallel()
	for seed, between := range []int{2, 2, 3, 4} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{seed: int64(seed), noIntroducer: true, noLoss: seed == 0})
			s.reaches = func(from, to int) bool { return from == to+1 || to == from+1 }
			holder := s.join()
			for i := range between + 1 {
				p := s.newcomer()
				if p.invite.Members = []netip.AddrPort{s.people[i].socketAddr()}; i < between {
					p.invite.RetainBytes = 20_000
				}
				p.restart()
				s.wait(5 * time.Second)
			}
			last := s.people[between+1]
			last.hears(time.Minute, holder.say("hello"))
			s.wait(time.Minute)
			last.kill()
			var missed []wire.ID
			for range 300 {
				missed = append(missed, holder.say(strings.Repeat("x", 500)))
				s.wait(200 * time.Millisecond)
			}
			s.wait(time.Minute)
			last.restart()
			took := s.within(20*time.Minute, "all has come", func() bool {
				s.expect(len(last.status().Missing) == 0, "nothing is called missing")
				return last.has(missed[len(missed)-1])
			})
			last.hears(time.Second, missed...)
			t.Log(took)
		})
	}
}
