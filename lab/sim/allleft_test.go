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
