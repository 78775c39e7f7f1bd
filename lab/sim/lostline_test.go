package sim

import (
	"testing"
	"time"
)

func TestAMemberOfABusyChannelThatLosesItsLineIsSoonNotSynced(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 20})
	people := s.gather(20)
	s.chatter(40, people[:3]...)
	s.wait(10 * time.Second)
	for _, p := range people[3:6] {
		s.within(5*time.Second, "the reader is synced", func() bool { return p.status().Synced })
		s.cut(p)
		s.within(3500*time.Millisecond, "it says that it is not", func() bool { return !p.status().Synced })
		s.heal()
		s.within(5*time.Second, "it is again", func() bool { return p.status().Synced })
	}
}

func TestMembersStaySyncedWhenTheirBusyChannelFallsSilent(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 20, noLoss: true})
	people := s.gather(20)
	s.chatter(40, people[:3]...)
	s.wait(10 * time.Second)
	s.hush()
	s.throughout(10*time.Second, "all are synced", func() bool { return every(people, func(p *person) bool { return p.status().Synced }) })
}

func TestAMemberThatCannotFetchWhatANeighbourHasNamedIsNotSynced(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true})
	ann, bob, _ := s.trio()
	s.within(time.Minute, "Bob is synced", func() bool { return bob.status().Synced })
	lift := s.blackhole(bob)
	id := ann.say("hello")
	s.within(15*time.Second, "he says that he is not", func() bool { return !bob.status().Synced })
	lift()
	bob.hears(30*time.Second, id)
	s.within(time.Second, "he is again", func() bool { return bob.status().Synced })
}
