package sim

import (
	"testing"
	"time"
)

// In a crowd, a restored member does not wait for every known holder. So guests that have left must not make one.
func TestGuestsThatLeaveWhileAMemberSleepsMakeNoCrowd(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 75})
	ann, bob, cay := s.trio()
	for range 12 {
		var guests []*person
		for range 6 {
			guests = append(guests, s.join())
		}
		s.wait(20 * time.Second)
		bob.sleep()
		for _, guest := range guests {
			guest.depart()
			s.within(time.Minute, "the guest has left", guest.gone)
			guest.kill()
		}
		bob.wake()
		s.wait(5 * time.Second)
		s.expect(every([]*person{ann, bob, cay}, func(p *person) bool { return !p.channel.Settings().MemberList.Crowd }), "nobody counts a crowd")
	}
}
