package sim

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
)

// collidingKeys returns two keys of which the first begins its tag with the four bytes that formats 2 to 4 stamped on the second.
func collidingKeys(p *person) (string, string) {
	key, err := folder.LoadKey(p.disk, nil, nil)
	p.story.expect(err == nil, "the key can be read: %v", err)
	settings, tagged := p.channel.Settings(), map[[4]byte]string{}
	for i := range 300_000 {
		tagged[wire.OldStamp(storySecret.Channel(), key, wire.FolderMark{}, fmt.Sprint("a", i))] = fmt.Sprint("a", i)
	}
	for i := 0; ; i++ {
		if first, found := tagged[wire.OldStamp(storySecret.Channel(), key, settings.StampMark(), fmt.Sprint("b", i))]; found {
			return first, fmt.Sprint("b", i)
		}
	}
}

func TestKeysWithOneOldStampAreTwoPosts(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"restore", "second device"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			ann, bob := s.pair()
			one, other := collidingKeys(ann)
			backup, writer := ann.archive(), ann
			if way == "second device" {
				writer = ann.secondDevice(backup)
			}
			first := writer.sendWhenFree(0, one, "ok")
			bob.hears(time.Minute, first)
			if way == "restore" {
				ann.restore(backup)
			}
			ann.recovers(2*time.Minute).hears(time.Minute, first)
			s.wait(time.Second)
			s.expect(ann.sendWhenFree(0, other, "ok") != first, "key %q is not taken for %q", other, one)
		})
	}
}

// Both joined by invite before format 5, so their member IDs have no device.
func TestBackupOfAnOldMembershipWaitsForASecondDeviceThatItKnows(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		t.Run(fmt.Sprint("old ", old), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			bob, phone, laptop := s.newcomer(), s.newcomer(), s.newcomer()
			laptop.keySeed = phone.keySeed
			for _, p := range []*person{phone, laptop} {
				s.cut(p)
				p.restart()
				p.kill()
				if settings, _ := folder.LoadSettings(p.disk, storySecret.Channel()); old {
					settings.Device, settings.MemberList = 0, folder.MemberList{}
					s.expect(folder.SaveSettings(p.disk, settings) == nil, "the settings can be changed")
				}
			}
			s.heal()
			bob.restart()
			phone.restart()
			laptop.restart()
			s.wait(2 * time.Minute)
			backup := phone.archive()
			bob.kill()
			first := phone.say("pay 5")
			laptop.hears(time.Minute, first)
			laptop.kill()
			phone.restore(backup)
			bob.restart()
			s.throughout(3*time.Minute, "the phone waits for the laptop", phone.isBusy)
			laptop.restart()
			bob.hearsInOrder(2*time.Minute, first, phone.sayWhenFree(2*time.Minute, "cancel that"))
		})
	}
}
