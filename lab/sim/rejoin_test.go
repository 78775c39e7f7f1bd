package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// quit leaves, and waits until the copy is deleted.
func (p *person) quit() {
	p.story.Helper()
	p.depart()
	p.story.within(2*time.Minute, "the copy is deleted", p.gone)
	p.story.wait(time.Second)
}

// discard is the app's Discard, and returns what that does.
func (p *person) discard() (err error) {
	p.story.wait(time.Second)
	p.do(func() { p.node.Leave(p.clock, storySecret.Channel(), func(failure error) { err = failure }) })
	p.story.wait(time.Second)
	return err
}

// comeBack joins again, with an app that starts from nothing.
func (p *person) comeBack() {
	p.story.Helper()
	p.memory, p.covered = newMemory(), coverage{}
	p.do(func() { p.story.expect(p.opened() == nil, "phone %d joins again", p.index) })
}

// hearsInOrder waits until the app has read the messages, and expects them in that order.
func (p *person) hearsInOrder(limit time.Duration, ids ...wire.ID) {
	p.story.Helper()
	p.hears(limit, ids...)
	got := slices.DeleteFunc(slices.Clone(p.log), func(id wire.ID) bool { return !slices.Contains(ids, id) })
	p.story.expect(slices.Equal(got, ids), "phone %d has %v, and not %v", p.index, ids, got)
}

func TestMemberThatJoinsAgainWritesAfterAllThatItSentOrRead(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"sent", "read", "discarded", "from now", "backed up", "left twice"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s, ann, bob, cat := trioLessOne(t)
			author := ann
			if way == "read" {
				author = bob
			}
			first := author.say("first")
			s.allArrive(time.Minute)
			s.wait(time.Minute)
			if way == "discarded" {
				s.cut(ann)
				ann.say("never sent")
				s.expect(ann.discard() == nil, "she discards the channel")
				s.heal()
			} else {
				ann.quit()
			}
			bob.kill()
			cat.restart()
			ann.invite.FromNow = way == "from now"
			if way == "backed up" {
				backup := ann.archive()
				ann.restore(copyOfPhone{backup.disk, newMemory()})
			} else {
				ann.comeBack()
			}
			if way == "left twice" {
				s.expect(ann.discard() == nil, "she discards the channel")
				ann.comeBack()
			}
			s.throughout(5*time.Minute, "Send is refused while the only holder is away", ann.isBusy)
			ann.losePower()
			ann.restart()
			s.expect(ann.isBusy(), "a restart does not end that")
			bob.restart()
			cat.hearsInOrder(time.Minute, first, ann.sayWhenFree(2*time.Minute, "second"))
		})
	}
}

func TestKeysOutlastLeaving(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	sent := map[string]wire.ID{}
	for _, key := range []string{"first", "second", "third"} {
		sent[key] = ann.sendWhenFree(recoveryWait, key, "pay 5")
		s.allArrive(time.Minute)
		ann.quit()
		s.expect(!strings.Contains(strings.Join(ann.disk.Files(), " "), storySecret.Channel().String()), "no file names the channel")
		ann.comeBack()
		for key, id := range sent {
			s.expect(ann.sendWhenFree(recoveryWait, key, "pay 5") == id, "the retry of %q gives the first message", key)
		}
		_, err := ann.send(key, "pay 6")
		s.expect(errors.Is(err, engine.ErrKeyReused), "another payload is refused: %v", err)
	}
	s.expect(len(bob.log) == 3, "Bob has %d messages", len(bob.log))
}

func TestMemberThatJoinsAgainFromNowFollowsItsOldMessageWithoutGettingIt(t *testing.T) {
	t.Parallel()
	for _, later := range []int{1, 600} { // with 600 it is not among the IDs that come with the start
		s, ann, bob, cat := trioLessOne(t)
		first := ann.say("first")
		s.allArrive(time.Minute)
		ann.quit()
		for range later {
			bob.say("news")
		}
		ann.invite.FromNow = true
		ann.comeBack()
		second := ann.sayWhenFree(recoveryWait, "second")
		ann.hears(time.Minute, second)
		bob.hears(time.Minute, second)
		s.expect(!ann.has(first) && ann.status().Skipped == 0, "the first is neither delivered nor reported")
		cat.restart()
		cat.hearsInOrder(time.Minute, first, second)
	}
}

func TestWaitOfAMemberThatJoinsAgainEndsIfNobodyKeepsItsHistory(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"expired before", "expired since", "all left"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			if way != "all left" {
				s.invite.RetainAge = 2 * time.Minute
			}
			ann, bob := s.pair()
			ann.say("first")
			ann.say("second")
			s.allArrive(time.Minute)
			limit := 3 * searchTime
			if way == "expired before" {
				limit = recoveryWait
				s.wait(10 * time.Minute)
			}
			ann.quit()
			if s.wait(10 * time.Minute); way == "all left" {
				bob.quit()
				bob.comeBack()
			}
			ann.invite.RetainAge = 0
			ann.comeBack()
			id := ann.sayWhenFree(limit, "back")
			bob.hears(time.Minute, id)
			s.within(3*searchTime, "it is confirmed", func() bool { return ann.state(id) == engine.StateConfirmed })
			ann.hears(time.Minute, bob.sayWhenFree(recoveryWait, "welcome"))
			s.expect(way != "all left" || ann.status().Skipped == 0, "she gives nothing up, so no new message is marked late")
		})
	}
}

func TestLeaveKeepsTheChannelUnlessItCanNoteWhatWasSent(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"error", "full until the deletion", "full"} {
		full := fault != "error"
		s := newStory(t, setting{})
		ann, _ := s.pair()
		first := ann.sendWhenFree(0, "key", "pay 5")
		s.allArrive(time.Minute)
		s.wait(time.Minute)
		ann.disk.SetFull(full)
		ann.sabotage = func(op memdisk.Op, name string) error {
			if fault != "full" && op == memdisk.OpRemove && logFile(name) {
				defer ann.disk.SetFull(false)
			}
			if !full && strings.Contains(name, ".former") {
				return errors.New("input/output error")
			}
			return nil
		}
		err := ann.discard()
		s.expect((err == nil) == full && full != slices.ContainsFunc(ann.disk.Files(), logFile), "only a full disk is no reason to keep it: %v", err)
		ann.sabotage = nil
		ann.disk.SetFull(false)
		ann.comeBack()
		s.expect(ann.sendWhenFree(recoveryWait, "key", "pay 5") == first, "the retry gives the first message")
	}
}

// Ann deletes her copy as the last member, since Bob has said that he leaves. But his last words keep his copy.
func TestLastLeaverThatJoinsAgainWaitsForAnotherThatStillHasTheLog(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	first := ann.sendWhenFree(0, "key", "pay 5")
	s.allArrive(time.Minute)
	s.cut(bob)
	s.wait(inFlight)
	bob.say("bye")
	bob.depart()
	ann.depart()
	s.heal()
	s.within(2*time.Minute, "Ann's copy is deleted", ann.gone)
	s.wait(time.Second)
	s.expect(!bob.gone(), "Bob's is not")
	bob.kill()
	ann.comeBack()
	s.throughout(5*time.Minute, "Send is refused", ann.isBusy)
	bob.restart()
	s.expect(ann.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}

func TestLastLeaverThatJoinsAgainWritesOnceANewcomerHasShownThatTheHistoryIsGone(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	ann.say("first")
	s.allArrive(time.Minute)
	bob.quit()
	ann.quit()
	cat, dan := s.pair()
	for range 3 {
		dan.hears(time.Minute, cat.say("a fresh start"))
	}
	s.wait(2 * time.Minute)
	ann.comeBack()
	cat.hears(time.Minute, ann.sayWhenFree(3*searchTime, "back"))
	s.within(searchTime, "nothing stays missing", func() bool { return len(ann.status().Missing) == 0 && ann.status().Synced })
}

func TestMemberThatJoinsAgainCitesNoExpiredHeadThatNobodyRecalls(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	s.invite.RetainAge = time.Minute
	ann, bob := s.pair()
	ann.say("first")
	s.allArrive(time.Minute)
	s.wait(10 * time.Minute)
	ann.quit()
	bob.quit()
	cat := s.join()
	ann.comeBack()
	id := ann.sayWhenFree(3*searchTime, "back")
	cat.hears(10*time.Second, id)
	ann.hears(10*time.Second, id)
	s.within(searchTime, "nobody reports anything", func() bool {
		return every([]*person{ann, cat}, func(p *person) bool { return len(p.status().Missing) == 0 && p.status().Skipped == 0 })
	})
}

func TestOldPhoneThatLeavesDoesNotSpeakForTheOneRestoredFromItsBackup(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob, old := s.trio()
	s.wait(time.Minute)
	backup := old.archive()
	old.kill()
	moved := s.newcomer()
	moved.keySeed = old.keySeed
	moved.restore(backup)
	ann.hears(time.Minute, moved.sayWhenFree(2*time.Minute, "hello from my new phone"))
	s.wait(time.Minute)
	moved.kill()
	old.restart()
	s.wait(time.Minute)
	old.quit()
	last := ann.say("the last word")
	s.within(time.Minute, "it is confirmed", func() bool { return ann.state(last) == engine.StateConfirmed })
	ann.depart()
	s.wait(time.Minute)
	bob.depart()
	s.wait(time.Minute)
	moved.restart()
	moved.hears(2*time.Minute, last)
}

func TestGivingUpAFormerHeadMarksNothingLateAndTroublesNobodyElse(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	for range 20 {
		ann.say("history")
	}
	s.allArrive(time.Minute)
	ann.quit()
	bob.quit()
	cat := s.join()
	ann.comeBack()
	s.within(3*searchTime, "the head is missing", func() bool { return len(ann.status().Missing) > 0 })
	s.wait(2 * searchTime)
	ann.giveUpMissing()
	cat.hears(time.Minute, ann.sayWhenFree(recoveryWait, "back"))
	ann.hears(time.Minute, cat.say("welcome"))
	s.wait(2 * searchTime)
	s.expect(ann.status().Skipped == 0 && len(ann.status().Missing) == 0, "no waiver marks the new heights late")
	s.expect(cat.alarms == 0 && cat.status().Synced, "Cat misses nothing")
}

func TestMemberThatLeftLongAgoIsNotWaitedForAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob, guest := s.trio()
	bob.say("hello")
	s.allArrive(time.Minute)
	s.wait(time.Minute)
	backup := ann.archive()
	ann.kill()
	guest.quit()
	client := s.join()
	for range 30 {
		s.within(time.Minute, "the visitor is in", func() bool { return client.status().Synced })
		client.quit()
		client.comeBack()
	}
	ann.restore(backup)
	ann.sayWhenFree(2*time.Minute, "afterwards")
}

func TestRestoredFolderTakesNoOtherDevicesMessageForItsOwn(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	phone, laptop := s.newcomer(), s.newcomer()
	laptop.keySeed, phone.invite.Secret = phone.keySeed, wire.Secret{2}
	phone.restart()
	backup := phone.archive()
	phone.invite.Secret = storySecret
	phone.restore(backup)
	laptop.restart()
	first := laptop.sendWhenFree(0, "1", "ok")
	phone.hears(time.Minute, first)
	s.expect(phone.sendWhenFree(recoveryWait, "1", "ok") != first, "the same key and text make a message of its own")
}

func TestBackupWaitsForALaterDeviceWithItsKeyThatANeighbourNames(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	phone, bob := s.pair()
	s.wait(time.Minute)
	backup, tablet := phone.archive(), s.newcomer()
	tablet.keySeed = phone.keySeed
	tablet.restart()
	s.within(time.Minute, "Bob has met the tablet", func() bool { return len(bob.status().Neighbours) == 2 })
	s.wait(time.Minute)
	bob.kill()
	first := phone.sendWhenFree(0, "key", "pay 5")
	tablet.hears(time.Minute, first)
	tablet.kill()
	phone.restore(backup)
	bob.restart()
	s.throughout(5*time.Minute, "Send is refused", phone.isBusy)
	tablet.restart()
	s.expect(phone.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}
