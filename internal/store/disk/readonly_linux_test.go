package disk

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
)

func TestReadOnlyVolumeIsReadAndLaterWrittenAgain(t *testing.T) {
	volume := t.TempDir()
	if err := syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=1m"); err != nil {
		t.Skipf("mounting a volume takes root: %v", err)
	}
	defer syscall.Unmount(volume, syscall.MNT_DETACH) //nolint:errcheck // the test is over
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var pool descriptors
	name := filepath.Join(volume, "file")
	file, err := pool.adopt(createOrEmpty(name))
	check(err)
	check(errors.Join(file.Append([]byte("old"), nil), file.Close()))

	folder, err := OS(volume)
	check(err)
	check(errors.Join(folder.ReadOnly(), folder.Close()))

	check(syscall.Mount("", volume, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
	folder, err = OS(volume)
	check(err)
	if err := folder.ReadOnly(); !errors.Is(err, syscall.EROFS) {
		t.Fatalf("the folder says %v", err)
	}
	check(folder.Close())
	file, err = pool.open(name)
	check(err)
	got := make([]byte, file.Size())
	if _, err := file.ReadAt(got, 0); err != nil || string(got) != "old" {
		t.Fatalf("read %q: %v", got, err)
	}
	check(file.Sync())
	if err := file.Append([]byte("new"), nil); !errors.Is(err, syscall.EROFS) {
		t.Fatalf("a write: %v", err)
	}

	check(syscall.Mount("", volume, "", syscall.MS_REMOUNT, ""))
	check(errors.Join(file.Append([]byte("new"), nil), file.Sync(), file.Close()))
}
