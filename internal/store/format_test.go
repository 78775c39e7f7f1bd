package store

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/framed"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/logfile"
	"kestrel.example/skein/internal/store/outfile"
	"kestrel.example/skein/internal/store/past"
	"kestrel.example/skein/internal/store/smallfile"
)

func contentOf(t testing.TB, d *memdisk.Disk, name string) []byte {
	file, err := d.Open(name)
	must(t, err)
	data := make([]byte, file.Size())
	must(t, framed.ReadFull(file, data, 0))
	return data
}

func put(t testing.TB, d *memdisk.Disk, name string, data []byte) {
	file, err := d.Create(name)
	must(t, err)
	must(t, file.Append(data, nil))
}

var update = flag.Bool("update", false, "write the golden folder of the present format")

// listing describes all that a folder holds for the app.
func listing(t *testing.T, s *Store) string {
	var text strings.Builder
	entries, err := s.Read(s.First(), make([]Entry, 0, 1000))
	must(t, err)
	for _, e := range entries {
		fmt.Fprintln(&text, "entry", e.Position, e.Message.ID, len(e.Message.Payload))
		if byID, err := s.Entry(e.Message.ID); err != nil || byID.Position != e.Position {
			t.Errorf("by its ID, %v is at %v: %v", e.Position, byID.Position, err)
		}
		if e.Message.Tagged() {
			fmt.Fprintf(&text, "post %x, repeat %v\n", e.Message.Post(), e.Repeat)
		}
		if !e.Arrived.IsZero() {
			fmt.Fprintln(&text, "arrived", e.Arrived.UnixMilli())
		}
	}
	for _, b := range s.Outbox() {
		fmt.Fprintln(&text, "outbox", b.ID)
	}
	for _, key := range []string{"key0", "key1", "key2"} {
		id, _, err := s.Recall(key, make([]byte, 10))
		must(t, err)
		fmt.Fprintln(&text, key, id)
	}
	fmt.Fprintln(&text, "heads", s.Heads(), "floor", s.Floor())
	return text.String()
}

// A folder of each format opens with all that the version which wrote it listed, then and after more commits.
func TestGoldenFolders(t *testing.T) {
	if *update {
		writeGolden(t, fmt.Sprint("testdata/format", framed.Version))
	}
	for format := 1; format <= framed.Version; format++ {
		golden, d := fmt.Sprint("testdata/format", format), memdisk.New()
		files, err := os.ReadDir(golden)
		must(t, err)
		for _, file := range files {
			data, err := os.ReadFile(filepath.Join(golden, file.Name()))
			must(t, err)
			put(t, d, path.Join(testDir, file.Name()), data)
		}
		want, err := os.ReadFile(golden + ".txt")
		must(t, err)
		for range 2 {
			s := open(t, d, 2)
			if got := listing(t, s); got != string(want) || s.Dirty() && format == framed.Version {
				t.Fatalf("format %d: Dirty is %v, and it holds:\n%s", format, s.Dirty(), got)
			}
			if format > 1 && (s.Skipped() != 1 || s.past.LedgerBytes() == 0 || !knows(t, s, 0, written(0, 0, 5))) {
				t.Fatalf("format %d has lost its gap, its ledger or its key table", format)
			}
			must(t, s.Flush())
		}
	}
}

func writeGolden(t *testing.T, golden string) {
	f := newFolder(t)
	s, b := open(t, f.disk, 2), written(0, 0, 5)
	// Post 1 is first trimmed, post 2 sealed, and post 3 in the last segment.
	post := func(posts ...int) {
		for _, post := range posts {
			must(t, s.Append(f.author.try(post, s.Heads()...)))
		}
	}
	post(1)
	must(t, errors.Join(s.rotate(), s.Flush()))
	post(2)
	must(t, errors.Join(s.rotate(), s.Flush()))
	post(3, 1, 2, 3)
	must(t, errors.Join(s.Save(b, "0"), skip(s, SkipMarker{Gaps: []wire.ID{{Height: 3}}}), s.Retain(Limits{Bytes: 12_000, UpTo: s.End().Index}), s.Flush()))
	s.Confirm(b.ID)
	job := &keyring.Job{Table: keyring.Table{Number: 1, First: 1, Segment: 3}, Fresh: s.outbox.Uses[keyring.HashKey("0")].AppendRow(nil, keyring.HashKey("0"))}
	job.Run(s.files())
	s.finishKeys(job)
	must(t, errors.Join(s.Flush(), os.RemoveAll(golden), os.Mkdir(golden, 0o755), os.WriteFile(golden+".txt", []byte(listing(t, s)), 0o644)))
	for _, name := range f.disk.Files() {
		must(t, os.WriteFile(filepath.Join(golden, path.Base(name)), contentOf(t, f.disk, name), 0o644))
	}
}

func TestAnotherChannelsFilesAreRefused(t *testing.T) {
	f := newFolder(t)
	for _, gone := range [][]string{{outfile.Name, outfile.SpareName}, {outfile.Name, outfile.SpareName, "00000003.log"}, {manifestName, "00000001.log"}} {
		d := f.disk.Clone()
		for _, name := range gone {
			must(t, d.Remove(path.Join(testDir, name)))
		}
		options := Options{Channel: wire.Secret{2}.Channel()}
		if _, err := Open(d, testDir, options); !errors.Is(err, ErrForeign) {
			t.Fatalf("without %v: %v", gone, err)
		}
		before := d.Usage()
		must(t, Shelve(d, testDir))
		if s, err := Open(d, testDir, options); err != nil || s.Shelved() != len(d.Files()) || d.Usage() != before {
			t.Fatalf("shelved: %v, with the files %v", err, d.Files())
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	f := newFolder(t)
	for _, base := range []string{"00000003.log", outfile.Name, manifestName, past.FloorName} {
		d, name := f.disk.Clone(), path.Join(testDir, base)
		head := append(append(framed.Begin(nil), framed.Magic...), framed.Version+1)
		framed.End(head, 0, nil)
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
	manifest, err := smallfile.Read(folder.disk, path.Join(testDir, manifestName))
	must(f, err)
	f.Add(manifest)
	f.Add((&logfile.RecordHead{ID: folder.retired, Entries: 1, Skips: (*logfile.Skips)(nil).With(9)}).Append(nil))
	f.Add(outfile.EntryHead{Kind: outfile.KindFollows, Serial: 1, Key: keyring.HashKey("key"), Follows: Position{Index: 1, Hash: 2}}.Append(nil))
	for _, name := range []string{past.FloorName, past.SkipStateName} {
		data, err := smallfile.Read(folder.disk, path.Join(testDir, name))
		must(f, err)
		f.Add(data)
	}
	f.Add([]byte(Position{Index: 1, Hash: 2}.String()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, ok := logfile.ParseRecordHead(data); ok {
			again, _ := logfile.ParseRecordHead(h.Append(nil))
			same(t, "record head", again.Append(nil), h.Append(nil))
		}
		if h, ok := outfile.ParseEntryHead(data); ok {
			again, _ := outfile.ParseEntryHead(h.Append(nil))
			same(t, "entry head", []outfile.EntryHead{again}, []outfile.EntryHead{h})
		}
		if segments, heads, ok := parseManifest(data); ok {
			same(t, "manifest", encodeManifest(segments, heads), data)
		}
		if p, err := ParsePosition(string(data)); err == nil {
			again, _ := ParsePosition(p.String())
			same(t, "position", []Position{again}, []Position{p})
		}
		if p, first, ok := past.Parse(data); ok {
			again, _, _ := past.Parse(p.Append(nil, first))
			same(t, "past", again.Append(nil, first), p.Append(nil, first))
		}
		if p, _ := past.ParseSkipState(data, false); len(p.IDs) > len(data)/wire.HashSize+1 || len(p.Gaps) > past.MaxGaps {
			t.Fatalf("%d passed IDs in %d bytes", len(p.IDs), len(data))
		}
		var o outfile.Outbox
		if o.ReplayKeys(data); len(o.Uses) > len(data)/(2*wire.HashSize) {
			t.Fatalf("%d keys in %d bytes", len(o.Uses), len(data))
		}
	})
}
