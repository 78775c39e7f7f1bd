package journal

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

var seeds = flag.Int("seeds", 60, "how many runs each seeded test makes")

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// contentOf returns nil for a file that is not there.
func contentOf(fsys disk.FS, name string) []byte {
	file, err := fsys.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return must(io.ReadAll(io.NewSectionReader(must(file, err), 0, file.Size())))
}

// book is a log, with a note of its length, that is kept as a store keeps its files.
type book struct {
	dir  string
	file disk.File
	// saved is what commits have covered, and taken is that with what was appended since.
	saved, taken []byte
	// excess is true while the file may hold more.
	excess, cut bool
}

func (b *book) log() string  { return b.dir + "/log" }
func (b *book) note() string { return "notes/" + b.dir }

type owner struct {
	*Journal
	disk  *memdisk.Disk
	books []*book
	lines int
	limit int64
}

func newOwner(books int) *owner {
	o := &owner{disk: memdisk.New(), limit: 4 * minZone}
	o.Journal = must(Open(o.disk))
	check(o.Start([8]byte{1, 2, 3, 4, 5, 6, 7, 8}, false))
	for i := range books {
		b := &book{dir: fmt.Sprint("book", i), saved: []byte("header"), taken: []byte("header")}
		if i%2 == 0 {
			check(errors.Join(disk.WriteInPlace(o, b.log(), b.saved, true), disk.WriteInPlace(o, b.note(), noteOf(b.saved), true)))
		} else { // only the journal will make it durable
			b.saved, b.taken = nil, nil
			check(must(o.Create(b.log())).Close())
		}
		b.file, o.books = must(o.Open(b.log())), append(o.books, b)
	}
	for o.state != inUse {
		check(o.commit(0))
	}
	return o
}

func noteOf(log []byte) []byte { return fmt.Appendf(nil, "%09d", len(log)) }

// commit adds a line of about that size to each book, and makes it durable.
func (o *owner) commit(size int, books ...*book) (err error) {
	var batches []*disk.Batch
	books = slices.DeleteFunc(slices.Clone(books), func(b *book) bool {
		o.lines++
		line := fmt.Appendf(nil, "<%s %d %s>", b.dir, o.lines, strings.Repeat(strconv.Itoa(o.lines%10), size))
		if b.excess = b.excess && b.file.Truncate(int64(len(b.saved))) != nil; b.excess || b.file.Append(line, nil) != nil {
			return true
		}
		b.taken = append(slices.Clip(b.saved), line...)
		batches = append(batches, &disk.Batch{
			Appends: []disk.Append{{Name: b.log(), Offset: int64(len(b.saved)), Parts: [][]byte{line[:1], line[1:]}, Creates: len(b.saved) == 0}},
			Notes:   []disk.Note{{Name: b.note(), Content: noteOf(b.taken)}},
		})
		return false
	})
	chores := o.Plan(batches, func() int64 { return o.limit })
	var taken []*disk.Batch
	for i, b := range books {
		if batches[i].Taken = batches[i].Taken && !b.cut; batches[i].Taken {
			taken = append(taken, batches[i])
		}
	}
	var shared error
	_ = o.SyncAll(append(chores, disk.SyncFunc(func() error { shared = o.Write(taken); return shared })))
	for i, b := range books {
		failed := shared
		if !batches[i].Taken {
			if failed = b.file.Sync(); failed == nil && len(b.saved) == 0 {
				failed = o.SyncDir(b.dir)
			}
			if failed == nil {
				err = errors.Join(err, disk.WriteInPlace(o, b.note(), noteOf(b.taken), true))
			}
		}
		if b.excess, b.cut, err = failed != nil, failed != nil, errors.Join(err, failed); failed == nil {
			b.saved = b.taken
		}
	}
	return err
}

// verify says what is wrong with the books in a folder. A note may lag only if its write has failed.
func (o *owner) verify(fsys disk.FS, notesMayLag bool) error {
	for _, b := range o.books {
		log := contentOf(fsys, b.log())
		noted, _ := strconv.Atoi(string(contentOf(fsys, b.note())))
		switch {
		case !bytes.HasPrefix(log, b.saved):
			return fmt.Errorf("%s lacks some of the %d bytes that were saved, and has %d", b.log(), len(b.saved), len(log))
		case noted < len(b.saved) && !notesMayLag:
			return fmt.Errorf("%s covers %d of %d bytes", b.note(), noted, len(b.saved))
		case noted > len(b.saved) && (noted != len(b.taken) || !bytes.HasPrefix(log, b.taken)):
			return fmt.Errorf("%s shows a loss of what was never saved", b.note())
		}
	}
	return nil
}

// restart checks a folder before a replay, and after it and a power loss. It returns errLost if the journal says so.
func (o *owner) restart(d *memdisk.Disk, notesMayLag bool) error {
	j := must(Open(d))
	if j.Lost() {
		return errLost
	}
	if err := o.verify(j, notesMayLag); err != nil {
		return fmt.Errorf("before the replay: %w", err)
	}
	check(j.Start(o.salt, false))
	if d.PowerLoss(nil); slices.ContainsFunc(d.Files(), func(name string) bool { return strings.Contains(name, "journal") }) {
		return fmt.Errorf("the replay has left %q", d.Files())
	}
	return o.verify(d, notesMayLag)
}

var errLost = errors.New("the journal is lost")

func TestCommitOverManyFilesIsOneSync(t *testing.T) {
	o := newOwner(50)
	o.limit = 4 * maxZone
	for range 100 {
		check(o.commit(200, o.books...))
	}
	before, beside := o.disk.Syncs(), o.disk.Overlapped()
	for range 400 {
		check(o.commit(200, o.books...))
	}
	all, beside := o.disk.Syncs()-before, o.disk.Overlapped()-beside
	if all-beside != 400 || beside > 400*len(o.books)/16 {
		t.Fatalf("400 commits made %d syncs in turn, and %d beside them", all-beside, beside)
	}
}

// faults lists the single faults of a file, by name.
func faults(size int, hot []int) map[string]func([]byte) []byte {
	all := map[string]func([]byte) []byte{"none": slices.Clone[[]byte], "deleted": func([]byte) []byte { return nil }}
	edges := append([]int{0, labelSize, size/2 - 1, size / 2, size - 1, size}, hot...)
	for _, at := range edges {
		if at >= size {
			continue
		}
		all[fmt.Sprint("cut at ", at)] = func(b []byte) []byte { return b[:at] }
		all[fmt.Sprint("byte ", at)] = func(b []byte) []byte { b[at] ^= 0xff; return b }
		all[fmt.Sprint("page ", at/page)] = func(b []byte) []byte { clear(b[at/page*page:][:page]); return b }
		for _, to := range edges {
			if to > at {
				all[fmt.Sprint("zeros from ", at, " to ", to)] = func(b []byte) []byte { clear(b[at:to]); return b }
			}
		}
	}
	return all
}

func put(d *memdisk.Disk, name string, content []byte) {
	if check(d.Remove(name)); content != nil {
		check(disk.WriteInPlace(d, name, content, true))
	}
}

// Every commit of three generations is cut short by a power loss, with each subset of its sectors written.
func TestEveryCrashStateOfACommitKeepsWhatWasSaved(t *testing.T) {
	t.Parallel()
	const sector = 512
	for o := newOwner(2); o.generation < 4; {
		var old *memdisk.Disk
		saved := [][]byte{o.books[0].saved, o.books[1].saved}
		o.disk.SetHook(func(op memdisk.Op, name string) error {
			if old == nil && op == memdisk.OpWrite && strings.Contains(name, "journal") {
				old = o.disk.Clone()
			}
			return nil
		})
		check(o.commit(150, o.books...))
		name := zoneNames[o.generation%2]
		before, after := contentOf(old, name), contentOf(o.disk, name)
		var written []int
		for at := 0; at < len(after); at += sector {
			if !bytes.Equal(before[at:][:sector], after[at:][:sector]) {
				written = append(written, at)
			}
		}
		for subset := range 1 << len(written) {
			d, torn := old.Clone(), slices.Clone(before)
			for i, at := range written {
				if subset>>i&1 == 1 {
					copy(torn[at:], after[at:][:sector])
				}
			}
			for i, b := range o.books {
				if b.saved = saved[i]; subset == 1<<len(written)-1 {
					b.saved = b.taken
				}
			}
			d.PowerLoss(rand.New(rand.NewPCG(uint64(subset), uint64(o.lines))))
			put(d, name, torn)
			if err := o.restart(d, false); err != nil {
				t.Fatalf("line %d, with sectors %b of %d: %v", o.lines, subset, written, err)
			}
		}
	}
}

// After a power loss the journal has the only copy. A bad byte or page costs nothing, and nothing worse goes unnoticed.
func TestEveryFaultAfterAPowerLossIsHarmlessOrShows(t *testing.T) {
	t.Parallel()
	for o := newOwner(2); o.generation < 4; {
		from := int(o.current().end)
		check(o.commit(500, o.books...))
		z := o.current()
		to, half := int(z.end), int(z.half)
		from = min(from, to-1)
		for _, name := range zoneNames {
			for fault, harm := range faults(2*half, []int{from, to - 1, half + from, half + to}) {
				d := o.disk.Clone()
				d.PowerLoss(nil)
				put(d, name, harm(contentOf(d, name)))
				slight := fault == "none" || strings.HasPrefix(fault, "byte") || strings.HasPrefix(fault, "page")
				if err := o.restart(d, false); err != nil && (slight || !errors.Is(err, errLost)) {
					t.Fatalf("line %d, %s %s: %v", o.lines, name, fault, err)
				}
			}
		}
		d := o.disk.Clone()
		d.PowerLoss(nil)
		put(d, markerName, nil)
		check(o.restart(d, false))
	}
}

// replace writes a book anew with other content, as a rewrite of the outbox does.
func (o *owner) replace(b *book) {
	o.lines++
	content := fmt.Appendf(nil, "header %d", o.lines)
	check(disk.WriteInPlace(o, b.log()+".new", content, true))
	check(errors.Join(o.Rename(b.log()+".new", b.log()), o.SyncDir(b.dir), disk.WriteInPlace(o, b.note(), noteOf(content), true)))
	*b = book{dir: b.dir, file: must(o.Open(b.log())), saved: content, taken: content}
}

func TestNoFailureOrCrashLosesACommit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		rng := rand.New(rand.NewPCG(seed, 0))
		o, failing := newOwner(1+rng.IntN(3)), []float64{0, 0.003, 0.03}[seed%3]
		var stuck string
		hook := func(op memdisk.Op, name string) error {
			if rng.IntN(20) == 0 {
				d := o.disk.Clone()
				if rng.IntN(3) > 0 {
					d.PowerLoss(rng)
				}
				if rng.IntN(2) == 0 { // and again during the replay
					ops := rng.IntN(40)
					j := must(Open(d))
					d.SetHook(func(memdisk.Op, string) (err error) {
						if ops--; ops < 0 {
							err = fs.ErrClosed
						}
						return err
					})
					_ = j.Start(o.salt, false)
					d.SetHook(nil)
					d.PowerLoss(rng)
				}
				if err := o.restart(d, failing > 0); err != nil {
					t.Fatalf("seed %d, line %d, before %s of %s: %v", seed, o.lines, op, name, err)
				}
			}
			if rng.Float64() >= failing && (name != stuck || op != memdisk.OpSync) {
				return nil
			}
			if op == memdisk.OpSync {
				o.disk.DropWrites(name)
			}
			return []error{fs.ErrInvalid, disk.ErrFull}[rng.IntN(2)]
		}
		for range 150 {
			o.disk.SetHook(hook)
			switch b := o.books[rng.IntN(len(o.books))]; rng.IntN(50) {
			case 0:
				_ = o.Scrub(b.dir)
			case 1:
				o.disk.SetHook(nil)
				if o.state == spoiled {
					check(o.Empty())
				}
				o.replace(b)
			case 2:
				o.limit = 4 * minZone << rng.IntN(3)
			case 3:
				if stuck = ""; failing > 0 && rng.IntN(2) == 0 {
					stuck = b.log()
				}
			default:
				o.rest = min(o.rest, 2)
				_ = o.commit(rng.IntN(1+rng.IntN(5000)), o.books[rng.IntN(len(o.books)):]...)
			}
		}
	}
}

func TestScrubLeavesNoTextOfItsFolder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		rng, o := rand.New(rand.NewPCG(seed, 0)), newOwner(2)
		for range 1 + rng.IntN(60) {
			check(o.commit(rng.IntN(1+rng.IntN(5000)), o.books[rng.IntN(2):]...))
		}
		check(o.Scrub(o.books[0].dir))
		d := o.disk.Clone()
		d.PowerLoss(nil)
		for _, name := range zoneNames {
			if bytes.Contains(contentOf(d, name), []byte("<book0")) {
				t.Fatalf("seed %d: %s has some", seed, name)
			}
		}
		check(o.restart(d, false))
	}
}

func TestFileThatCannotBeSyncedHoldsUpNoOther(t *testing.T) {
	o := newOwner(2)
	check(o.commit(100, o.books...))
	o.disk.SetHook(func(_ memdisk.Op, name string) (err error) {
		if name == o.books[0].log() {
			err = fs.ErrInvalid
		}
		return err
	})
	for range 100 {
		check(o.commit(1000, o.books[1]))
	}
	o.replace(o.books[1])
	d := o.disk.Clone()
	d.PowerLoss(nil)
	check(o.restart(d, false))
}

func TestFullDiskIsReadAsIfReplayedUntilItHasRoom(t *testing.T) {
	o := newOwner(2)
	b := o.books[1]
	check(o.commit(100, b))
	o.disk.PowerLoss(nil)
	o.disk.SetFull(true)
	o.Journal = must(Open(o.disk))
	if err := o.Start([8]byte{1}, false); !errors.Is(err, disk.ErrFull) {
		t.Fatal(err)
	}
	if check(o.verify(o, false)); len(must(o.List(b.dir))) != 1 {
		t.Fatal("the log is not listed")
	}
	if b.file = must(o.Open(b.log())); !errors.Is(b.file.Append([]byte("x"), nil), disk.ErrFull) {
		t.Fatal("the append works")
	}
	o.disk.SetFull(false)
	check(o.commit(100, b))
	o.disk.PowerLoss(nil)
	check(o.verify(o.disk, false))
}

func TestJournalThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	o := newOwner(1)
	check(o.commit(100, o.books...))
	o.disk.SetHook(func(op memdisk.Op, _ string) (err error) {
		if op == memdisk.OpRead {
			err = fs.ErrInvalid
		}
		return err
	})
	if _, err := Open(o.disk); !errors.Is(err, fs.ErrInvalid) {
		t.Fatal(err)
	}
}
