package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// The newcomer goes as soon as anybody has its question. A start that it chose on its return would cover the answers.
func TestMemberFromNowGetsTheAnswersToItsFirstMessage(t *testing.T) {
	t.Parallel()
	for seed := range int64(6) {
		s := newStory(t, setting{seed: seed, noLoss: seed < 2})
		alice := s.join()
		for range 5 {
			alice.say("old news")
		}
		bob := s.newcomer()
		bob.invite.FromNow = true
		if seed%2 == 1 { // it has written before its last start
			s.cut(bob)
		}
		bob.restart()
		question := bob.say("is anybody there?")
		if seed%2 == 1 {
			s.wait(time.Second)
			bob.kill()
			s.heal()
			bob.restart()
		}
		alice.hears(time.Minute, question)
		bob.kill()
		var answers []wire.ID
		for range 10 {
			answers = append(answers, alice.say("yes"))
			s.wait(time.Second)
		}
		bob.restart()
		bob.hears(time.Minute, answers...)
	}
}

// The question leaves although no start can be stored. A start that is chosen after the restart would cover the answers.
func TestMemberFromNowWithAFullDiskIsHeardAndGetsItsAnswers(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, _ := s.pair()
	alice.say("old news")
	bob := s.newcomer()
	bob.invite.FromNow = true
	s.cut(bob)
	bob.restart()
	question := bob.say("is anybody there?")
	s.wait(time.Second)
	bob.disk.SetFull(true)
	s.heal()
	s.within(time.Minute, "it is confirmed", func() bool { return bob.status().Outbox == 0 })
	alice.hears(time.Second, question)
	bob.kill()
	var answers []wire.ID
	for range 10 {
		answers = append(answers, alice.say("yes"))
		s.wait(time.Second)
	}
	bob.disk.SetFull(false)
	bob.restart()
	bob.hears(time.Minute, answers...)
}

// Bob sleeps each time between his first link and his start.
func TestMemberFromNowWithShortStaysIsHeard(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	stuck, _, _ := outlast(s)
	s.wait(5 * time.Second) // he is behind, and so leaves a newcomer six seconds at each link to find a better start
	s.invite.RetainBytes, s.invite.FromNow = 0, true
	bob := s.newcomer()
	s.reaches = func(from, to int) bool {
		other := from + to - bob.index
		return from != bob.index && to != bob.index || other == stuck.index || other == s.introducer().index
	}
	bob.restart()
	hello := bob.say("hello")
	for turn := 0; !stuck.has(hello); turn++ {
		s.expect(turn < 4, "four stays of 3 s are enough")
		s.wait(3 * time.Second)
		bob.do(func() { bob.node.Sleep(bob.clock) })
		s.wait(time.Second)
		bob.do(func() { bob.node.Wake(bob.clock) })
	}
}

// Bob's question leaves without a start, and he has trimmed it by the time that he gets one.
func TestMemberFromNowGetsTheAnswersToAQuestionThatItHasTrimmed(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, _ := s.pair()
	alice.say("old news")
	bob := s.newcomer()
	bob.invite.FromNow, bob.invite.RetainAge = true, time.Minute
	s.cut(bob)
	bob.restart()
	question := bob.say("is anybody there?")
	s.wait(time.Second)
	bob.disk.SetFull(true)
	s.heal()
	s.within(time.Minute, "it is confirmed", func() bool { return bob.status().Outbox == 0 })
	alice.hears(time.Second, question)
	s.cut(bob)
	s.wait(time.Minute)
	bob.disk.SetFull(false)
	answers := []wire.ID{alice.say("yes"), alice.say("we are"), alice.say("all of us")}
	s.wait(10 * time.Minute)
	s.expect(bob.channel.First().Index == 1 && bob.channel.Settings().Start == nil, "he has trimmed it, and has no start")
	s.heal()
	bob.hears(2*time.Minute, answers...)
}
