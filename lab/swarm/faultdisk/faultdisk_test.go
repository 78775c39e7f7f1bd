package faultdisk

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"kestrel.example/skein/internal/store/disk"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string) *Disk {
	t.Helper()
	d, err := Open(dir, true, func() bool { return false })
	must(t, err)
	return d
}

func write(t *testing.T, d *Disk, name, text string) disk.File {
	t.Helper()
	f, err := d.Create(name)
	must(t, err)
	t.Cleanup(func() { must(t, f.Close()) })
	must(t, f.Append([]byte(text), nil))
	return f
}

func wantAfterPowerLoss(t *testing.T, d *Disk, dir string, want map[string]string) {
	t.Helper()
	must(t, d.Close(), PowerLoss(dir))
	got := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == "lock" {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, name))
		got[name] = string(data)
		return err
	}))
	if !maps.Equal(got, want) {
		t.Fatalf("the folder holds %q, want %q", got, want)
	}
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "phone")
	d := open(t, dir)
	log, cut := write(t, d, "a/log", "one "), write(t, d, "a/cut", "long text")
	write(t, d, "a/never-synced", "text")
	must(t, log.Sync(), cut.Sync(), write(t, d, "a/key", "old").Sync(), write(t, d, "a/gone", "x").Sync(), d.SyncDir("a"))
	must(t, d.Remove("a/gone"), d.SyncDir("a"))

	must(t, log.Append([]byte("tw"), []byte("o ")), log.Sync(), log.Append([]byte("three"), nil))
	must(t, cut.Truncate(2), cut.Append([]byte("w"), nil), cut.Sync(), cut.Truncate(0))
	must(t, write(t, d, "a/key.new", "new").Sync(), d.Rename("a/key.new", "a/key"))
	must(t, write(t, d, "a/unlisted", "text").Sync())

	wantAfterPowerLoss(t, d, dir, map[string]string{"a/log": "one two ", "a/cut": "low", "a/never-synced": "", "a/key": "old"})
}

func TestWritesOfAKilledProcessStayUnsyncedUntilTheNextSyncsThem(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "phone")
	d := open(t, dir)
	write(t, d, "synced-later", "kept")
	write(t, d, "forgotten", "lost")
	must(t, d.SyncDir("."), d.Close())

	d = open(t, dir)
	f, err := d.Open("synced-later")
	must(t, err)
	must(t, f.Sync(), f.Close())
	wantAfterPowerLoss(t, d, dir, map[string]string{"synced-later": "kept", "forgotten": ""})
}

func TestFullAndUnpluggedDisksRefuseWrites(t *testing.T) {
	full := false
	d, err := Open(filepath.Join(t.TempDir(), "phone"), false, func() bool { return full })
	must(t, err)
	f := write(t, d, "log", "one")
	full = true
	if err := f.Append([]byte("two"), nil); !errors.Is(err, disk.ErrFull) {
		t.Errorf("a write to a full disk gave %v", err)
	}
	full = false
	must(t, f.Append([]byte("two"), nil))
	d.Unplug()
	if f.Sync() == nil || d.Remove("log") == nil {
		t.Error("an unplugged disk took a change")
	}
	must(t, d.Close())
}
