package sim

import (
	"errors"
	"path"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// depart is the app's Leave.
func (p *person) depart() {
	p.story.Helper()
	p.story.wait(time.Second) // for any commit to end
	p.do(func() { p.channel.Depart(p.clock) })
}

// gone reports whether the phone has deleted its copy.
func (p *person) gone() bool { return p.node.Channel(storySecret.Channel()) == nil }

// trioLessOne returns three members, of which the last is switched off.
func trioLessOne(t *testing.T) (s *story, ann, bob, cat *person) {
	t.Helper()
	s = newStory(t, setting{})
	ann, bob, cat = s.trio()
	cat.say("back soon")
	s.allArrive(10 * time.Second)
	cat.kill()
	return s, ann, bob, cat
}

// Whenever two members write and leave, the third gets their messages, and then they go.
func TestMemberThatStaysGetsTheMessagesOfThoseThatLeft(t *testing.T) {
	t.Parallel()
	for name, plot := range map[string]func(s *story, ann, bob *person) []wire.ID{
		"both leave offline, and meet": func(s *story, ann, bob *person) []wire.ID {
			s.cut(ann)
			said := []wire.ID{ann.say("bye"), bob.say("bye")}
			ann.depart()
			bob.depart()
			s.wait(time.Second)
			bob.kill()
			bob.restart()
			s.heal()
			return said
		},
		"the author leaves at once, and later the witness": func(s *story, ann, bob *person) []wire.ID {
			id := ann.say("bye")
			ann.depart()
			s.within(time.Minute, "the author has gone", ann.gone)
			bob.kill()
			bob.restart()
			bob.depart()
			return []wire.ID{id}
		},
		"it is confirmed, and the author leaves first": func(s *story, ann, bob *person) []wire.ID {
			id := ann.say("bye")
			s.allArrive(time.Minute)
			ann.depart()
			s.within(time.Minute, "the author has gone", ann.gone)
			bob.depart()
			return []wire.ID{id}
		},
		"it is confirmed, and the witness leaves first": func(s *story, ann, bob *person) []wire.ID {
			id := ann.say("bye")
			s.allArrive(time.Minute)
			bob.depart()
			s.within(2*time.Second, "the witness goes as soon as the author has answered", bob.gone)
			ann.depart()
			s.wait(time.Second)
			ann.kill()
			ann.restart()
			return []wire.ID{id}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, ann, bob, cat := trioLessOne(t)
			said := plot(s, ann, bob)
			s.wait(5 * time.Minute)
			cat.restart()
			cat.hears(2*time.Minute, said...)
			s.within(time.Minute, "both have gone", func() bool { return ann.gone() && bob.gone() })
		})
	}
}

func TestReceiptOfAMemberThatThenLeavesUnheardConfirmsNothing(t *testing.T) {
	t.Parallel()
	s, ann, bob, cat := trioLessOne(t)
	id := ann.say("important")
	bob.hears(5*time.Second, id)
	s.wait(time.Second)
	s.cut(bob)
	bob.depart()
	s.throughout(time.Minute, "it is not confirmed", func() bool { return ann.state(id) == engine.StateSaved })
	cat.restart()
	s.within(time.Minute, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
}

func TestLastMemberLeavesAtOnce(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	ann, bob := s.pair()
	s.cut(ann)
	ann.say("bye")
	ann.depart()
	s.heal()
	s.within(time.Minute, "the first has gone", ann.gone)
	bob.depart()
	s.within(300*time.Millisecond, "the introducer has said that nobody is left to hand the log to", bob.gone)
}

// Whichever disk operation of a Leave fails, the channel is closed, and a message that is saved after
// joining again is there at the next start.
func TestLeaveThatFailsLosesNoLaterMessage(t *testing.T) {
	t.Parallel()
	for failing := 1; failing <= 6; failing++ {
		s := newStory(t, setting{})
		ann := s.join()
		s.wait(time.Second)
		ops := 0
		ann.sabotage = func(memdisk.Op, string) error {
			if ops++; ops == failing {
				return errors.New("the disk fails")
			}
			return nil
		}
		var err error
		ann.do(func() {
			ann.channel.Depart(ann.clock)
			ann.channel.AfterCommit(ann.clock, func(failure error) { err = failure })
		})
		s.wait(time.Second)
		ann.sabotage = nil
		s.expect(ann.gone() && err != nil, "the channel is closed, and the failure of operation %d is reported", failing)
		ann.do(func() { s.expect(ann.opened() == nil, "it can be joined again") })
		id := ann.say("still here")
		ann.kill()
		ann.restart()
		s.expect(ann.state(id) == engine.StateSaved, "the message is kept, after operation %d failed", failing)
	}
}

func TestLastOfManyHoldersThatLeaveWaitsForTheMemberThatIsAway(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 5 * time.Second} {
		s := newStory(t, setting{})
		people := s.gather(6)
		away, holders := people[0], people[1:]
		s.wait(time.Minute)
		away.kill()
		id := holders[0].say("last words")
		s.allArrive(time.Minute)
		for _, p := range slices.Backward(holders) {
			p.depart()
			s.wait(pause)
		}
		away.restart()
		away.hears(2*time.Minute, id)
		s.within(2*time.Minute, "then they all go", func() bool { return every(holders, (*person).gone) })
	}
}

func TestHoldersThatLeaveWithNoLinkWaitForTheMemberThatIsAway(t *testing.T) {
	t.Parallel()
	for name, unlink := range map[string]func(*story, *person){
		"paused":    func(_ *story, p *person) { p.do(func() { p.channel.SetPaused(p.clock, true) }) },
		"restarted": func(s *story, p *person) { p.kill(); s.cut(p); p.restart() },
		"with no note of its neighbours": func(s *story, p *person) {
			p.kill()
			p.lose(func(name string) bool { return path.Ext(name) == ".neighbours" })
			s.cut(p)
			p.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			people := s.gather(5)
			away, holders := people[0], people[1:]
			s.wait(time.Minute)
			away.kill()
			id := holders[0].say("last words")
			s.allArrive(time.Minute)
			for _, p := range holders {
				unlink(s, p)
				p.depart()
				s.wait(time.Second)
				s.heal()
				s.wait(5 * time.Second)
			}
			away.restart()
			away.hears(2*time.Minute, id)
			s.within(5*time.Minute, "then they all go", func() bool { return every(holders, (*person).gone) })
		})
	}
}

// The member that the leavers hand the log to has never met the one that is away. It leaves too, or lacks the history.
func TestNewcomerDoesNotEndTheWaitForTheMemberThatIsAway(t *testing.T) {
	t.Parallel()
	for _, fromNow := range []bool{false, true} {
		s, ann, bob, cat := trioLessOne(t)
		id := ann.say("last words")
		s.allArrive(time.Minute)
		s.wait(time.Hour) // the introducer forgets the third
		var newcomer *person
		if fromNow {
			newcomer = s.joinFromNow()
		} else {
			newcomer = s.join()
			newcomer.hears(time.Minute, id)
		}
		for _, p := range []*person{ann, bob} {
			p.depart()
			s.wait(time.Minute)
		}
		if !fromNow {
			s.expect(ann.gone() && bob.gone(), "the newcomer has taken the log")
			newcomer.kill()
			newcomer.restart()
			newcomer.depart()
		}
		s.wait(time.Minute)
		cat.restart()
		cat.hears(5*time.Minute, id)
	}
}

// The addresses take six frames. Only the successor needs them all, and it gets them together.
func TestDepartureFromALongMemberListTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 44})
	for range 44 {
		s.join()
		s.wait(time.Second)
	}
	s.people[0].say("hello")
	s.allArrive(time.Minute)
	var took []time.Duration
	for _, p := range s.people[:8] {
		p.depart()
		took = append(took, s.within(2*time.Minute, "the copy is deleted", p.gone))
	}
	slices.Sort(took)
	s.expect(took[len(took)/2] < 700*time.Millisecond, "the departures took %v, want most under 700 ms", took)
}

func TestLeaverWhoseHistoryHasExpiredStillHandsOnItsMemberList(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noIntroducer: true})
	s.invite.RetainAge = time.Minute
	host := s.join()
	s.invite.RetainAge = 0
	var phones []*person
	for range 2 {
		p := s.newcomer()
		p.invite.Members[0] = host.socketAddr()
		p.restart()
		p.hears(2*time.Minute, host.say("welcome"))
		s.allArrive(time.Minute)
		p.kill()
		phones = append(phones, p)
	}
	s.wait(time.Hour)
	host.depart()
	s.wait(time.Hour)
	s.expect(!host.gone(), "the host waits for a member to tell")
	phones[0].restart()
	s.within(time.Minute, "the host has gone", host.gone)
	phones[1].restart()
	phones[1].hears(5*time.Minute, phones[0].say("is anybody there?"))
}

func TestLeaverThatWaitsGoesOnceItsHistoryHasExpired(t *testing.T) {
	t.Parallel()
	s, ann, bob, _, _ := lastWords(t)
	ann.retain(0, time.Hour)
	bob.retain(0, time.Minute)
	s.leaveInTurn(ann)
	s.expect(!ann.gone(), "Ann waits for the member that is away")
	s.within(90*time.Minute, "Ann has gone", ann.gone)
}
