package memdisk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrel.example/skein/internal/store/disk"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// describe returns every file's name and content.
func describe(t *testing.T, d *Disk) string {
	var files []string
	for _, name := range d.Files() {
		file, err := d.Open(name)
		must(t, err)
		data := make([]byte, file.Size())
		_, err = file.ReadAt(data, 0)
		must(t, err)
		files = append(files, name+"="+strings.ReplaceAll(string(data), "\x00", "_"))
	}
	return strings.Join(files, " ")
}

// synced returns a disk with one durable file, f=ab.
func synced(t *testing.T) (*Disk, disk.File) {
	d := New()
	file, err := d.Create("f")
	must(t, err)
	must(t, errors.Join(file.Append([]byte("a"), []byte("b")), file.Sync(), d.SyncDir(".")))
	return d, file
}

func TestPowerLossGivesExactlyThePossibleOutcomes(t *testing.T) {
	for name, test := range map[string]struct {
		do   func(*Disk, disk.File) error
		want []string
	}{
		"append": {
			func(_ *Disk, f disk.File) error { return f.Append([]byte("c"), []byte("d")) },
			[]string{"f=ab", "f=ab__", "f=ab_d", "f=abc", "f=abc_", "f=abcd"},
		},
		"overwrite": {
			func(_ *Disk, f disk.File) error { _, err := f.WriteAt([]byte("X"), 1); return err },
			[]string{"f=aX", "f=ab"},
		},
		"truncate": {func(_ *Disk, f disk.File) error { return f.Truncate(1) }, []string{"f=a", "f=ab"}},
		"rename":   {func(d *Disk, _ disk.File) error { return d.Rename("f", "g") }, []string{"f=ab", "g=ab"}},
		"remove, create": {
			func(d *Disk, _ disk.File) error { _, err := d.Create("g"); return errors.Join(err, d.Remove("f")) },
			[]string{"", "f=ab", "f=ab g=", "g="},
		},
		"sync of another folder": {
			func(d *Disk, _ disk.File) error { return errors.Join(d.Remove("f"), d.SyncDir("other")) },
			[]string{"", "f=ab"},
		},
	} {
		d, file := synced(t)
		must(t, test.do(d, file))
		var got []string
		for seed := range uint64(1000) {
			clone := d.Clone()
			clone.PowerLoss(rand.New(rand.NewPCG(seed, 0)))
			got = append(got, describe(t, clone))
		}
		if slices.Sort(got); !slices.Equal(slices.Compact(got), test.want) {
			t.Errorf("%s: %q, want %q", name, slices.Compact(got), test.want)
		}
		if d.PowerLoss(nil); describe(t, d) != "f=ab" || !errors.Is(file.Sync(), fs.ErrClosed) {
			t.Errorf("%s: a total loss left %q, or an open file", name, describe(t, d))
		}
	}
}

func TestFaults(t *testing.T) {
	d, file := synced(t)
	clone := d.Clone()
	must(t, d.Corrupt("f", 1))
	if describe(t, d) != "f=a\x9d" || describe(t, clone) != "f=ab" {
		t.Errorf("%q and its clone %q", describe(t, d), describe(t, clone))
	}
	d.SetFull(true)
	if err := file.Append([]byte("c"), nil); !errors.Is(err, disk.ErrFull) || d.Usage() != 2 {
		t.Errorf("on a full disk: %v", err)
	}
	d.SetHook(func(Op, string) error { return fs.ErrPermission })
	if err := file.Sync(); !errors.Is(err, fs.ErrPermission) || d.Syncs() != 2 {
		t.Errorf("with a hook: %v, %d syncs", err, d.Syncs())
	}
}
