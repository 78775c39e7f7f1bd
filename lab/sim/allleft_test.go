package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
)

func TestAllWhoLeftInTurnWriteAgainOnceAllAreBack(t *testing.T) {
	s := newStory(t, setting{})
	ann, bob, cat := s.trio()
	people := []*person{ann, bob, cat}
	for i, p := range people {
		if p != cat {
			last := p.say("my last word")
			for _, reader := range people[i:] {
				reader.hears(time.Minute, last)
			}
		}
		p.quit()
	}
	for _, p := range []*person{cat, bob, ann} {
		p.comeBack()
	}
	s.within(3*searchTime, "none is recovering", func() bool {
		return every(people, func(p *person) bool { return p.status().Recovering == "" && len(p.status().Missing) == 0 })
	})
	for _, p := range people {
		s.within(time.Minute, "it is confirmed", p.allAre(engine.StateConfirmed, p.say("hello again")))
	}
}

// Kim alone holds Ann's last message, and is off when Ann joins again. Nat knows of Kim.
func TestMemberThatJoinsAgainWaitsForAnAbsentHolderOfAHeadThatLooksGone(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"it has expired here", "the neighbour is from now", "she was once the last to leave"} {
		t.Run(way, func(t *testing.T) {
			s := newStory(t, setting{})
			kim, ann := s.join(), s.newcomer()
			if way == "it has expired here" {
				ann.invite.RetainAge = time.Minute
			}
			ann.restart()
			if way == "she was once the last to leave" {
				ann.hears(time.Minute, kim.post("history"))
				kim.quit()
				ann.quit()
				clear(s.said) // it binds nobody
				kim.comeBack()
				ann.comeBack()
				s.within(3*searchTime, "both have recovered", func() bool { return kim.status().Recovering+ann.status().Recovering == "" })
			}
			s.cut(ann)
			nat := s.newcomer()
			if nat.invite.FromNow = way == "the neighbour is from now"; nat.invite.FromNow {
				for range 5 {
					kim.say("before his start")
				}
			}
			nat.restart()
			s.wait(time.Minute)
			nat.kill()
			first := ann.say("pay 5")
			s.heal()
			s.within(2*time.Minute, "it is confirmed", ann.allAre(engine.StateConfirmed, first))
			s.wait(5 * time.Minute)
			ann.quit()
			kim.kill()
			nat.restart()
			ann.comeBack()
			s.throughout(5*time.Minute, "Send is refused", ann.isBusy)
			kim.restart()
			nat.hearsInOrder(2*time.Minute, first, ann.sayWhenFree(3*searchTime, "cancel that"))
		})
	}
}
