package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/store/disk/memdisk"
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
	if len(missing) == 0 {
		t.Errorf("Carol has read %d of 40 messages and calls none missing", len(carol.log))
	}
	if !errors.Is(fault, errReadFailed) {
		t.Errorf("Alice's disk error is %v, want the failed read", fault)
	}
}

func TestRemnantThatNeverReadsDoesNotKeepItsMemberFromSending(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	alice.stall(true)
	for i := range 40 {
		bob.say(fmt.Sprintf("%1000d", i))
		s.wait(time.Second)
	}
	bob.kill()
	alice.kill()
	alice.zero(0, 512)
	alice.restart()
	s.wait(10 * time.Second)
	alice.failReads(memdisk.OpRead, ".remnant")
	bob.restart()
	s.within(time.Minute, "her status shows the failed read", func() bool { return errors.Is(alice.status().DiskError, errReadFailed) })
	answer := alice.sayWhenFree(6*time.Minute, "the answer")
	s.expect(answer.Height > 40, "%v follows all that she had read", answer)
	s.within(time.Minute, "the fault is over", func() bool { return alice.status().DiskError == nil })
}
