package sim

import (
	"slices"
	"testing"
	"time"
)

// busyRate is enough messages a second for a channel to get a carrier and stripes.
const busyRate = 100

func carriers(people []*person) []*person {
	return slices.DeleteFunc(slices.Clone(people), func(p *person) bool { return p.node == nil || !p.status().Carrying })
}

// soleCarrier waits until one of the people carries for all of them.
func (s *story) soleCarrier(people []*person) *person {
	s.Helper()
	s.within(10*time.Second, "there is one carrier", func() bool {
		return len(carriers(people)) == 1 && every(people, func(p *person) bool { return p.status().Busy })
	})
	return carriers(people)[0]
}

func busyChannel(t *testing.T) (*story, []*person) {
	t.Helper()
	t.Parallel()
	s := newStory(t, setting{phones: 30})
	people := s.gather(30)
	s.chatter(busyRate, people...)
	s.wait(3 * time.Second)
	return s, people
}

func TestLosingTheCarrierHardlyShows(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ strike, end func(*person) }{
		"killed":     {(*person).kill, (*person).restart},
		"power lost": {(*person).losePower, (*person).restart},
		"paused":     {func(p *person) { p.pause(true) }, func(p *person) { p.pause(false) }},
		"cut off":    {func(p *person) { p.story.cut(p) }, func(p *person) { p.story.heal(p) }},
	} {
		t.Run(name, func(t *testing.T) {
			s, people := busyChannel(t)
			carrier := s.soleCarrier(people)
			others := except(people, carrier)
			fault.strike(carrier)
			s.wait(3 * time.Second)
			s.soleCarrier(others)
			fault.end(carrier)
			s.wait(2 * time.Second)
			s.soleCarrier(people)
			s.hush()

			s.allArrive(10 * time.Second)
			for _, p := range others {
				s.expect(p.slowestWait(carrier) < 2*time.Second, "phone %d waited %v at most", p.index, p.slowestWait(carrier))
			}
		})
	}
}

func TestCarriersKilledOneAfterAnotherLoseNothing(t *testing.T) {
	s, people := busyChannel(t)
	var dead []*person
	for range 6 {
		s.within(10*time.Second, "somebody carries", func() bool { return len(carriers(people)) > 0 })
		for _, p := range carriers(people) {
			p.losePower()
			dead = append(dead, p)
		}
	}
	s.wait(time.Second)
	s.hush()
	for _, p := range dead {
		p.restart()
	}
	s.allArrive(10 * time.Second)
}

func TestCarrierWhoseDiskIsLostTakesNoMessageWithIt(t *testing.T) {
	s, people := busyChannel(t)
	carrier := s.soleCarrier(people)
	others := except(people, carrier)
	s.chatter(busyRate, others...)
	s.wait(2 * time.Second)
	// Its last bundles reach one neighbour at best.
	s.reaches = func(from, to int) bool { return from != carrier.index || to == others[0].index }
	s.wait(100 * time.Millisecond)
	carrier.restore(emptyPhone())
	s.reaches = nil
	s.wait(2 * time.Second)
	s.hush()

	s.allArrive(10 * time.Second)
	s.throughout(searchTime, "nothing is called missing", func() bool {
		return every(people, func(p *person) bool { return p.alarms == 0 })
	})
}

func TestEachSideOfAPartitionGetsItsOwnCarrier(t *testing.T) {
	s, people := busyChannel(t)
	west, east := people[:15], people[15:]
	s.cut(west...)
	s.wait(4 * time.Second)
	s.soleCarrier(west)
	s.soleCarrier(east)
	for _, side := range [][]*person{west, east} {
		side[1].hears(2*time.Second, side[0].say("our side still talks"))
	}

	s.heal()
	s.wait(3 * time.Second)
	s.soleCarrier(people)
	s.hush()
	s.allArrive(10 * time.Second)
	s.expect(!slices.Equal(west[0].log, east[0].log), "the sides logged the same messages in different orders")
}

func TestChannelGetsACarrierWhenBusyAndLetsItGoWhenQuiet(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(12)
	for range 2 {
		s.chatter(0.2, people...)
		s.within(5*time.Minute, "nobody carries", func() bool {
			return every(people, func(p *person) bool { return !p.status().Busy && !p.status().Carrying })
		})
		s.chatter(busyRate, people...)
		s.soleCarrier(people)
		s.wait(2 * time.Second)
	}
	s.hush()
	s.allArrive(5 * time.Second)
	s.expect(people[0].slowestWait() < 2*time.Second, "the changes left no gap: %v", people[0].slowestWait())
}

func TestBusyChannelKeepsItsPromisesWithNoCarriers(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noCarriers: true})
	people := s.gather(12)
	s.chatter(peakRate, people...)
	for _, p := range people[:3] {
		p.losePower()
		s.throughout(time.Second, "nobody carries", func() bool { return len(carriers(people)) == 0 })
		p.restart()
	}
	s.hush()
	s.allArrive(10 * time.Second)
}

// Six members cannot flood 1,000 messages a second to each other. They must slow down, and not collapse.
func TestOverloadedSmallChannelRecoversAtOnce(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(6)
	s.chatter(1000, people[1:]...)
	s.wait(9 * time.Second)
	s.hush()
	s.allArrive(10 * time.Second)
}

func TestLargerSideKeepsItsCarrierWhenAPartitionHeals(t *testing.T) {
	s, people := busyChannel(t)
	s.wait(3 * time.Second)
	few := except(people, s.soleCarrier(people))[:9]
	many := except(people, few...)
	s.cut(few...)
	s.wait(5 * time.Second)
	rival := s.soleCarrier(few)
	s.soleCarrier(many)

	s.heal()
	s.within(3*time.Second, "the smaller side's carrier has stepped down", func() bool { return !rival.status().Carrying })
	s.expect(len(carriers(many)) > 0, "the larger side still has a carrier")
	s.hush()
	s.allArrive(10 * time.Second)
}

// A carrier that gives up a message goes on to cite what followed it, so nobody else can deliver its bundles.
func TestCarrierWhoseBundlesCannotBeDeliveredIsReplaced(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(9)
	alice, others := people[0], people[1:]
	lift := s.blackhole(others...)
	question, followUp := alice.say("question"), alice.say("follow-up")
	s.within(10*time.Second, "the follow-up is parked", func() bool {
		return every(others, func(p *person) bool { return p.status().Parked > 0 })
	})
	alice.kill()
	s.forget(question, followUp)
	s.wait(inFlight)
	lift()
	s.within(2*searchTime, "the question is missing", func() bool {
		return every(others, func(p *person) bool { return p.missing[question] })
	})
	s.chatter(busyRate, others...)
	s.wait(5 * time.Second)
	giver := s.soleCarrier(others)
	rest := except(others, giver)
	s.chatter(busyRate, rest...)
	s.wait(time.Second)

	giver.giveUpMissing()
	s.wait(12 * time.Second)
	from := len(s.saved)
	s.throughout(20*time.Second, "it does not carry again", func() bool { return !giver.status().Carrying })
	s.hush()
	for _, p := range rest {
		p.hears(5*time.Second, s.saved...)
	}
	wait := s.waitP99(from, rest...)
	s.expect(wait < time.Second, "the others' messages flow as before: %v", wait)
}
