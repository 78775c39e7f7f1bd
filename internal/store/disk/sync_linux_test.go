package disk_test

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"kestrel.example/skein/internal/store/disk"
)

// No read can tell a synced file from one in the page cache. But the kernel refuses to sync a pipe, so a
// call that does not fail on one never asked the kernel.
func TestSkippedFsyncIsCaught(t *testing.T) {
	root := t.TempDir()
	dir, err := disk.OS(root)
	must(t, err)
	defer dir.Close()
	must(t, syscall.Mkfifo(filepath.Join(root, "pipe"), 0o600))
	for name, open := range map[string]func(string) (disk.File, error){"Open": dir.Open, "Create": dir.Create} {
		file, err := open("pipe")
		must(t, err)
		if err := file.Sync(); !errors.Is(err, syscall.EINVAL) {
			t.Errorf("Sync after %s did not reach the kernel: %v", name, err)
		}
		if err := dir.SyncDir("pipe"); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.ENOTDIR) {
			t.Errorf("SyncDir did not reach the kernel: %v", err)
		}
		must(t, file.Close())
	}
}

// A commit syncs its files through SyncAll, which must leave out none of them.
func TestSkippedFsyncOfACommitIsCaught(t *testing.T) {
	root := t.TempDir()
	dir, err := disk.OS(root)
	must(t, err)
	defer dir.Close()
	must(t, syscall.Mkfifo(filepath.Join(root, "pipe"), 0o600))
	for _, names := range [][]string{{"pipe"}, {"pipe", "a", "b"}, {"a", "pipe", "b"}, {"a", "b", "pipe"}} {
		var files []disk.File
		var syncs []disk.Syncer
		for _, name := range names {
			file, err := dir.Create(name)
			must(t, err)
			files, syncs = append(files, file), append(syncs, file)
		}
		if err := dir.SyncAll(syncs); !errors.Is(err, syscall.EINVAL) {
			t.Errorf("of %v, the pipe's sync did not reach the kernel: %v", names, err)
		}
		for _, file := range files {
			must(t, file.Close())
		}
	}
}
