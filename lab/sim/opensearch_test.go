package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/unmet"
)

// catchUpFromARemnant has Carol return to a history that only Alice's remnant holds. She gives up its damaged first
// message, and gets six times as long for the rest as a file may fail before it counts as damaged.
func catchUpFromARemnant(t *testing.T, then func(alice *person)) (alice, carol *person) {
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	alice.stall(true)
	carol.kill()
	for i := range 40 {
		bob.say(fmt.Sprintf("%1000d", i))
		s.wait(time.Second)
	}
	s.wait(10 * time.Second)
	first := alice.logged()[0]
	s.joinFromNow().hears(time.Minute, bob.say("the newest"))
	s.wait(10 * time.Second)
	bob.kill()
	alice.kill()
	alice.zero(0, 512)
	alice.restart()
	s.wait(10 * time.Second)
	then(alice)
	carol.restart()
	s.within(2*searchTime, "the damaged message is missing", func() bool { return carol.missing[first] })
	carol.giveUpMissing()
	s.wait(30 * time.Minute)
	return alice, carol
}

func TestRemnantThatNeverReadsIsInTheEndReported(t *testing.T) {
	t.Parallel()
	if _, carol := catchUpFromARemnant(t, func(*person) {}); len(carol.log) != 40 {
		t.Errorf("from a remnant that reads, Carol gets %d messages, want 40", len(carol.log))
	}
	alice, carol := catchUpFromARemnant(t, func(p *person) { p.failReads(memdisk.OpRead, ".remnant") })
	missing, fault := carol.status().Missing, alice.status().DiskError
	unmet.Bound(t, len(missing) > 0, "Carol has read %d of 40 messages and calls %d missing, want a report", len(carol.log), len(missing))
	unmet.Bound(t, errors.Is(fault, errReadFailed), "Alice's disk error is %v, want the failed read", fault)
}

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
	unmet.Bound(t, phone.has(keeper.log...), "a phone that slept gets %d of the keeper's %d messages, want all", len(phone.log), len(keeper.log))
}
