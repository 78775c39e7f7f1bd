package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestFileThatABackupCannotReadIsADiskErrorUntilItIsWrittenAnew(t *testing.T) {
	t.Parallel()
	for _, endings := range [][]string{{".settings", ".spare"}, {".neighbours"}, {"key"}, {"line"}} {
		t.Run(endings[0], func(t *testing.T) {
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
