package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/disk/reserve"
	"kestrel.example/skein/internal/store/outfile"
	"kestrel.example/skein/internal/store/past"
)

// cramped is a store with an age limit, on a disk that can come to give no room, whatever is freed.
type cramped struct {
	*poster
	full    bool
	now     time.Duration
	bundles []*wire.Bundle
}

// noReserve is a Reserve that has nothing to give.
type noReserve struct{}

func (noReserve) Hold(string, int64) error                  { return nil }
func (noReserve) Owe(string, int64)                         {}
func (noReserve) Draw(_, _ int64, write func() error) error { return write() }
func (noReserve) Lend(work func() error) error              { return work() }

const firstSaved = 50

// newCramped logs posts 1 to 60, a minute apart. The last of them are in no sealed segment. Those from firstSaved on are
// also in the outbox's files, as confirmed.
func newCramped(t *testing.T) *cramped {
	c := &cramped{poster: newPoster(t)}
	c.restart()
	for post := 1; post <= 60; post++ {
		b := c.try(post, c.Heads()...)
		own := b.ID
		if post >= firstSaved {
			must(t, c.Save(b, strconv.Itoa(post)))
		}
		if post%3 == 0 {
			b = pack(c.Heads(), b)
		}
		c.bundles = append(c.bundles, c.add(b))
		c.Confirm(own)
		c.pass(time.Minute)
	}
	return c
}

func (c *cramped) restart() {
	c.count++
	d := noGrowth{c.disk, &c.full}
	wall := func() time.Time { return testEpoch.Add(c.now) }
	var err error
	c.Store, err = Open(d, testDir, Options{Channel: testChannel, Author: wire.KeyOf(testKey), Salt: uint64(c.count), Wall: wall, Reserve: reserve.New(d)})
	must(c.T, err)
}

// pass lets time pass, and does what the engine does in a few seconds.
func (c *cramped) pass(d time.Duration) {
	c.now += d
	for range 6 {
		_ = c.Retain(Limits{Age: time.Hour, UpTo: c.End().Index, Proven: c.End().Index})
		c.Probe()
		_ = c.Flush()
	}
}

// check sees that the log is the end of all that was logged, and that the store knows the rest.
func (c *cramped) check(heads []wire.ID, positions []line) {
	c.Helper()
	gone := c.First().Index
	same(c.T, "heads", c.Heads(), heads)
	same(c.T, "log", readAll(c.T, c.Store), positions[gone:])
	for i, b := range c.bundles {
		if !c.Had(b.ID) || !c.Had(b.Messages[0].ID) || !errors.Is(c.Append(b), ErrDelivered) {
			c.Fatalf("%v is %v", b.ID, c.Lookup(b.ID))
		}
		if _, err := c.Read(positions[i].position, nil); uint64(i+1) < gone && !errors.Is(err, ErrTrimmed) {
			c.Fatalf("a read after %v gives %v", positions[i].position, err)
		}
	}
	for post := firstSaved; post <= len(c.bundles); post++ {
		m := &c.bundles[post-1].Messages[0]
		if id, _, err := c.Recall(strconv.Itoa(post), m.Payload); id != m.ID || len(c.Outbox()) > 0 || c.Losses().Messages > 0 {
			c.Fatalf("key %d gives %v: %v; the outbox has %v, and has lost %d", post, id, err, idsOf(c.Outbox()), c.Losses().Messages)
		}
	}
	if forgotten := c.Forgotten(); c.Watermark() > 0 || c.WholeFrom() > 0 || gone > 0 && !forgotten.Reached(&c.bundles[gone-1].Messages[0]) {
		c.Fatalf("its horizon is %d, and it is whole from %d", c.Watermark(), c.WholeFrom())
	}
}

func (c *cramped) filesWithText() []string {
	return slices.DeleteFunc(c.disk.Files(), func(name string) bool { return !bytes.Contains(contentOf(c.T, c.disk, name), []byte("<post ")) })
}

func (c *cramped) stubFiles() []string {
	return slices.DeleteFunc(c.disk.Files(), func(name string) bool { return path.Ext(name) != past.StubSuffix })
}

func TestHistoryExpiresOnADiskThatGivesNoRoom(t *testing.T) {
	c := newCramped(t)
	heads, log := slices.Clone(c.Heads()), readAll(t, c.Store)
	c.full = true
	for minutes := 1; minutes <= 80; minutes++ {
		if c.pass(time.Minute); minutes%7 == 0 {
			c.disk.PowerLoss(nil)
			c.restart()
		}
		if c.check(heads, log); int(c.First().Index) < min(60, minutes-15) {
			t.Fatalf("after %d minutes the log starts at %v", minutes, c.First())
		}
	}
	same(t, "the files with text", c.filesWithText(), nil)

	// With room again, an ordinary trim takes over from the stubs.
	c.full = false
	c.pass(0)
	c.expect(c.post(1), true)
	c.expect(c.post(61), false)
	c.pass(2 * time.Hour)
	c.restart()
	same(t, "stubs", c.stubFiles(), nil)
	c.expect(c.post(60), true)
	if !c.Had(c.bundles[0].ID) || c.Watermark() > 0 {
		t.Fatalf("the first message is %v", c.Lookup(c.bundles[0].ID))
	}
}

func TestTrimmingInPlaceSurvivesACrashOrAFailureAtEachStep(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			c := newCramped(t)
			heads, log, rng := slices.Clone(c.Heads()), readAll(t, c.Store), seeded(seed)
			var wrecks []*memdisk.Disk
			c.disk.SetHook(func(op memdisk.Op, _ string) error {
				if op != memdisk.OpRead && op != memdisk.OpOpen {
					wrecks = append(wrecks, c.disk.Clone())
				}
				if seed >= 3 && rng.IntN(25) == 0 {
					return errInjected
				}
				return nil
			})
			c.full = true
			for try := 0; len(c.filesWithTextCalmly()) > 0; try++ {
				if c.pass(2 * time.Hour); try > 200 {
					t.Fatal("text is left:", c.Fault())
				}
			}
			for i, wreck := range wrecks {
				if c.disk = wreck; i%3 > 0 {
					wreck.PowerLoss(rng)
				}
				c.restart()
				c.check(heads, log)
				c.pass(2 * time.Hour)
				c.pass(0)
				c.check(heads, log)
				same(t, fmt.Sprint("the files with text after crash ", i), c.filesWithText(), nil)
			}
		})
	}
}

// filesWithTextCalmly looks at a copy, which has no hook.
func (c *cramped) filesWithTextCalmly() []string {
	return (&cramped{poster: &poster{T: c.T, disk: c.disk.Clone()}}).filesWithText()
}

func TestErasingTheOutboxKeepsWhatIsUnconfirmed(t *testing.T) {
	c := newCramped(t)
	unsent := c.solo(10, c.Heads()...)
	must(t, errors.Join(c.Save(unsent, "unsent"), c.Flush()))
	c.full = true
	c.pass(2 * time.Hour)
	c.pass(0)
	same(t, "the files with text", c.filesWithText(), nil)
	for _, gone := range []string{outfile.Name, outfile.SpareName} {
		d := c.disk.Clone()
		must(t, d.Remove(c.path(gone)))
		s := open(t, d, 2)
		if same(t, "outbox", idsOf(s.Outbox()), []wire.ID{unsent.ID}); s.Losses().Messages > 0 {
			t.Fatal(s.Losses())
		}
	}
}

func TestBackupHasTheStubsThatAreYetToBeWritten(t *testing.T) {
	c := newCramped(t)
	heads, log := slices.Clone(c.Heads()), readAll(t, c.Store)
	c.full = true
	c.pass(15 * time.Minute)
	c.now += 20 * time.Minute
	must(t, c.Retain(Limits{Age: time.Hour, UpTo: c.End().Index, Proven: c.End().Index}))
	for len(c.retention.unwritten) == 0 {
		c.Probe()
		commit := c.Begin()
		c.Finish(commit, commit.Run())
	}
	first, backup := c.First(), memdisk.New()
	images, err := c.Freeze()
	must(t, err)
	c.pass(0)
	for _, m := range images {
		must(t, m.Visit(c.disk, func(name string, _ int64, content io.Reader) error {
			data, err := io.ReadAll(content)
			put(t, backup, name, data)
			return err
		}))
	}
	c.disk, c.full = backup, false
	if c.restart(); c.First() != first {
		t.Fatalf("the backup starts at %v, and the log at %v", c.First(), first)
	}
	c.check(heads, log)
}

// A snapshot of such a volume holds the old blocks, so even an overwrite needs room.
func TestDiskThatTakesNoOverwriteKeepsItsLogWhole(t *testing.T) {
	c := newCramped(t)
	heads, log := slices.Clone(c.Heads()), readAll(t, c.Store)
	c.disk.SetFull(true)
	if c.pass(2 * time.Hour); c.Fault() == nil || c.First().Index > 0 {
		t.Fatalf("the log starts at %v, and the fault is %v", c.First(), c.Fault())
	}
	c.restart()
	c.check(heads, log)
	c.disk.SetFull(false)
	c.pass(2 * time.Hour)
	same(t, "the files with text", c.filesWithText(), nil)
}

// A torn stub is a damaged log. With its index that costs nothing. Without, the log is cut there, which the store must report.
func TestTornStubIsDamage(t *testing.T) {
	c := newCramped(t)
	c.full = true
	var torn []*memdisk.Disk
	c.disk.SetHook(func(op memdisk.Op, name string) error {
		if op == memdisk.OpTruncate && path.Ext(name) == past.StubSuffix {
			torn = append(torn, c.disk.Clone())
			must(t, torn[len(torn)-1].Corrupt(name, 30))
		}
		return nil
	})
	end, sealed := c.End(), c.sealed
	c.pass(2 * time.Hour)
	if len(torn) <= sealed {
		t.Fatalf("there are %d stubs of %d sealed segments", len(torn), sealed)
	}
	for i, wreck := range torn {
		c.disk, c.full = wreck, false
		c.restart()
		if whole := c.End() == end; !whole && (i < sealed || !c.Losses().Read) {
			t.Fatalf("with stub %d torn the log ends at %v, and its losses are %+v", i, c.End(), c.Losses())
		}
		c.pass(3 * time.Hour)
		c.pass(0)
		if i < sealed && (!c.Had(c.bundles[0].ID) || c.Watermark() > 0 || len(c.filesWithText()) > 0) {
			t.Fatalf("with stub %d torn the horizon is %d, and text is left in %v", i, c.Watermark(), c.filesWithText())
		}
	}
}
