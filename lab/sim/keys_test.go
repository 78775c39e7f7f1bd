package sim

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// doubts expects a send to be refused, with the ID of the message that it may be a retry of.
func (p *person) doubts(key, text string, id wire.ID) {
	p.story.Helper()
	var again wire.ID
	var err error
	p.story.within(time.Second, "that message is no longer on its way to the disk", func() bool {
		again, err = p.send(key, text)
		return !errors.Is(err, engine.ErrBusy) || !strings.Contains(err.Error(), id.String())
	})
	p.story.expect(errors.Is(err, engine.ErrKeyReused) && strings.Contains(err.Error(), id.String()), "the key of %v gives %v, %v", id, again, err)
}

// upgradeFromFormat1 starts a folder that joined in that format, with a limit on history.
func (p *person) upgradeFromFormat1() {
	p.story.Helper()
	p.invite.RetainBytes = 64 << 20
	p.restart()
	p.kill()
	p.story.expect(folder.SaveSettings(p.disk, p.invite) == nil, "its settings have no mark and no salt")
	p.restart()
}

func TestDevicesOfFormat1WithALimitLoseNoSendThatIsAlike(t *testing.T) {
	s := newStory(t, setting{})
	bob, phone, laptop := s.join(), s.newcomer(), s.newcomer()
	laptop.keySeed = phone.keySeed
	phone.upgradeFromFormat1()
	laptop.upgradeFromFormat1()
	laptop.kill()
	first := phone.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, first)
	laptop.restart()
	laptop.hears(time.Minute, first)
	laptop.doubts("1", "ok", first) // it could be a copy of the phone's folder

	s.wait(2 * time.Minute) // the messages of a burst are all dated by its start
	laptop.hears(time.Minute, phone.say("written while the laptop runs"))
	s.wait(time.Second)
	laptop.restart()
	second := laptop.sendWhenFree(0, "1", "ok")
	s.expect(second != first, "the same key and text make a message of its own")
	bob.hears(time.Minute, second)
}

func TestKeysOutlastLeavingAlthoughTheirMessagesDoNotComeBack(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"from now", "from a backup", "all left"} {
		t.Run(way, func(t *testing.T) {
			s := newStory(t, setting{})
			ann, bob := s.pair()
			sent, keys := map[string]wire.ID{}, []string{"first", "second"}
			if way == "all left" { // a second message could not follow the first
				keys = keys[:1]
			}
			for _, key := range keys {
				sent[key] = ann.sendWhenFree(3*searchTime, key, "pay 5")
				s.within(time.Minute, "it is confirmed", ann.allAre(engine.StateConfirmed, sent[key]))
				ann.hears(time.Minute, bob.sayWhenFree(3*searchTime, "news"))
				if ann.invite.FromNow = way != "all left"; way == "all left" {
					bob.quit()
				}
				ann.quit()
				switch way {
				case "from a backup":
					ann.restore(copyOfPhone{ann.archive().disk, newMemory()})
				case "all left":
					bob.comeBack()
					fallthrough
				default:
					ann.comeBack()
				}
				for _, key := range slices.Sorted(maps.Keys(sent)) {
					s.expect(ann.sendWhenFree(3*searchTime, key, "pay 5") == sent[key] && !ann.has(sent[key]), "the retry of %q gives the first message", key)
				}
				_, err := ann.send(key, "pay 6")
				s.expect(errors.Is(err, engine.ErrKeyReused), "another payload is refused: %v", err)
			}
		})
	}
}

func TestRetryOfAMessageThatWasDiscardedUnsentIsSent(t *testing.T) {
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.cut(ann)
	s.wait(inFlight)
	ann.sendWhenFree(0, "key", "pay 5")
	s.expect(ann.discard() == nil, "she discards the channel")
	s.heal()
	ann.comeBack()
	bob.hears(time.Minute, ann.sendWhenFree(3*searchTime, "key", "pay 5"))
}

// beforeJoin starts a person in another channel, and returns a backup and a plain copy of that folder.
func (p *person) beforeJoin() (backup, plain copyOfPhone) {
	p.invite.Secret = wire.Secret{2}
	p.restart()
	p.story.wait(time.Second)
	backup, plain = p.archive(), p.backUp()
	p.invite.Secret = storySecret
	return backup, plain
}

func TestCopyFromBeforeAJoinPostsNoRetryTwice(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"backup", "backup that has joined before", "plain copy"} {
		t.Run(way, func(t *testing.T) {
			s := newStory(t, setting{})
			bob, ann := s.join(), s.newcomer()
			backup, plain := ann.beforeJoin()
			if ann.invite.Invited = true; way == "backup that has joined before" {
				ann.restore(backup)
			} else {
				ann.restart()
			}
			first := ann.sendWhenFree(recoveryWait, "key", "pay 5")
			bob.hears(time.Minute, first)
			s.wait(time.Minute)
			if way == "plain copy" {
				ann.restore(plain)
				ann.hears(time.Minute, first)
			} else {
				ann.restore(backup)
				s.expect(ann.isBusy(), "Send is refused before she has caught up")
				s.within(time.Minute, "she has recovered", func() bool { return ann.status().Recovering == "" })
			}
			ann.doubts("key", "pay 5", first) // she could be a second device
		})
	}
}

func TestDevicesMadeFromOneFolderLoseNoSendThatIsAlike(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"backup", "plain copy"} {
		s := newStory(t, setting{})
		bob, laptop, phone := s.join(), s.newcomer(), s.newcomer()
		backup, image := laptop.beforeJoin()
		if phone.keySeed = laptop.keySeed; way == "backup" {
			image = backup
		}
		phone.restore(image)
		s.wait(time.Second)
		phone.kill()
		laptop.restart()
		first, other := laptop.sendWhenFree(0, "1", "ok"), laptop.sendWhenFree(0, "2", "from the laptop")
		bob.hears(time.Minute, other)
		s.wait(2 * time.Minute)
		phone.restart()
		phone.hears(time.Minute, first, other)
		phone.doubts("1", "ok", first)
		bob.hears(time.Minute, phone.sendWhenFree(0, "2", "from the phone"))
		phone.hears(time.Minute, laptop.say("written while the phone runs"))
		s.expect(phone.sendWhenFree(0, "1", "ok") != first, "%s: the same key and text make a message of its own", way)
	}
}

func TestKeysOutlastDamageToWhatALeaverKeeps(t *testing.T) {
	t.Parallel()
	for _, files := range []string{".former", ".former*"} {
		s := newStory(t, setting{})
		ann, _ := s.pair()
		first := ann.sendWhenFree(0, "key", "pay 5")
		s.allArrive(time.Minute)
		ann.quit()
		for _, name := range ann.disk.Files() {
			if hit, _ := path.Match("channels/*"+files, name); hit {
				file, err := ann.disk.Create(name)
				s.expect(errors.Join(err, file.Append(make([]byte, 600), nil), file.Close()) == nil, "%s is zeroed", name)
			}
		}
		ann.comeBack()
		if files == ".former" {
			s.expect(ann.sendWhenFree(recoveryWait, "key", "pay 5") == first, "the retry gives the first message")
			continue
		}
		s.within(recoveryWait, "she has recovered", func() bool { return ann.status().Recovering == "" })
		ann.doubts("key", "pay 5", first)
	}
}

// The app joins a channel that is set aside, and its settings fail to be read just then.
func TestJoinThatCannotReadTheSettingsKeepsTheFoldersStamps(t *testing.T) {
	s := newStory(t, setting{})
	ann, bob := s.pair()
	s.wait(time.Minute)
	older := ann.backUp()
	first := ann.sendWhenFree(0, "key", "pay 5")
	bob.hears(time.Minute, first)
	ann.kill()

	fsys, id := older.disk, storySecret.Channel()
	before, _ := folder.PeekSettings(fsys, id)
	fsys.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpRead && strings.HasPrefix(name, "channels/") {
			return errors.New("input/output error")
		}
		return nil
	})
	fresh := folder.Settings{Secret: storySecret, Membership: folder.NewMembership(s.rng)}
	files, err := folder.Join(fsys, fresh, true, store.Options{Codec: storyCodec, Wall: func() time.Time { return epoch }})
	if fsys.SetHook(nil); err == nil {
		err = files.Store.Close()
	}
	after, _ := folder.PeekSettings(fsys, id)
	s.expect(after.StampSalt == before.StampSalt, "the join keeps the salt, and gives %v", err)
	ann.restore(older)
	ann.hears(time.Minute, first)
	s.expect(ann.sendWhenFree(recoveryWait, "key", "pay 5") == first, "the retry gives the first message")
}

// The laptop goes on. The phone is set up from its backup only after it has written.
func TestDeviceThatIsRestoredLaterTakesNoOtherDevicesMessageForItsOwn(t *testing.T) {
	s := newStory(t, setting{})
	bob, laptop, phone := s.join(), s.newcomer(), s.newcomer()
	backup, _ := laptop.beforeJoin()
	laptop.restart()
	first := laptop.sendWhenFree(0, "1", "ok")
	bob.hears(time.Minute, first)
	s.wait(time.Minute)
	phone.keySeed = laptop.keySeed
	phone.restore(backup)
	phone.hears(time.Minute, first)
	phone.doubts("1", "ok", first)
	bob.hears(time.Minute, phone.sendWhenFree(0, "1", "another text"))
}

func TestRestoredFolderSavesASendInANewChannelWithNobodyInReach(t *testing.T) {
	s := newStory(t, setting{})
	ann := s.newcomer()
	backup, _ := ann.beforeJoin()
	ann.invite.Invited = true
	ann.restore(backup)
	ann.sendWhenFree(10*time.Second, "key", "hello")
}

func TestKeysThatARestoreHadLostOutlastLeaving(t *testing.T) {
	s := newStory(t, setting{})
	ann, bob := s.pair()
	backup := ann.archive()
	retried, other := ann.sendWhenFree(0, "retried", "pay 5"), ann.sendWhenFree(0, "other", "pay 6")
	bob.hears(time.Minute, retried, other)
	ann.restore(backup)
	s.expect(ann.sendWhenFree(2*time.Minute, "retried", "pay 5") == retried, "the retry gives the first message")
	ann.hears(time.Minute, bob.say("news"))
	ann.quit()
	ann.invite.FromNow = true
	ann.comeBack()
	s.expect(ann.sendWhenFree(2*time.Minute, "retried", "pay 5") == retried, "so it does after joining again")
	ann.doubts("other", "pay 6", other)
}

func TestCopyThatRunsBesideItsOriginalHasKeysOfItsOwn(t *testing.T) {
	s := newStory(t, setting{})
	laptop, bob := s.pair()
	phone := s.newcomer()
	phone.keySeed = laptop.keySeed
	phone.restore(laptop.archive())
	s.within(2*time.Minute, "the phone has recovered", func() bool { return phone.status().Recovering == "" })
	s.wait(time.Minute)
	phone.kill()
	unseen := laptop.sendWhenFree(0, "1", "ok")
	s.wait(2 * time.Minute)
	phone.restart()
	phone.hears(time.Minute, unseen)
	phone.doubts("1", "ok", unseen)

	s.within(time.Minute, "it is up to date", func() bool { return phone.status().Synced })
	seen := laptop.sendWhenFree(0, "2", "ok")
	phone.hears(time.Minute, seen, laptop.sendWhenFree(0, "3", "see you"))
	own := phone.sendWhenFree(0, "2", "ok")
	s.expect(own != seen, "the same key and text make a message of its own")
	bob.hears(time.Minute, own, phone.sendWhenFree(0, "3", "bye"))
}

func TestFastClockMakesNoOtherDeviceOfAFoldersOwnPast(t *testing.T) {
	s := newStory(t, setting{})
	bob, ann := s.join(), s.newcomer()
	backup, _ := ann.beforeJoin()
	ann.invite.Invited, ann.skew = true, 30*time.Second
	ann.restart()
	first := ann.sendWhenFree(recoveryWait, "key", "pay 5")
	bob.hears(time.Minute, first)
	ann.skew = 0
	ann.restore(backup)
	ann.hears(time.Minute, first)
	ann.doubts("key", "pay 5", first)
}
