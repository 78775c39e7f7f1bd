package disk_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// both runs a test on the real disk and on the fake, which must behave alike.
func both(t *testing.T, test func(*testing.T, disk.FS)) {
	t.Run("os", func(t *testing.T) {
		d, err := disk.OS(filepath.Join(t.TempDir(), "new", "folder"))
		must(t, err)
		test(t, d)
		must(t, d.Close())
	})
	t.Run("memory", func(t *testing.T) { test(t, memdisk.New()) })
}

func TestSecondNodeIsRefused(t *testing.T) {
	dir := t.TempDir()
	first, err := disk.OS(dir)
	must(t, err)
	if _, err := disk.OS(dir); !errors.Is(err, disk.ErrLocked) {
		t.Fatal(err)
	}
	must(t, first.Close())
	second, err := disk.OS(dir)
	must(t, err)
	must(t, second.Close())
}

func TestFullDeviceGivesErrFull(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /dev/full")
	}
	dir := t.TempDir()
	must(t, os.Symlink("/dev/full", filepath.Join(dir, "full")))
	d, err := disk.OS(dir)
	must(t, err)
	file, err := d.Open("full")
	must(t, err)
	if err := file.Append([]byte("a"), nil); !errors.Is(err, disk.ErrFull) || file.Size() != 0 {
		t.Fatal(err)
	}
	must(t, errors.Join(file.Close(), d.Close()))
}

func TestNames(t *testing.T) {
	both(t, func(t *testing.T, d disk.FS) {
		for _, name := range []string{"a/z", "a/b/c", "a/b/d", "a/b.x", "a/gone", "ab"} {
			file, err := d.Create(name)
			must(t, err)
			must(t, file.Close())
		}
		must(t, errors.Join(d.Rename("a/z", "a/y"), d.Remove("a/gone"), d.SyncDir("a")))
		for dir, want := range map[string][]string{"a": {"b", "b.x", "y"}, "a/b": {"c", "d"}, "none": nil} {
			if got, err := d.List(dir); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s holds %v, %v", dir, got, err)
			}
		}
		_, opened := d.Open("a/z")
		for _, err := range []error{opened, d.Remove("a/z"), d.Rename("a/z", "a/x")} {
			if !errors.Is(err, fs.ErrNotExist) {
				t.Error(err)
			}
		}
	})
}

func TestFileAgainstASlice(t *testing.T) {
	both(t, func(t *testing.T, d disk.FS) {
		source := rand.NewChaCha8([32]byte{})
		rng := rand.New(source)
		random := func() []byte {
			data := make([]byte, rng.IntN(12))
			_, _ = source.Read(data)
			return data
		}
		file, err := d.Create("file")
		must(t, err)
		var twin, shared, sharedWas []byte
		for range 5000 {
			data, at := random(), rng.IntN(len(twin)+1)
			switch n := rng.IntN(20); {
			case n == 0:
				err, twin = file.Truncate(int64(at)), twin[:at]
			case n < 6:
				_, err = file.WriteAt(data, int64(at))
				twin = append(twin, data[copy(twin[at:], data):]...)
			default:
				shared = random()
				sharedWas = bytes.Clone(shared)
				err, twin = file.Append(data, shared), slices.Concat(twin, data, shared)
			}
			must(t, err)
			clear(data)
			at = rng.IntN(len(twin) + 1)
			got := make([]byte, 1+rng.IntN(60))
			n, err := file.ReadAt(got, int64(at))
			if !bytes.Equal(got[:n], twin[at:min(len(twin), at+len(got))]) || errors.Is(err, io.EOF) != (n < len(got)) {
				t.Fatalf("at %d: %x, %v", at, got[:n], err)
			}
			if file.Size() != int64(len(twin)) || !bytes.Equal(shared, sharedWas) {
				t.Fatal("the size is wrong, or shared bytes changed")
			}
		}
		must(t, errors.Join(file.Sync(), file.Close()))
	})
}
