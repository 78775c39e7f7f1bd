package sim

import (
	"path"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// lastWords returns a trio whose third member is off and lacks a confirmed message.
func lastWords(t *testing.T) (s *story, ann, bob, cat *person, id wire.ID) {
	t.Helper()
	s, ann, bob, cat = trioLessOne(t)
	id = ann.say("last words")
	for range 30 {
		ann.say("and a postscript")
	}
	s.allArrive(time.Minute)
	return s, ann, bob, cat, id
}

// leaveInTurn has people leave, a minute apart.
func (s *story) leaveInTurn(people ...*person) {
	for _, p := range people {
		p.depart()
		s.wait(time.Minute)
	}
}

func (p *person) rejoin() {
	p.do(func() { p.node.Join(p.clock, p.invite, func(*engine.Channel, error) {}) })
}

func TestLeaversWaitForAMemberThatWasOnlyEverRelayed(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	cat := s.newcomer()
	s.relayOnly(cat)
	cat.restart()
	cat.hears(time.Minute, ann.say("welcome"))
	cat.kill()
	id := ann.say("last words")
	s.allArrive(time.Minute)
	s.wait(time.Hour)
	for _, p := range []*person{ann, bob} {
		p.kill()
		p.lose(func(name string) bool { return path.Ext(name) == ".neighbours" })
		p.restart()
	}
	s.wait(time.Minute)
	s.leaveInTurn(ann, bob)
	cat.restart()
	cat.hears(2*time.Minute, id)
	s.within(time.Minute, "both have gone", func() bool { return ann.gone() && bob.gone() })
}

// The newcomers have the leavers' heads, and not what those follow.
func TestNoNumberOfMembersFromNowReleasesALeaver(t *testing.T) {
	t.Parallel()
	s, ann, bob, cat, id := lastWords(t)
	newcomers := []*person{s.joinFromNow(), s.joinFromNow(), s.joinFromNow(), s.joinFromNow()}
	hello := ann.say("hello")
	for _, p := range newcomers {
		p.hears(time.Minute, hello)
	}
	s.leaveInTurn(ann, bob)
	cat.restart()
	cat.hears(5*time.Minute, id)
	s.within(15*time.Minute, "both have gone", func() bool { return ann.gone() && bob.gone() })
}

func TestLeaverWhoseHeadIsItsOwnUnconfirmedMessageStillHandsOnTheRest(t *testing.T) {
	t.Parallel()
	s, ann, bob, cat, id := lastWords(t)
	s.leaveInTurn(bob)
	s.joinFromNow()
	s.joinFromNow()
	s.joinFromNow()
	s.cut(ann)
	ann.say("bye")
	ann.depart()
	s.heal()
	s.wait(5 * time.Minute)
	cat.restart()
	cat.hears(5*time.Minute, id)
}

func TestMemberThatHasTrimmedAMessageDoesNotInheritIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, cat := s.pair()
	bob := s.newcomer()
	bob.invite.RetainAge = 10 * time.Second
	bob.restart()
	s.wait(time.Minute)
	cat.kill()
	id := ann.say("last words")
	s.allArrive(time.Minute)
	s.wait(time.Minute)
	bob.hears(5*time.Second, ann.say("bye"))
	s.leaveInTurn(ann)
	cat.restart()
	cat.hears(2*time.Minute, id)
	s.within(time.Minute, "the leaver has gone", ann.gone)
}

func TestLeaverGoesOnceEveryMemberHasAllThatItWants(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	ann.say("old")
	ann.say("news")
	s.allArrive(time.Minute)
	s.joinFromNow()
	s.leaveInTurn(bob)
	ann.depart()
	s.within(10*time.Second, "both have gone", func() bool { return ann.gone() && bob.gone() })
}

func TestLeaverWhoseHistoryHasExpiredGoes(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainAge = 5 * time.Second
	ann, bob := s.pair()
	ann.say("old")
	s.allArrive(time.Minute)
	s.wait(time.Minute)
	s.leaveInTurn(bob)
	cat := s.join()
	s.within(3*time.Minute, "the newcomer has given the head up", func() bool { return cat.status().Skipped > 0 })
	ann.depart()
	s.within(5*time.Second, "the leaver has gone", ann.gone)
}

// In whatever order and however close together they leave, nobody is left waiting for one that has gone.
func TestWholeChannelLeaves(t *testing.T) {
	t.Parallel()
	for seed := range int64(12) {
		s := newStory(t, setting{seed: seed, noIntroducer: seed%4 == 3})
		people := s.gather(2 + int(seed)%6)
		people[0].say("hello")
		s.allArrive(time.Minute)
		for _, p := range people {
			p.do(func() { p.channel.Depart(p.clock) })
			s.wait(time.Duration(seed%3) * time.Duration(s.rng.Int64N(int64(300*time.Millisecond))))
		}
		s.within(2*time.Minute, "all have gone", func() bool { return every(people, (*person).gone) })
	}
}

// However the holders' departures, restarts and links fall, the member that is away gets the message.
func TestHoldersThatLeaveAtRandomKeepOneCopy(t *testing.T) {
	t.Parallel()
	for seed := range int64(24) {
		s := newStory(t, setting{seed: seed})
		first, away := s.pair()
		away.hears(time.Minute, first.say("welcome"))
		away.kill()
		s.wait(time.Hour) // the introducer forgets it
		holders := []*person{first}
		for range 1 + seed%8 {
			holders = append(holders, s.join())
		}
		id := holders[1].say("last words")
		s.allArrive(2 * time.Minute)
		s.rng.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
		for _, p := range holders {
			if s.rng.IntN(4) == 0 {
				s.cut(p)
			}
			p.do(func() { p.channel.Depart(p.clock) })
			s.wait(time.Duration(s.rng.Float64() * s.rng.Float64() * float64(time.Second)))
			if other := holders[s.rng.IntN(len(holders))]; s.rng.IntN(2) == 0 && !other.gone() && !other.channel.Settings().Departing {
				other.losePower()
				other.restart()
			}
		}
		s.heal()
		s.wait(10 * time.Minute)
		away.restart()
		away.hears(5*time.Minute, id)
	}
}

func TestMemberThatCallsItsDepartureOffIsWaitedForAgain(t *testing.T) {
	t.Parallel()
	s, ann, bob, cat, _ := lastWords(t)
	s.cut(ann)
	s.leaveInTurn(ann, bob)
	s.heal()
	s.wait(time.Minute) // each has heard that the other is leaving
	ann.rejoin()
	ann.sleep()
	s.wait(time.Minute)
	s.expect(!bob.gone(), "the other still waits")
	ann.wake()
	s.within(time.Minute, "the other has gone", bob.gone)
	cat.restart()
	s.allArrive(2 * time.Minute)
	ann.kill()
	id := cat.say("are you there")
	s.leaveInTurn(cat)
	ann.restart()
	ann.hears(2*time.Minute, id)
}

func TestMessagesAreConfirmedAfterADepartureIsCalledOff(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainAge = time.Minute
	ann, bob := s.pair()
	ann.say("old")
	s.allArrive(time.Minute)
	bob.kill()
	ann.depart()
	s.wait(time.Second)
	ann.rejoin()
	s.wait(3 * time.Minute)
	cat := s.join()
	s.within(3*time.Minute, "the newcomer has given the head up", func() bool { return cat.status().Skipped > 0 })
	id := ann.say("new")
	s.within(30*time.Second, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
}

func TestFolderWithNoMemberListStartsFromItsNeighbours(t *testing.T) {
	t.Parallel()
	s, ann, bob, cat, id := lastWords(t)
	s.wait(time.Hour)
	for _, p := range []*person{ann, bob} {
		settings := p.channel.Settings()
		p.kill()
		settings.MemberList = folder.MemberList{}
		s.expect(folder.SaveSettings(p.disk, settings) == nil, "the settings are written")
		p.restart()
	}
	s.leaveInTurn(ann, bob)
	cat.restart()
	cat.hears(2*time.Minute, id)
}

// The member that was away never has another link to the one that left.
func TestNewsOfADepartureReachesAMemberThatWasAway(t *testing.T) {
	t.Parallel()
	s, ann, bob, cat, _ := lastWords(t)
	s.leaveInTurn(ann)
	cat.restart()
	s.wait(time.Minute)
	bob.sleep()
	bob.wake()
	id := cat.say("just us")
	s.within(5*time.Second, "it is confirmed without a wait", func() bool { return cat.state(id) == engine.StateConfirmed })
	s.leaveInTurn(bob, cat)
	s.expect(every(s.people, (*person).gone), "all have gone")
}

// By its height alone, the message could be history that they have trimmed.
func TestMembersThatHaveMovedFarOnStillTakeALeaversBranch(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.invite.RetainBytes = storageCap
	cat, dan := s.pair()
	ann.say("hello")
	s.allArrive(time.Minute)
	s.cut(ann, bob)
	id := ann.say("last words")
	forgetIDs(s, cat)
	s.leaveInTurn(ann, bob)
	s.heal()
	cat.hears(2*time.Minute, id)
	dan.hears(time.Minute, id)
	s.within(15*time.Minute, "both have gone", func() bool { return ann.gone() && bob.gone() })
}

// The later messages wait in a file that was set aside, until the member that has the damaged ones is back.
func TestLeaverHandsOnWhatDamageHasSetAside(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob, cat := s.trio()
	for range 10 {
		ann.say("early")
		s.wait(time.Second)
	}
	s.allArrive(time.Minute)
	cat.kill()
	id := ann.say("last words")
	s.allArrive(time.Minute)
	ann.do(func() { ann.node.Leave(ann.clock, storySecret.Channel(), func(error) {}) })
	s.wait(time.Second)
	bob.kill()
	logs := slices.DeleteFunc(bob.disk.Files(), func(name string) bool { return !logFile(name) })
	for offset := range int64(400) {
		s.expect(bob.disk.Corrupt(logs[0], 700+offset) == nil, "the log rots")
	}
	bob.restart()
	s.join()
	s.wait(10 * time.Second)
	s.leaveInTurn(bob)
	cat.restart()
	cat.hears(2*time.Minute, id)
	s.within(time.Minute, "the leaver has gone", bob.gone)
}

func TestSuccessorThatWouldTrimSoonerReleasesNoLeaverWhileAMemberIsAway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		leaver, successor frame.Limits
		waits             bool
	}{
		"an age limit":    {successor: frame.Limits{Age: time.Hour}, waits: true},
		"a byte limit":    {successor: frame.Limits{Bytes: storageCap}, waits: true},
		"a shorter limit": {leaver: frame.Limits{Age: 24 * time.Hour}, successor: frame.Limits{Age: time.Hour}, waits: true},
		"the same limits": {leaver: frame.Limits{Bytes: storageCap, Age: time.Hour}, successor: frame.Limits{Bytes: storageCap, Age: time.Hour}},
		"no limit":        {leaver: frame.Limits{Age: time.Hour}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, ann, bob, cat, id := lastWords(t)
			ann.retain(c.leaver.Bytes, c.leaver.Age)
			bob.retain(c.successor.Bytes, c.successor.Age)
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

func TestSuccessorWithALimitDelaysNoLeaverIfNobodyIsAway(t *testing.T) {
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
