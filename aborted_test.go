package skein_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// The volume turns read-only once a call's file has its name, and before that is synced. The next start sees the file.
func TestRetriedCallOnAnAbortedVolumeFails(t *testing.T) {
	t.Parallel()
	for file, call := range map[string]func(*skein.Node) error{
		"budget":    func(n *skein.Node) error { return n.SetDiskBudget(1 << 30) },
		"channels/": func(n *skein.Node) error { _, err := n.CreateOnce("key", "name"); return err },
	} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			volume := memdisk.New()
			options := rig.With(skein.Options{}, rig.Hooks{FS: volume})
			node := Open(t, "", options)
			var aborted atomic.Bool
			volume.SetHook(func(op memdisk.Op, name string) error {
				if aborted.Load() && op != memdisk.OpOpen && op != memdisk.OpList && op != memdisk.OpRead {
					return syscall.EROFS
				}
				aborted.CompareAndSwap(false, op == memdisk.OpRename && strings.HasPrefix(name, file))
				return nil
			})
			if err := call(node); err == nil {
				t.Fatal("the first try succeeded")
			}
			_ = node.Close()
			node = Open(t, "", options)
			if err := call(node); !errors.Is(err, syscall.EROFS) {
				t.Errorf("the retry gave %v", err)
			}
			volume.SetHook(nil)
			Eventually(t, "a retry on the mended volume", func() bool { return call(node) == nil })
		})
	}
}
