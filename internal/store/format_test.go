package store

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

const golden = "testdata/format1"

func contentOf(t testing.TB, d *memdisk.Disk, name string) []byte {
	file, err := d.Open(name)
	must(t, err)
	data := make([]byte, file.Size())
	must(t, readFull(file, data, 0))
	return data
}

func put(t testing.TB, d *memdisk.Disk, name string, data []byte) {
	file, err := d.Create(name)
	must(t, err)
	must(t, file.Append(data, nil))
}

// A folder that format 1 wrote opens with all its positions.
func TestFormat1(t *testing.T) {
	f, old := newFolder(t), memdisk.New()
	files, err := os.ReadDir(golden)
	must(t, err)
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(golden, file.Name()))
		must(t, err)
		put(t, old, path.Join(testDir, file.Name()), data)
	}
	s := open(t, old, 2)
	must(t, s.Flush())
	if end := s.End().String(); end != "15.ab98004f4fe4757e" || s.Dirty() || len(readAll(t, s)) != len(f.log) {
		t.Fatalf("the log ends at %s, and Dirty is %v", end, s.Dirty())
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	f := newFolder(t)
	for _, base := range []string{"00000003.log", outboxName, manifestName, floorName} {
		d, name := f.disk.Clone(), path.Join(testDir, base)
		head := append(append(beginFrame(nil), magic...), version+1)
		endFrame(head, 0, nil)
		put(t, d, name, append(head, "anything"...))
		before := d.Usage()
		if _, err := Open(d, testDir, Options{Channel: testChannel}); !errors.Is(err, ErrNewerFormat) || d.Usage() != before {
			t.Errorf("%s: %v", base, err)
		}
	}
}

// FuzzFolder replaces one file of a folder. The store must open, show only messages that it was given,
// and take more.
func FuzzFolder(f *testing.F) {
	folder := newFolder(f)
	names := folder.disk.Files()
	for i, name := range names {
		f.Add(uint8(i), contentOf(f, folder.disk, name))
	}
	next := folder.author.solo(1, folder.heads...)
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		d := folder.disk.Clone()
		put(t, d, names[int(which)%len(names)], data)
		s := open(t, d, 2)
		all, _ := readFrom(s, s.First())
		same(t, "log", all, folder.log[s.First().Index:][:len(all)])
		must(t, errors.Join(s.Save(next, ""), s.Flush()))
	})
}

// FuzzParsers reaches the parsers that checksums would keep a fuzzer from.
func FuzzParsers(f *testing.F) {
	folder := newFolder(f)
	manifest, err := ReadFile(folder.disk, path.Join(testDir, manifestName))
	must(f, err)
	f.Add(manifest)
	f.Add((&recordHead{id: folder.retired, entries: 1, skips: (*skips)(nil).with(9)}).append(nil))
	f.Add(entryHead{kindSaved, 1, hashKey("key")}.append(nil))
	f.Add([]byte(Position{1, 2}.String()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, ok := parseRecordHead(data); ok {
			again, _ := parseRecordHead(h.append(nil))
			same(t, "record head", again.append(nil), h.append(nil))
		}
		if h, ok := parseEntryHead(data); ok {
			again, _ := parseEntryHead(h.append(nil))
			same(t, "entry head", []entryHead{again}, []entryHead{h})
		}
		if segments, heads, ok := parseManifest(data); ok {
			same(t, "manifest", encodeManifest(segments, heads), data)
		}
		if p, err := ParsePosition(string(data)); err == nil {
			again, _ := ParsePosition(p.String())
			same(t, "position", []Position{again}, []Position{p})
		}
		var o outbox
		if o.replayKeys(data); len(o.uses) > len(data)/(2*wire.HashSize) {
			t.Fatalf("%d keys in %d bytes", len(o.uses), len(data))
		}
	})
}
