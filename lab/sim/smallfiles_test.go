package sim

import (
	"errors"
	"path"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// failReads makes reading fail for files with those endings.
func failReads(exts ...string) func(memdisk.Op, string) error {
	return func(op memdisk.Op, name string) error {
		if op == memdisk.OpRead && slices.Contains(exts, path.Ext(name)) {
			return errors.New("input/output error")
		}
		return nil
	}
}

func TestUnreadableNoteIsNotTakenForNeverSent(t *testing.T) {
	s := newStory(t, setting{})
	alice := s.join()
	alice.say("first")
	s.wait(time.Second)
	alice.kill()
	alice.disk.SetHook(failReads(".sent"))
	settings := folder.Settings{Secret: storySecret}
	_, err := folder.OpenStore(alice.disk, &settings, store.Options{})
	s.expect(err != nil || settings.Sent, "the folder may have sent")
}

func TestBackupFailsWhileTheSettingsCannotBeRead(t *testing.T) {
	s := newStory(t, setting{})
	alice := s.join()
	s.wait(time.Second)
	fail, reads := failReads(".settings", ".spare"), 0
	alice.sabotage = func(op memdisk.Op, name string) error {
		err := fail(op, name)
		if err != nil {
			if reads++; reads > 2 { // the error passes
				return nil
			}
		}
		return err
	}
	alice.do(func() {
		_, err := alice.node.Snapshot()
		s.expect(err != nil, "there is no backup that does not know itself for one")
	})
}

func TestRetryThatCannotReadItsMessagePostsNothing(t *testing.T) {
	s := newStory(t, setting{})
	alice, bob := s.pair()
	first := alice.sendWhenFree(0, "key", "pay 5")
	s.allArrive(time.Minute)
	alice.quit()
	alice.comeBack()
	alice.hears(time.Minute, first)
	for range 100 { // so that the message is no longer in memory
		alice.hears(time.Minute, bob.say(string(make([]byte, 20_000))))
	}
	alice.sabotage = failReads(logExt)
	id, err := alice.begin("key", "pay 5")
	s.expect(id == first, "the retry gives its first ID: %v, %v", id, err)
}
