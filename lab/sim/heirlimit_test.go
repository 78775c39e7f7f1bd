package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
)

func TestHeirThatWouldTrimSoonerReleasesNoLeaverWhileAMemberIsAway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		leaver, heir frame.Limits
		waits        bool
	}{
		"an age limit":    {heir: frame.Limits{Age: time.Hour}, waits: true},
		"a byte limit":    {heir: frame.Limits{Bytes: storageCap}, waits: true},
		"a shorter limit": {leaver: frame.Limits{Age: 24 * time.Hour}, heir: frame.Limits{Age: time.Hour}, waits: true},
		"the same limits": {leaver: frame.Limits{Bytes: storageCap, Age: time.Hour}, heir: frame.Limits{Bytes: storageCap, Age: time.Hour}},
		"no limit":        {leaver: frame.Limits{Age: time.Hour}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, ann, bob, cat, id := lastWords(t)
			ann.retain(c.leaver.Bytes, c.leaver.Age)
			bob.retain(c.heir.Bytes, c.heir.Age)
			s.leaveInTurn(ann)
			s.expect(ann.gone() != c.waits, "Ann waits: %v", c.waits)
			if c.waits {
				s.wait(2 * time.Hour)
			}
			cat.restart()
			cat.hears(15*time.Minute, id)
			s.within(15*time.Minute, "Ann has gone", ann.gone)
		})
	}
}

func TestHeirWithALimitDelaysNoLeaverIfNobodyIsAway(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann := s.join()
	s.invite.RetainAge = time.Hour
	s.pair()
	ann.say("last words")
	s.allArrive(time.Minute)
	ann.depart()
	s.within(5*time.Second, "Ann has gone", ann.gone)
}
