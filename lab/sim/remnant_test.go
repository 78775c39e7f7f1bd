package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// zero destroys the bytes of a stopped phone's first log from an offset on. A negative one counts from the end.
func (p *person) zero(offset int64, length int) {
	p.emptyJournal()
	file, err := p.disk.Open(logFiles(p.disk, storySecret.Channel())[0])
	p.story.expect(err == nil, "the log opens: %v", err)
	if offset < 0 {
		offset += file.Size()
	}
	_, err = file.WriteAt(make([]byte, length), offset)
	p.story.expect(err == nil && file.Sync() == nil, "the log can be damaged: %v", err)
}

func TestWhatIsWholeInARemnantIsNotCalledMissing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	alice.stall(true)
	for i := range 20 {
		[]*person{bob, alice}[i%2].say(fmt.Sprintf("%1000d", i))
		s.wait(time.Second)
	}
	s.within(time.Minute, "all is confirmed", func() bool { return alice.status().Outbox == 0 })
	ids := alice.logged()
	s.joinFromNow()
	bob.kill()
	alice.kill()
	alice.zero(0, 512)
	alice.restart()

	s.within(2*searchTime, "something is missing", func() bool { return len(alice.status().Missing) > 0 })
	s.throughout(searchTime, "only the damaged message is missing", func() bool { return slices.Equal(alice.status().Missing, ids[:1]) })
	alice.giveUpMissing()
	s.wait(2 * searchTime)
	var unmarked []wire.ID
	alice.do(func() {
		from := alice.channel.First()
		err := follow(alice.channel, &from, func(e store.Entry) {
			if !e.Late {
				unmarked = append(unmarked, e.Message.ID)
			}
		})
		s.expect(err == nil, "the log can be read: %v", err)
	})
	s.expect(slices.Equal(unmarked, ids[1:]), "the rest is back in order, and not late: %v", unmarked)
	s.expect(slices.Equal(alice.status().Gaps, ids[:1]) && len(alice.status().Missing) == 0, "the one gap is the damaged message")
}

// Only Alice has the messages that follow her damaged one, and a member from now has the newest.
func TestOtherMembersFetchWhatWaitsInARemnant(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, absent := s.trio()
	alice.stall(true)
	absent.kill()
	for i := range 40 {
		bob.say(fmt.Sprintf("%1000d", i))
		s.wait(time.Second)
	}
	s.wait(10 * time.Second)
	ids := alice.logged()
	recent := s.joinFromNow()
	recent.hears(time.Minute, bob.say("the newest"))
	s.wait(10 * time.Second)
	bob.kill()
	alice.kill()
	alice.zero(0, 512)
	alice.restart()
	absent.restart()

	s.within(2*searchTime, "something is missing", func() bool { return len(absent.status().Missing) > 0 })
	s.expect(slices.Equal(absent.status().Missing, ids[:1]), "only the damaged message is missing, and not %v", absent.status().Missing)
	absent.giveUpMissing()
	absent.hears(time.Minute, ids[1:]...)
}

// Each can fetch the end of the log from the other's remnant, and so could find the upper hole first.
func TestWhatLiesBetweenTwoHolesIsNeitherLateNorPassed(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	var ends []int64
	for i := range 30 {
		bob.hears(time.Minute, alice.say(fmt.Sprintf("%1000d", i)))
		s.wait(2 * time.Second)
		ends = append(ends, bob.status().DiskBytes)
	}
	ids := bob.logged()
	for _, p := range []*person{alice, bob} {
		p.stall(true)
		p.kill()
		for _, hole := range []int{5, 20} {
			p.zero(ends[hole-1]-ends[len(ends)-1], 512)
		}
	}
	alice.restart()
	bob.restart()
	s.within(5*searchTime, "both holes are given up", func() bool {
		if s.wait(searchTime); len(bob.status().Missing) > 0 {
			bob.giveUpMissing()
		}
		return bob.status().Skipped == 2
	})
	s.wait(time.Second)
	s.expect(slices.Equal(bob.logged(), slices.Concat(ids[:5], ids[6:20], ids[21:])) && lateCount(bob) == 0, "the rest is in order, and unmarked")
}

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
