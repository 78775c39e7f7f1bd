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

func TestKeysOutlastLeavingAlthoughTheirMessagesDoNotComeBack(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"from now", "from a backup", "all left"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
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
	t.Parallel()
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
		ann.recovers(recoveryWait).recalls(time.Second, "key", "pay 5", first)
	}
}

// The app joins a channel that is set aside, and its settings fail to be read just then.
func TestJoinThatCannotReadTheSettingsKeepsTheFoldersStamps(t *testing.T) {
	t.Parallel()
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

func TestRestoredFolderSavesASendInANewChannelWithNobodyInReach(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	ann := s.newcomer()
	backup, _ := ann.beforeJoin()
	ann.invite.Invited = true
	ann.restore(backup)
	ann.sendWhenFree(10*time.Second, "key", "hello")
}

func TestKeysThatARestoreHadLostOutlastLeaving(t *testing.T) {
	t.Parallel()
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
	ann.recalls(time.Second, "other", "pay 6", other)
}
