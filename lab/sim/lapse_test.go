package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// lostQuestion returns members of which the last has given up a question that is gone, and has written since. The others
// give up what has been missing for so long.
func lostQuestion(s *story, after time.Duration) (question, lunch wire.ID, others []*person) {
	alice, writer := s.pair()
	s.invite.GiveUpAfter = after
	others = []*person{s.join(), s.join()}
	s.wait(10 * time.Second)
	question, _, lift := strand(s, alice)
	alice.kill()
	s.wait(inFlight)
	lift()
	s.within(searchTime, "it is missing", func() bool { return every(s.people[1:], func(p *person) bool { return p.missing[question] }) })
	writer.giveUpMissing()
	s.wait(time.Second)
	return question, writer.say("lunch, anybody?"), others
}

func TestWhatFollowsAGiveUpWaitsVisiblyWhereNoTimeIsSet(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	question, lunch, others := lostQuestion(s, 0)
	s.wait(5 * time.Second)
	s.throughout(longerThanEveryTimeout, "the others report the gap and what waits for it", func() bool {
		return every(others, func(p *person) bool {
			blocked := slices.ContainsFunc(p.channel.Blocked(10), func(m *wire.Message) bool { return m.ID == lunch })
			return blocked && !p.has(lunch) && slices.Equal(p.status().Missing, []wire.ID{question}) && !p.status().Synced
		})
	})
}

func TestWhatHasBeenMissingForTheSetTimeIsGivenUp(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{30 * time.Second, time.Hour} {
		s := newStory(t, setting{})
		question, lunch, others := lostQuestion(s, after)
		s.throughout(after-20*time.Second, "nothing is given up early", func() bool { return others[0].status().Skipped+others[1].status().Skipped == 0 })
		for _, p := range others {
			p.hears(30*time.Second, lunch)
			p.kill()
			p.restart()
			s.expect(slices.Equal(p.status().Gaps, []wire.ID{question}), "the gap is reported after a restart")
			s.within(15*time.Second, "Sync ends", p.sync())
		}
		s.people[0].restart()
		others[0].hears(2*time.Minute, question) // the story checks that it is marked late
	}
}

func TestTheSetTimeRunsOnBetweenShortRuns(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		s := newStory(t, setting{})
		question, lunch, others := lostQuestion(s, 5*time.Hour)
		phone := others[0]
		others[1].kill()
		stop, start := phone.sleep, phone.wake
		if restarts {
			stop, start = phone.kill, phone.restart
		}
		for hour := 1; !phone.has(lunch); hour++ {
			s.expect(hour <= 7, "two runs after the time are enough")
			stop()
			s.wait(time.Hour)
			start()
			s.wait(10 * time.Second)
			s.expect(hour >= 5 || phone.status().Skipped == 0, "nothing is given up early")
		}
		s.expect(slices.Equal(phone.status().Gaps, []wire.ID{question}), "the gap is reported")
	}
}

func TestAnOverdueMessageIsLookedForOnceMore(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	question, lunch, others := lostQuestion(s, time.Hour)
	phone := others[0]
	phone.sleep()
	others[1].kill()
	s.wait(2 * time.Hour)
	s.cut(phone)
	phone.wake()
	s.wait(time.Minute)
	s.people[0].restart()
	s.wait(time.Minute)
	s.heal()
	phone.hears(2*time.Minute, question, lunch)
	s.expect(phone.status().Skipped == 0, "nothing was given up")
}

func TestTheTimeCanBeSetWhileAMessageIsMissing(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	_, lunch, others := lostQuestion(s, 0)
	s.wait(time.Hour)
	others[0].invite.GiveUpAfter = time.Minute
	others[0].retain(0, 0)
	s.throughout(time.Minute, "the time counts from then", func() bool { return !others[0].has(lunch) })
	others[0].hears(20*time.Second, lunch)
}
