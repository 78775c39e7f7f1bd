package sim

import (
	"errors"
	"path"
	"slices"
	"strings"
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

func TestFileThatABackupCannotReadIsADiskErrorUntilItIsWrittenAnew(t *testing.T) {
	t.Parallel()
	for _, endings := range [][]string{{".settings", ".spare"}, {".neighbours"}, {"key"}, {"line"}} {
		t.Run(endings[0], func(t *testing.T) {
			t.Parallel()
			s := newStory(t, setting{})
			alice, bob := s.pair()
			bob.hears(time.Minute, alice.say("hello"))
			s.wait(time.Minute)
			device, bad := alice.node.Device(), slices.Clone(endings)
			alice.sabotage = func(op memdisk.Op, name string) error {
				is := func(ending string) bool { return strings.HasSuffix(strings.TrimSuffix(name, ".new"), ending) }
				if op == memdisk.OpRename || op == memdisk.OpRemove {
					bad = slices.DeleteFunc(bad, is)
				} else if op == memdisk.OpRead && slices.ContainsFunc(bad, is) {
					return errors.New("input/output error")
				}
				return nil
			}
			s.within(time.Second, "no commit is running", func() bool { return alice.commit == nil })
			alice.do(func() {
				_, err := alice.node.Snapshot()
				s.expect(err != nil && alice.channel.Status().DiskError != nil, "the backup fails visibly: %v", err)
			})
			s.within(5*time.Second, "the error has ended", func() bool { return alice.status().DiskError == nil })
			alice.archive()
			alice.kill()
			alice.restart()
			s.expect(alice.node.Device() == device, "it is the same device")
			bob.hears(time.Minute, alice.say("again"))
		})
	}
}
