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
	next := p.story.newcomer()
	next.keySeed = p.keySeed
	next.restore(backup)
	return next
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

// A backup of an earlier release has no roll, nor has one from before the first link.
func TestBackupWithNoRollDoesNotWaitForItsOriginal(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.wait(time.Minute)
	backup, settings := ann.archive(), ann.channel.Settings()
	settings.Roll, settings.Restored = folder.Roll{}, true
	s.expect(folder.SaveSettings(backup.disk, settings) == nil, "the settings are written")
	bob.hears(time.Minute, ann.moveTo(backup).sayWhenFree(canvassTime+recoveryWait, "back"))
}

func TestBackupDoesNotWaitForAnOriginalThatWasDamagedSince(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann, bob := s.pair()
	bob.hears(time.Minute, ann.say("hello"))
	s.wait(time.Minute)
	backup := ann.archive()
	ann.recoverFromDamage()
	bob.hears(time.Minute, ann.moveTo(backup).sayWhenFree(canvassTime+recoveryWait, "back"))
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
	s.expect(!bob.channel.Settings().Roll.Crowd, "two members are no crowd")
	s.leaveInTurn(ann, bob)
	s.expect(bob.gone(), "the last leaver has gone")
}
