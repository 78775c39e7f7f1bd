package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/lab/impair"
)

// bornAt gives the phone's files a time of birth, from its next start on.
func (p *person) bornAt(birth int64) { p.config.Birth = func() int64 { return birth } }

func (p *person) refusesKey(key, text string) bool {
	_, err := p.begin(key, text)
	return errors.Is(err, engine.ErrBusy)
}

// pairWithBirths returns Ann, who had joined before her files showed their birth, and Bob.
func pairWithBirths(t *testing.T) (s *story, ann, bob *person) {
	s = newStory(t, setting{})
	ann, bob = s.pair()
	s.wait(time.Minute)
	ann.kill()
	ann.bornAt(1)
	ann.restart()
	s.wait(time.Minute)
	return s, ann, bob
}

func TestPlainCopyTakesNoUnknownKeyUntilItHasCompared(t *testing.T) {
	t.Parallel()
	s, ann, bob := pairWithBirths(t)
	known := ann.sendWhenFree(0, "known", "pay 4")
	s.wait(time.Minute)
	plain := ann.backUp()
	first := ann.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	bob.kill()
	ann.bornAt(2)
	ann.restore(plain)
	s.expect(ann.sendWhenFree(0, "known", "pay 4") == known && ann.status().Recovering == "", "a known key works")
	for range 2 {
		s.throughout(5*time.Minute, "the retry is refused", func() bool { return ann.refusesKey("key", "pay 5") })
		s.expect(ann.status().Recovering != "", "the status says why")
		ann.kill()
		ann.restart()
	}
	bob.restart()
	s.expect(ann.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}

func TestMovedFolderWaitsOnlyOnceAndOnlyWithAKey(t *testing.T) {
	t.Parallel()
	for _, givesUp := range []bool{false, true} {
		s, ann, bob := pairWithBirths(t)
		bob.kill()
		ann.bornAt(2)
		ann.restore(ann.backUp())
		ann.sayWhenFree(0, "with no key")
		s.expect(ann.refusesKey("key", "pay 5"), "a key is refused")
		if givesUp {
			ann.giveUpMissing()
		} else {
			bob.restart()
			ann.sendWhenFree(time.Minute, "key", "pay 5")
			bob.kill()
		}
		s.expect(ann.status().Recovering == "", "the wait has ended")
		s.wait(time.Second)
		ann.kill()
		ann.restart()
		ann.sendWhenFree(0, "another", "pay 6")
	}
}

func TestMovedFolderThatKnowsNobodyTakesKeys(t *testing.T) {
	t.Parallel()
	ann := newStory(t, setting{}).newcomer()
	ann.bornAt(1)
	ann.restart()
	ann.story.wait(time.Minute)
	ann.bornAt(2)
	ann.restore(ann.backUp())
	ann.sendWhenFree(0, "key", "pay 5")
}

// No comparison ends while a message is missing. But the folder has all that it can get by then.
func TestMovedFolderThatMissesAMessageTakesKeys(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	late, _, _ := outlast(s)
	for birth := range int64(2) {
		late.kill()
		late.bornAt(1 + birth)
		late.restart()
		s.within(3*searchTime, "a message is missing", func() bool { return len(late.status().Missing) > 0 })
		s.wait(2 * time.Second)
		s.expect(late.channel.Settings().MadeAt == 1+birth, "the folder takes its files for its own")
	}
	late.sendWhenFree(0, "key", "pay 5")
}

// The later self of a copy and a second device both write under a mark that the copy does not know.
func TestCopyThatMissesAMessagePostsAKeyThatWaitsBehindItOnce(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann := s.newcomer()
	ann.bornAt(1)
	ann.restart()
	s.invite.RetainBytes = storageCap
	bob, _ := s.pair()
	s.wait(time.Minute)
	plain := ann.backUp()
	ann.restore(ann.archive())
	ann.sayWhenFree(surveyTime+recoveryWait, "under a new mark")
	overrun(s, bob)
	s.allArrive(time.Minute)
	first := ann.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	ann.bornAt(2)
	ann.restore(plain)
	s.expect(ann.refusesKey("new", "pay 6"), "at first any key is refused")
	s.within(3*searchTime, "a message is missing", func() bool { return len(ann.status().Missing) > 0 })
	s.wait(2 * time.Second)
	again := ann.sendWhenFree(0, "key", "pay 5")
	bob.hears(2*searchTime, again, ann.sendWhenFree(0, "new", "pay 6"))
	s.postedOnce("pay 5", first, again, bob)
	s.expect(ann.status().Recovering == "", "the status shows no wait")
}

// What the others have trimmed is reported missing long before a thin line has brought what they hold.
func TestCopyThatMissesAMessageRefusesKeysWhileItStillFetches(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann := s.newcomer()
	ann.bornAt(1)
	ann.restart()
	s.invite.RetainBytes = 3 << 20
	bob, _ := s.pair()
	s.wait(time.Minute)
	plain := ann.backUp()
	write := func(count int) {
		for range count {
			bob.post(fmt.Sprintf("%08000d", len(s.said)))
			s.wait(time.Second / 10)
		}
	}
	write(450)
	first := ann.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	ann.kill()
	write(80)
	thin := s.world.hosts[ann.index].link.Profile
	thin.Downlink = 0.2 * megabit
	s.world.hosts[ann.index].link = impair.NewLink(thin, 0)
	ann.bornAt(2)
	ann.restore(plain)
	s.throughout(5*time.Minute, "the retry is refused", func() bool { return ann.refusesKey("key", "pay 5") })
	s.expect(len(ann.status().Missing) > 0, "a message is missing")
}

func TestPlainCopyWritesAfterAMessageThatOnlyAnAbsentMemberHolds(t *testing.T) {
	t.Parallel()
	s, ann, bob := pairWithBirths(t)
	plain := ann.backUp()
	first := ann.sendWhenFree(0, "first", "pay 5")
	bob.hears(time.Minute, first)
	bob.kill()
	ann.bornAt(2)
	ann.restore(plain)
	s.throughout(time.Minute, "a new key is refused", func() bool { return ann.refusesKey("second", "cancel that") })
	bob.restart()
	s.join().hearsInOrder(2*time.Minute, first, ann.sendWhenFree(2*time.Minute, "second", "cancel that"))
}

func TestFolderWhoseBirthIsUnknownIsNoCopy(t *testing.T) {
	t.Parallel()
	s, ann, bob := pairWithBirths(t)
	bob.kill()
	for _, birth := range []int64{0, 1} {
		ann.kill()
		ann.bornAt(birth)
		ann.restart()
		ann.sendWhenFree(0, fmt.Sprint(birth), "hello")
		s.wait(time.Second)
	}
}

// What does not fit in memory is fetched again and again, so there is never nothing left to fetch.
func TestMovedFolderWithAFullBufferTakesKeysOnceAMessageIsMissing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann := s.newcomer()
	ann.bornAt(1)
	ann.restart()
	s.invite.RetainBytes = 18_000_000
	bob, _ := s.pair()
	s.wait(time.Minute)
	ann.kill()
	write := func() {
		bob.post(fmt.Sprintf("%08000d", len(s.said)))
		s.wait(time.Second / 10)
	}
	for range 2500 {
		write()
	}
	ann.bornAt(2)
	ann.restart()
	for began := s.world.now; ann.refusesKey("key", "pay 5"); write() {
		s.expect(s.world.now.Sub(began) < 3*searchTime, "the key is taken")
	}
	s.expect(len(ann.status().Missing) > 0, "a message is missing")
}
