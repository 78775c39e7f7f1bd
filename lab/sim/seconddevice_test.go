package sim

import (
	"testing"
	"time"
)

// retriesOnlyWithHolder has a message reach only the holder, and its author be put back to a backup while the holder is off.
// The third member is off until then.
func retriesOnlyWithHolder(author, holder, third *person, backup copyOfPhone) {
	s := author.story
	s.Helper()
	first := author.sendWhenFree(0, "key", "pay 5")
	holder.hears(time.Minute, first)
	holder.kill()
	author.kill()
	third.restart()
	author.restore(backup)
	s.throughout(5*time.Minute, "Send is refused", author.isBusy)
	holder.restart()
	s.expect(author.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}

// Bob has known the phone only as the laptop's successor, for a moment or for longer than its recovery.
func TestBackupWaitsForASecondDeviceThatNobodySawBesideIt(t *testing.T) {
	t.Parallel()
	for _, known := range []time.Duration{5 * time.Second, 2 * time.Minute} {
		s := newStory(t, setting{})
		bob, laptop := s.pair()
		s.wait(time.Minute)
		backup := laptop.archive()
		phone := laptop.moveTo(s.newDevice(backup))
		s.wait(known)
		bob.kill()
		laptop.restart()
		s.wait(2 * time.Minute)
		retriesOnlyWithHolder(laptop, phone, bob, backup)
	}
}

// Bob is off whenever the laptop is on, so only the phone can tell him that it is back.
func TestBackupHearsOfAReplacedMemberThatCameBack(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, laptop := s.pair()
	s.wait(time.Minute)
	phone := laptop.moveTo(s.newDevice(laptop.archive()))
	s.wait(2 * time.Minute)
	backup := phone.archive()
	for _, turn := range [][2]*person{{bob, laptop}, {laptop, bob}, {bob, laptop}} {
		turn[0].kill()
		turn[1].restart()
		s.within(2*time.Minute, "it meets the phone", func() bool { return len(turn[1].status().Neighbours) > 0 })
		s.wait(10 * time.Second)
	}
	retriesOnlyWithHolder(phone, laptop, bob, backup)
}

// The phone looks like the laptop's successor, and the laptop meets only Bob afterwards. So the phone must not replace it.
func TestBackupWaitsForTheOriginalOfADeviceThatJoinedByItself(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, laptop := s.join(), s.newcomer()
	early, _ := laptop.beforeJoin()
	laptop.invite.Invited = true
	laptop.restart()
	s.wait(time.Minute)
	laptop.kill()
	phone := s.newcomer()
	phone.keySeed, phone.invite.Invited = laptop.keySeed, true
	phone.restore(s.newDevice(early))
	s.wait(2 * time.Minute)
	backup := bob.archive()
	phone.kill()
	laptop.restart()
	s.wait(2 * time.Minute)
	retriesOnlyWithHolder(bob, laptop, phone, backup)
}

func TestSecondDeviceThatIsRestoredWaitsForItsOriginal(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, laptop := s.pair()
	s.wait(time.Minute)
	phone := laptop.moveTo(s.newDevice(laptop.archive()))
	s.wait(2 * time.Minute)
	backup := phone.archive()
	laptop.restart()
	s.wait(2 * time.Minute)
	bob.kill()
	retriesOnlyWithHolder(phone, laptop, bob, backup)
}

// Without NewDevice the laptop and the phone are one device, whose recovery does not wait for itself.
func TestRetryIsPostedOnceThoughOnlyAnUndeclaredCopyHoldsTheFirstTry(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, laptop := s.pair()
	s.wait(time.Minute)
	backup := laptop.archive()
	phone := laptop.moveTo(backup)
	s.wait(2 * time.Minute)
	laptop.restart()
	s.wait(2 * time.Minute)
	bob.kill()
	first := phone.sendWhenFree(0, "key", "pay 5")
	laptop.hears(time.Minute, first)
	laptop.kill()
	phone.kill()
	bob.restart()
	phone.restore(backup)
	again := phone.sendWhenFree(2*time.Minute, "key", "pay 5")
	laptop.restart()
	s.postedOnce("pay 5", first, again, bob, laptop, phone)
}
