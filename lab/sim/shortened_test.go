package sim

import (
	"slices"
	"testing"
	"time"
)

// returnBeforeTheKeeper has a phone with a limit search for a message that never spread, and lies under its floor.
// An hour later it returns from an absence, 15 s before the only member that has kept what it missed.
func returnBeforeTheKeeper(t *testing.T, midSearch func(phone *person)) (phone, keeper *person) {
	s := newStory(t, setting{})
	gone, keeper := s.pair()
	s.invite.RetainBytes = storageCap
	alice, phone := s.pair()
	s.blackhole(keeper, alice, phone)
	question := gone.say("question")
	s.wait(2 * time.Second)
	s.cut(gone)
	s.forget(question, gone.say("follow-up"))
	overrun(s, alice)
	s.heal()
	s.within(2*time.Minute, "the follow-up is parked", func() bool { return phone.status().Parked > 0 })
	gone.kill()
	s.wait(20 * time.Second)
	midSearch(phone)
	s.wait(time.Hour)
	s.expect(slices.Contains(phone.status().Missing, question) && phone.status().Skipped == 0, "the question is missing, and nothing is given up")

	s.cut(phone)
	last := overrun(s, alice)
	keeper.hears(time.Minute, last)
	s.wait(time.Minute)
	keeper.kill()
	s.heal()
	s.within(time.Minute, "the phone is back", func() bool { return len(phone.status().Neighbours) > 0 })
	s.wait(15 * time.Second)
	keeper.restart()
	phone.hears(2*time.Minute, last)
	return phone, keeper
}

func TestInterruptedSearchForALostMessageShortensNoLaterOne(t *testing.T) {
	t.Parallel()
	if phone, keeper := returnBeforeTheKeeper(t, func(*person) {}); !phone.has(keeper.log...) {
		t.Errorf("a phone that stayed awake gets %d of %d messages", len(phone.log), len(keeper.log))
	}
	phone, keeper := returnBeforeTheKeeper(t, func(p *person) {
		p.do(func() { p.node.Sleep(p.clock) })
		p.story.wait(time.Minute)
		p.do(func() { p.node.Wake(p.clock) })
	})
	if !phone.has(keeper.log...) {
		t.Errorf("a phone that slept gets %d of the keeper's %d messages, want all", len(phone.log), len(keeper.log))
	}
}
