package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/lab/scenario"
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

func TestFaultAimedAtTheCrewHitsTheCarrierAndItsStandbys(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`warmup = "5s"
		duration = "9s"
		participants = 30
		channels = [{ members = 30, rate = 100.0 }]
		faults = [{ kind = "kill", at = "8s", who = "crew", count = 3 }]`))
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRun(s, Options{Workers: 1, MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	at, _ := r.schedule.Pending()
	advance(t, r, at)
	crew := map[int]bool{}
	for _, m := range r.members {
		crew[m.index] = m.seats[0].channel.InCrew()
	}
	advance(t, r, at+1)
	for _, hit := range r.schedule.Hits {
		if !crew[hit.Node] {
			t.Errorf("phone %d is hit, and is not in the crew", hit.Node)
		}
	}
	if len(r.schedule.Hits) != 3 {
		t.Errorf("%d phones are hit", len(r.schedule.Hits))
	}
}

// Members keep about a second of a busy channel. Its carrier is cut off once it has packed the message of an author that lags,
// and then writes. The others get the author's message through the next carrier, and forget even the IDs of that time.
func TestCarrierThatWasCutOffIsHeardAtOnceByMembersWithShortMemories(t *testing.T) {
	t.Parallel()
	for name, plot := range map[string]struct {
		lag time.Duration
		// meetsOne has it link to one member only. That one's receipt lets it trim what the others have yet to look at.
		meetsOne bool
	}{
		"it meets one member":                  {300 * time.Millisecond, true},
		"it has trimmed what the author cites": {3500 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := wired(t, 0, 200*time.Microsecond)
			s.invite.RetainBytes, s.invite.RetainAge = 100_000, 5*time.Second
			people := s.gather(5)
			s.chatter(600, people...)
			s.wait(8 * time.Second)
			carrier := s.soleCarrier(people)
			slow, readers := except(people, carrier)[0], except(people, carrier)[1:]
			s.chatter(600, readers...)
			s.wait(time.Second)

			s.reaches = func(_, to int) bool { return to != slow.index }
			s.wait(plot.lag)
			s.reaches = func(from, to int) bool { return to != slow.index && from != carrier.index }
			old := slow.say("cites an older bundle")
			carrier.hears(time.Second, old)
			s.wait(200 * time.Millisecond)
			s.cut(carrier)
			s.reaches = nil
			said := carrier.say("written alone")
			readers[0].hears(10*time.Second, old)
			slow.kill()
			s.wait(35 * time.Second)
			s.hush()
			s.wait(8 * time.Second)

			s.reaches = func(from, to int) bool {
				return !plot.meetsOne || from != carrier.index && to != carrier.index || from == readers[0].index || to == readers[0].index
			}
			s.heal()
			s.within(45*time.Second, "it has a neighbour", func() bool { return len(carrier.status().Neighbours) > 0 })
			s.within(10*time.Second, "all have its message, and no gap", func() bool {
				return every(readers, func(p *person) bool { return p.has(said) && len(p.gaps) == 0 })
			})
		})
	}
}
