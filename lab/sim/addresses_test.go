package sim

import (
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
	first, heir := phones[0], phones[len(phones)-1]
	heir.restart()
	id := host.say("the meeting has moved")
	heir.hears(time.Minute, id)
	host.quit()
	s.wait(time.Minute)
	first.restart()
	first.hears(10*time.Minute, id)
}

func TestMemberDialsItsRollAlthoughItHasLostItsNeighbours(t *testing.T) {
	t.Parallel()
	_, host, phones := star(t, 2)
	first, heir := phones[0], phones[1]
	heir.restart()
	id := host.say("the meeting has moved")
	heir.hears(time.Minute, id)
	host.quit()
	heir.kill()
	heir.lose(func(name string) bool { return path.Ext(name) == ".neighbours" })
	heir.restart()
	first.restart()
	first.hears(2*time.Minute, id)
}
