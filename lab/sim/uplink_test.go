package sim

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/lab/impair"
)

const megabit = 1e6 // bits a second

// connect changes people's access to the network.
func connect(change func(*impair.Profile), people ...*person) {
	for _, p := range people {
		profile := p.link.Profile
		change(&profile)
		p.link = impair.NewLink(profile, uint64(p.index))
	}
}

func limitUplinks(rate float64, people ...*person) {
	connect(func(p *impair.Profile) { p.Uplink = rate }, people...)
}

// waitP99 returns the 99th percentile of the time that readers waited for the messages saved from one on.
func (s *story) waitP99(from int, readers ...*person) time.Duration {
	var waits []time.Duration
	for _, id := range s.saved[from:] {
		for _, p := range readers {
			waits = append(waits, p.readAt[id].Sub(s.said[id].sentAt))
		}
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

func TestWeakUplinksRelayLessAndDelayNobody(t *testing.T) {
	t.Parallel()
	const slow, lasts = 0.4 * megabit, 4 * time.Second
	s := newStory(t, setting{phones: 50})
	people := s.gather(50)
	weak := people[38:]
	limitUplinks(slow, weak...)
	s.chatter(250, people...)
	s.wait(5 * time.Second)

	from, before := len(s.saved), make([]int64, len(weak))
	for i, p := range weak {
		before[i] = p.uploaded
	}
	s.wait(lasts)
	for i, p := range weak {
		rate := 8 * float64(p.uploaded-before[i]) / lasts.Seconds()
		s.expect(rate < slow, "phone %d sends less than its uplink carries, at %.0f bit/s", p.index, rate)
	}
	s.hush()
	s.allArrive(5 * time.Second)
	wait := s.waitP99(from, people...)
	s.expect(wait < 600*time.Millisecond, "all wait as little as on fast uplinks: %v", wait)
}

func TestCarrierWithAWeakUplinkMakesWay(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 30})
	people := s.gather(30)
	s.chatter(250, people...)
	s.wait(3 * time.Second)
	carrier := people[slices.IndexFunc(people, func(p *person) bool { return p.status().Carrying })]
	limitUplinks(1.2*megabit, carrier)

	s.within(5*time.Second, "another carries", func() bool { return !carrier.status().Carrying })
	s.throughout(5*time.Second, "it does not carry again", func() bool { return !carrier.status().Carrying })
	s.hush()
	s.allArrive(2 * time.Second)
}
