package sim

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/unmet"
)

// ancestorsLost has Xan return to a gap together with Hal, who is three links away. Hal alone holds the gap's ancestors, and has so much time left to keep them.
func ancestorsLost(t *testing.T, left time.Duration) (lost int) {
	const age = 4 * time.Minute
	s := newStory(t, setting{noIntroducer: true, noLoss: true})
	s.reaches = func(from, to int) bool { return from == to+1 || to == from+1 }
	for i := range 4 {
		p := s.newcomer()
		if p.invite.RetainAge = age; i > 0 {
			p.invite.Members, p.invite.RetainBytes = []netip.AddrPort{s.people[i-1].socketAddr()}, 20_000
		}
		p.restart()
		s.wait(5 * time.Second)
	}
	hal, ann, xan := s.people[0], s.people[1], s.people[3]
	xan.hears(time.Minute, ann.say("hello"))
	s.wait(time.Minute)
	xan.kill()
	var early []wire.ID
	for range 20 {
		early = append(early, ann.say("early"))
		s.wait(200 * time.Millisecond)
	}
	hal.hears(time.Minute, early...)
	due := s.world.now.Add(age)
	s.cut(hal)
	for range 100 {
		ann.say(strings.Repeat("x", 1000))
		s.wait(time.Second)
	}
	s.wait(due.Sub(s.world.now) - left)
	s.heal()
	hal.kill()
	hal.restart()
	xan.restart()
	s.within(5*time.Minute, "Xan has given the gap up", func() bool { return xan.status().Skipped > 0 })
	s.wait(5 * time.Minute)
	for _, id := range early {
		if !xan.has(id) {
			lost++
		}
	}
	return lost
}

func TestAHolderKeepsTheAncestorsThatItOffers(t *testing.T) {
	t.Parallel()
	for left := 5 * time.Second; left <= 25*time.Second; left += 5 * time.Second {
		if lost := ancestorsLost(t, left); lost > 0 {
			t.Errorf("with %v left, %d are lost", left, lost)
		}
	}
	lost := ancestorsLost(t, time.Second)
	unmet.Bound(t, lost == 0, "%d are lost that expire before the search has come", lost)
}
