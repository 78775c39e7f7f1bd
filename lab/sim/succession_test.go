package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
)

// moveTo kills a phone, and restores a backup on another, at another address.
func (p *person) moveTo(backup copyOfPhone) *person {
	if p.node != nil {
		p.kill()
	}
	return p.beside(backup)
}

// recoverFromDamage has a phone lose its log and fetch it again, and then restarts it.
func (p *person) recoverFromDamage() {
	p.kill()
	p.lose(logFile)
	p.restore(copyOfPhone{p.disk, newMemory()})
	p.story.expect(p.channel.Recovering() != "", "the loss is noticed")
	p.story.within(time.Minute, "the recovery ends", func() bool { return p.channel.Recovering() == "" })
	p.story.wait(time.Second)
	p.kill()
	p.restart()
	p.story.wait(5 * time.Second)
}

// A backup of an earlier release has no member list, nor has one from before the first link.
func TestBackupWithNoMemberListDoesNotWaitForItsOriginal(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.wait(time.Minute)
	backup, settings := ann.archive(), ann.channel.Settings()
	settings.MemberList, settings.Restored = folder.MemberList{}, true
	s.expect(folder.SaveSettings(backup.disk, settings) == nil, "the settings are written")
	bob.hears(time.Minute, ann.moveTo(backup).sayWhenFree(surveyTime+recoveryWait, "back"))
}

func TestBackupDoesNotWaitForAnOriginalThatWasDamagedSince(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	bob.hears(time.Minute, ann.say("hello"))
	s.wait(time.Minute)
	backup := ann.archive()
	ann.recoverFromDamage()
	bob.hears(time.Minute, ann.moveTo(backup).sayWhenFree(surveyTime+recoveryWait, "back"))
}

func TestDamageLeavesNoNameForTheLastLeaverToWaitFor(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	bob.hears(time.Minute, ann.say("hello"))
	s.wait(time.Minute)
	for range 50 {
		bob.hears(time.Minute, ann.say("again"))
		ann.recoverFromDamage()
	}
	s.expect(!bob.channel.Settings().MemberList.Crowd, "two members are no crowd")
	s.leaveInTurn(ann, bob)
	s.expect(bob.gone(), "the last leaver has gone")
}

// The copy has no sign of its earlier self. It joins while nobody is there, so any wait of its own is over before it hears of that.
func TestCopyFromBeforeAJoinReplacesItsEarlierSelf(t *testing.T) {
	t.Parallel()
	for seed := range int64(8) {
		s := newStory(t, setting{seed: seed})
		bob := s.join()
		ann := s.newcomer()
		ann.invite.Secret[0]++
		ann.restart()
		s.wait(time.Second)
		before := ann.backUp()
		if seed%2 == 0 {
			before = ann.archive()
		}
		ann.kill()
		ann.invite = bob.invite
		ann.restart()
		bob.hears(time.Minute, ann.say("hello"))
		s.wait(time.Minute)
		bob.kill()
		ann = ann.moveTo(before)
		s.wait(time.Minute)
		bob.restart()
		s.wait(2 * time.Minute)
		ann.hears(time.Minute, bob.moveTo(bob.archive()).sayWhenFree(surveyTime+2*recoveryWait, "back"))
	}
}

// Whatever IDs the original or other copies have had since the backup, nobody's recovery waits for them.
func TestRestoreReplacesEveryEarlierIDOfItsDevice(t *testing.T) {
	t.Parallel()
	for seed := range int64(16) {
		s := newStory(t, setting{seed: seed, noIntroducer: seed%2 == 1})
		bob, cat, ann := s.trio()
		bob.hears(time.Minute, ann.say("hello"))
		s.wait(time.Minute)
		backup, bobs := ann.archive(), bob.archive()
		switch seed / 2 % 4 {
		case 0: // a trial that ends within the recovery
			ann = ann.moveTo(backup)
			s.wait(10 * time.Second)
		case 1:
			ann = ann.moveTo(backup)
			bob.hears(time.Minute, ann.sayWhenFree(surveyTime+recoveryWait, "on the second phone"))
		case 2:
			ann.quit()
			ann.comeBack()
			s.wait(time.Minute)
		case 3: // the original has called a departure off, which raises its turn
			ann.do(func() { ann.channel.Depart(ann.clock)(ann.clock) })
			s.wait(time.Minute)
		}
		ann = ann.moveTo(backup)
		cat.hears(time.Minute, ann.sayWhenFree(surveyTime+2*recoveryWait, "on the last phone"))
		if seed >= 8 {
			bob = bob.moveTo(bobs)
			ann.hears(time.Minute, bob.sayWhenFree(surveyTime+2*recoveryWait, "Bob has moved too"))
		}
	}
}

// Calling a departure off raises the turn, as outliving a copy does. But no name on the member list can be a copy of Ann's backup.
func TestBackupReplacesAnOriginalThatCalledOffALeaveWhoeverWasRestoredBefore(t *testing.T) {
	t.Parallel()
	for _, earlier := range []string{"Bob", "Bob, after her backup", "Ann"} {
		t.Run(earlier, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			bob, cat, ann := s.trio()
			s.wait(time.Minute)
			backup := ann.archive()
			if earlier == "Ann" {
				ann = ann.moveTo(backup)
			} else {
				bob.restore(bob.archive())
			}
			if s.wait(2 * time.Minute); earlier != "Bob, after her backup" {
				backup = ann.archive()
			}
			ann.do(func() { ann.channel.Depart(ann.clock)(ann.clock) })
			s.wait(time.Minute)
			ann = ann.moveTo(backup)
			s.wait(time.Second)
			ann.kill()
			ann.restart()
			cat.hears(time.Minute, ann.sayWhenFree(surveyTime+2*recoveryWait, "back"))
		})
	}
}

// Cat never meets Ann under her second ID, and learns of it with the member list of Bob, who leaves.
func TestBackupReplacesAnIDThatNobodyPresentHasMet(t *testing.T) {
	t.Parallel()
	for _, restores := range []bool{false, true} {
		s := newStory(t, setting{})
		bob, cat, ann := s.trio()
		s.wait(time.Minute)
		backup := ann.archive()
		cat.kill()
		if restores {
			ann = ann.moveTo(backup)
		} else {
			ann.quit()
			ann.comeBack()
		}
		s.wait(time.Minute)
		ann.kill()
		cat.restart()
		s.wait(time.Minute)
		bob.quit()
		ann = ann.moveTo(backup)
		cat.hears(time.Minute, ann.sayWhenFree(surveyTime+2*recoveryWait, "back"))
	}
}

func TestBackupWaitsForACopyThatHasRunBesideItsOriginal(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, phone := s.pair()
	s.wait(time.Minute)
	backup := phone.archive()
	tablet := phone.secondDevice(backup)
	s.wait(2 * time.Minute)
	bob.kill()
	first := phone.sendWhenFree(0, "key", "pay 5")
	tablet.hears(time.Minute, first)
	tablet.kill()
	phone = phone.moveTo(backup)
	bob.restart()
	s.throughout(5*time.Minute, "Send is refused", phone.isBusy)
	tablet.restart()
	s.expect(phone.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}

// Two plain copies start with one ID. A recovery needs the member list of each, and neither leaves in the name of both.
func TestCopiesThatRunTogetherBecomeTwoMembers(t *testing.T) {
	t.Parallel()
	for seed := range int64(8) {
		s := newStory(t, setting{seed: seed, noIntroducer: seed%2 == 1})
		bob, ann := s.pair()
		s.wait(time.Minute)
		clone := s.newcomer()
		clone.keySeed = ann.keySeed
		clone.restore(ann.backUp())
		s.wait(time.Minute)
		bob.restore(bob.archive())
		bob.sayWhenFree(surveyTime+2*recoveryWait, "back")
		s.allArrive(time.Minute)
		stays, goes := ann, clone
		if seed >= 4 {
			stays, goes = clone, ann
		}
		stays.kill()
		goes.quit()
		s.leaveInTurn(bob)
		s.expect(!bob.gone(), "Bob keeps his copy for the one that is off")
	}
}

func TestManyRestoresMakeNoCrowd(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, ann := s.pair()
	s.wait(time.Minute)
	backup := ann.archive()
	for range 60 {
		ann.restore(backup)
		s.wait(10 * time.Second)
	}
	bob.hears(time.Minute, ann.sayWhenFree(surveyTime+recoveryWait, "back"))
	s.expect(!bob.channel.Settings().MemberList.Crowd && !ann.channel.Settings().MemberList.Crowd, "two members are no crowd")
}

// The backup knows them only from its neighbours' member lists, and they have links enough.
func TestBackupReachesTheMembersThatJoinedAfterIt(t *testing.T) {
	t.Parallel()
	for seed := range int64(9) {
		s := newStory(t, setting{seed: seed, phones: 32, noIntroducer: seed%3 == 1, nat: float64(seed%3/2) / 2})
		_, ann := s.pair()
		s.wait(time.Minute)
		backup := ann.archive()
		for range 4 + seed/3*10 {
			s.join()
			s.wait(time.Second)
		}
		s.wait(5 * time.Minute)
		ann.moveTo(backup).sayWhenFree(3*surveyTime, "back")
	}
}

func TestSecondLossOfTheSameLastMessageIsNoticed(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	bob.hears(time.Minute, ann.say("hello"))
	s.wait(time.Minute)
	ann.recoverFromDamage()
	ann.recoverFromDamage()
}

// The phones reach only the server. Bob is off when the newcomer joins, and again when the server sends.
func TestBackupHearsOfAHolderThatOnlyItsOriginalMet(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noIntroducer: true})
	server, bob := s.pair()
	s.reaches = func(from, to int) bool { return from == server.index || to == server.index }
	s.wait(time.Minute)
	backup := server.archive()
	bob.kill()
	holder := s.join()
	s.wait(time.Minute)
	server.kill()
	server.restart()
	bob.restart()
	s.wait(10 * time.Second)
	bob.kill()
	first := server.sendWhenFree(0, "key", "pay 5")
	holder.hears(time.Minute, first)
	holder.kill()
	server.restore(backup)
	bob.restart()
	s.throughout(5*time.Minute, "Send is refused", server.isBusy)
	holder.restart()
	s.expect(server.sendWhenFree(2*time.Minute, "key", "pay 5") == first, "the retry gives the first message")
}

// Bob sees the same as if Ann's first phone had died.
func TestLastLeaverKeepsItsCopyForAnOriginalThatWasOnlyOff(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	bob, ann := s.pair()
	s.wait(time.Minute)
	trial := ann.moveTo(ann.archive())
	last := bob.say("the last word")
	trial.hears(time.Minute, last)
	s.wait(2 * time.Minute)
	s.leaveInTurn(trial, bob)
	members, replaced := bob.channel.Unserved()
	s.expect(members == 1 && replaced == 1, "Bob says that he waits for %d members, %d of them replaced", members, replaced)
	ann.restart()
	ann.hears(2*time.Minute, last)
}
