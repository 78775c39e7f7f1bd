package sim

import (
	"testing"
	"time"
)

func TestLeaverWhoseHistoryHasExpiredStillHandsOnItsRoll(t *testing.T) {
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
