package sim

import (
	"slices"
	"testing"
	"time"
)

func crewOf(people []*person) []*person {
	return slices.DeleteFunc(slices.Clone(people), func(p *person) bool { return p.node == nil || !p.channel.InCrew() })
}

func TestHeavyStreamWhoseWholeCrewDiesHasANewCarrierWithinASecond(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 45})
	people := s.gather(45)
	var took []time.Duration
	for range 5 {
		s.chatter(200, people...)
		s.wait(8 * time.Second)
		crew, began := crewOf(people), s.world.now
		people = except(people, crew...)
		s.chatter(200, people...)
		for _, p := range crew {
			p.kill()
		}
		s.within(10*time.Second, "somebody carries", func() bool { return len(carriers(people)) > 0 })
		took = append(took, s.world.now.Sub(began))
		s.wait(2 * time.Second)
		s.soleCarrier(people)
		s.hush()
		s.wait(30 * time.Second)
	}
	slices.Sort(took)
	t.Log(took)
	s.expect(took[2] < time.Second, "the median election took %v", took[2])
}

func TestServersTakeTheCrewAndPhonesStandInWhileTheyAreGone(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 170})
	people := s.gather(170)
	servers := slices.Clone(except(people, crewOf(people)...)[:3])
	for _, p := range servers {
		p.kill()
		p.config.Server = true
	}
	phones := except(people, servers...)
	s.chatter(40, phones...)
	for range 2 {
		s.soleCarrier(phones)
		for _, p := range servers {
			p.restart()
		}
		s.within(20*time.Second, "the servers are the crew", func() bool { return slices.Equal(crewOf(people), servers) })
		phones[1].hears(2*time.Second, phones[0].say("through a server"))
		for _, p := range servers {
			p.kill()
		}
		phones[1].hears(10*time.Second, phones[0].say("without any"))
	}
	s.hush()
	for _, p := range servers {
		p.restart()
	}
	s.allArrive(20 * time.Second)
}
