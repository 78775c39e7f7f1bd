package sim

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
)

// The copy learns what it is from Bob, who has the earlier of its two forgotten messages.
func TestPlainCopyOfAnOldMembershipWaitsForASecondDeviceThatItKnows(t *testing.T) {
	for _, old := range []bool{false, true} {
		t.Run(fmt.Sprint("old ", old), func(t *testing.T) {
			s := newStory(t, setting{})
			bob, phone, laptop := s.newcomer(), s.newcomer(), s.newcomer()
			laptop.keySeed = phone.keySeed
			for _, p := range []*person{phone, laptop} {
				s.cut(p)
				p.restart()
				p.kill()
				if settings, _ := folder.LoadSettings(p.disk, storySecret.Channel()); old {
					settings.Device, settings.Roll = 0, folder.Roll{}
					s.expect(folder.SaveSettings(p.disk, settings) == nil, "the settings can be changed")
				}
			}
			s.heal()
			bob.restart()
			phone.restart()
			laptop.restart()
			s.wait(2 * time.Minute)
			plain, hello := phone.backUp(), phone.say("hello")
			bob.hears(time.Minute, hello)
			bob.kill()
			first := phone.say("pay 5")
			laptop.hears(time.Minute, first)
			laptop.kill()
			phone.restore(plain)
			bob.restart()
			phone.hears(time.Minute, hello)
			s.throughout(3*time.Minute, "the phone waits for the laptop", phone.isBusy)
			laptop.restart()
			bob.hearsInOrder(2*time.Minute, first, phone.sayWhenFree(2*time.Minute, "cancel that"))
		})
	}
}
