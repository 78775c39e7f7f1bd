package sim

import (
	"testing"
	"time"
)

// meetAndCrash has a newcomer link to the only other member, which loses power as soon as met returns. The newcomer stays off
// while that member writes, and leaves together with all who have its message.
func meetAndCrash(t *testing.T, seed int64, sync time.Duration, met func(s *story, host, newcomer *person)) {
	t.Helper()
	s := newStory(t, setting{seed: seed})
	ann := s.join()
	s.wait(time.Minute)
	usual := ann.cost.Sync
	ann.cost.Sync = sync
	cat := s.join()
	met(s, ann, cat)
	ann.losePower()
	cat.kill()
	ann.cost.Sync = usual
	s.wait(longerThanEveryTimeout)
	ann.restart()
	bob := s.join()
	id := ann.say("last words")
	bob.hears(time.Minute, id)
	s.wait(time.Minute)
	s.leaveInTurn(ann, bob)
	cat.restart()
	cat.hears(2*time.Minute, id)
}

func TestAMemberWhoseSyncHasReturnedIsNotForgottenInACrash(t *testing.T) {
	t.Parallel()
	for seed := range int64(4) {
		meetAndCrash(t, seed, 900*time.Millisecond, func(s *story, _, cat *person) {
			s.within(time.Minute, "the newcomer is synced", func() bool { return cat.status().Synced })
		})
	}
}

func TestAFirstLinkIsOnDiskAfterOneCommit(t *testing.T) {
	t.Parallel()
	const sync = 200 * time.Millisecond
	for seed := range int64(4) {
		meetAndCrash(t, seed, sync, func(s *story, ann, _ *person) {
			s.within(time.Minute, "the link is up", func() bool { return len(ann.status().Neighbours) > 0 })
			s.wait(5 * sync / 2)
		})
	}
}

// A newcomer's four neighbours are killed within 1.1 s of its links, and all but the newcomer leave later.
func TestSeedInWhichAllForgetANewcomer(t *testing.T) {
	t.Parallel()
	if _, err := (Drawing{Size: 1, MockCiphers: true}).Try(t.Context(), 86001787); err != nil {
		t.Error(err)
	}
}
