package sim

import (
	"fmt"
	"net/netip"
	"path"
	"testing"
	"time"
)

// Each phone has met only the host, and is off by the time the next joins.
func star(t *testing.T, count int) (s *story, host *person, phones []*person) {
	t.Helper()
	s = newStory(t, setting{phones: count + 2, noIntroducer: true})
	host = s.join()
	for range count {
		p := s.newcomer()
		p.invite.Members = []netip.AddrPort{host.socketAddr()}
		p.restart()
		s.within(time.Minute, "it is linked", func() bool { return len(p.status().Neighbours) > 0 })
		s.wait(2 * time.Second)
		p.kill()
		phones = append(phones, p)
	}
	s.wait(time.Minute)
	return s, host, phones
}

func TestLeaverHandsOnTheAddressOfEveryMember(t *testing.T) {
	t.Parallel()
	s, host, phones := star(t, 20)
	first, successor := phones[0], phones[len(phones)-1]
	successor.restart()
	id := host.say("the meeting has moved")
	successor.hears(time.Minute, id)
	host.quit()
	s.wait(time.Minute)
	first.restart()
	first.hears(10*time.Minute, id)
}

func TestMemberDialsItsMemberListAlthoughItHasLostItsNeighbours(t *testing.T) {
	t.Parallel()
	_, host, phones := star(t, 2)
	first, successor := phones[0], phones[1]
	successor.restart()
	id := host.say("the meeting has moved")
	successor.hears(time.Minute, id)
	host.quit()
	successor.kill()
	successor.lose(func(name string) bool { return path.Ext(name) == ".neighbours" })
	successor.restart()
	first.restart()
	first.hears(2*time.Minute, id)
}

func TestTwoThatHaveBothMovedMeetAfterBothAreKilled(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noIntroducer: true, noLoss: true})
	alice, bob := s.pair()
	s.wait(time.Minute)
	for _, mover := range []*person{alice, bob} {
		mover.readdress()
		mover.say("I have moved")
		s.allArrive(30 * time.Second)
	}
	s.wait(5 * time.Second)
	alice.kill()
	bob.kill()
	alice.restart()
	bob.restart()
	bob.hears(time.Minute, alice.say("still there?"))
}

func TestHistoryOverARelayedLinkComesAtTheRelaysPace(t *testing.T) {
	t.Parallel()
	for _, noLoss := range []bool{true, false} {
		s := newStory(t, setting{noLoss: noLoss})
		s.reaches = func(from, to int) bool { return from == s.introducer().index || to == s.introducer().index }
		alice := s.join()
		for i := range 3000 {
			alice.say(fmt.Sprintf("%0500d", i))
		}
		bob := s.join()
		s.within(30*time.Second, "they are linked", func() bool { return len(bob.status().Neighbours) > 0 })
		s.expect(bob.status().Neighbours[0].Relayed, "the link is relayed")
		t.Log(bob.hears(time.Minute, s.saved...))
	}
}
