package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestFilesOutnumberDescriptors(t *testing.T) {
	d, err := OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	var files []File
	for i := range 2 * maxDescriptors {
		file, err := d.Create(fmt.Sprint(i))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		files = append(files, file)
	}
	for round := range 2 {
		for i, file := range files {
			var got [1]byte
			appendErr := file.Append([]byte{byte(i)}, nil)
			if _, err := file.ReadAt(got[:], int64(round)); appendErr != nil || err != nil || got[0] != byte(i) {
				t.Fatalf("file %d gives %d: %v, %v", i, got[0], appendErr, err)
			}
		}
	}
	held := 0
	for _, file := range files {
		if file.(*osFile).file != nil {
			held++
		}
	}
	if err := files[0].Sync(); err != nil || held > maxDescriptors {
		t.Fatalf("%d descriptors: %v", held, err)
	}
}

func TestNothingIsSavedInAFolderThatIsGone(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("open files keep a folder in place")
	}
	for name, take := range map[string]func(string) error{
		"deleted":  os.RemoveAll,
		"moved":    func(dir string) error { return os.Rename(dir, dir+".old") },
		"replaced": func(dir string) error { return errors.Join(os.Rename(dir, dir+".old"), os.Mkdir(dir, folderMode)) },
	} {
		dir := filepath.Join(t.TempDir(), "node")
		d, err := OS(dir)
		if err != nil {
			t.Fatal(err)
		}
		file, err := d.Create("log/outbox")
		if err := errors.Join(err, take(dir)); err != nil {
			t.Fatal(err)
		}
		_, createErr := d.Create("log/other")
		if err := errors.Join(file.Append([]byte{1}, nil), file.Sync()); !errors.Is(err, ErrGone) || !errors.Is(createErr, ErrGone) {
			t.Errorf("%s: %v, %v", name, err, createErr)
		}
		_ = errors.Join(file.Close(), d.Close())
	}
}

// FAT and many FUSE volumes draw a file's inode number anew whenever it enters the cache. A copy stands in for that.
func TestAFileIsKnownAgainUnderAnotherInodeNumberIfItIsUnchanged(t *testing.T) {
	for content, want := range map[string]error{"same": nil, "longer": ErrGone} {
		d, err := OS(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		file, err := d.Create("log")
		if err := errors.Join(err, file.Append([]byte("same"), nil), file.Sync(), file.(*osFile).dropDescriptor()); err != nil {
			t.Fatal(err)
		}
		info, err := os.Stat(d.path("log"))
		if err := errors.Join(err, os.WriteFile(d.path("new"), []byte(content), fileMode),
			os.Chtimes(d.path("new"), info.ModTime(), info.ModTime()), d.Rename("new", "log")); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(file.Append([]byte("more"), nil), file.Sync()); !errors.Is(err, want) {
			t.Errorf("with %s content: %v", content, err)
		}
		_ = errors.Join(file.Close(), d.Close())
	}
}
