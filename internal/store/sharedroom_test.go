package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/disk/reserve"
	"kestrel.example/skein/internal/unmet"
)

// neighbours opens stores that share a volume and its reserve. The first author's key is theirs.
func neighbours(t *testing.T, v *volume, count int) (stores []*Store) {
	shared, key := reserve.New(v), new(author).solo(1).Publisher
	for i := range count {
		s, err := Open(v, fmt.Sprint("channel", i), Options{Channel: testChannel, Author: key, Reserve: shared})
		must(t, err)
		stores = append(stores, s)
	}
	return stores
}

func TestOtherChannelCannotTakeTheRoomOfAnOutbox(t *testing.T) {
	for _, payload := range []int{20, 4000, 60_000} {
		var own, other author
		stores := neighbours(t, &volume{memdisk.New(), 8 << 20}, 2)
		s, busy := stores[0], stores[1]
		busy.options.Author[0]++
		takeAll := func() {
			for busy.Append(other.solo(1000, busy.Heads()...)) == nil {
				_ = busy.Flush()
			}
		}
		for next := own.solo(payload); s.Save(next, fmt.Sprint(own.count)) == nil; next = own.solo(payload, next.ID) {
			_ = s.Flush()
		}
		takeAll()
		saved := len(s.Outbox())
		for _, b := range s.Outbox() {
			if err := s.Append(b); err != nil {
				t.Fatalf("of %d bytes: message %d of %d: %v", payload, b.ID.Height, saved, err)
			}
			_ = s.Flush()
			takeAll()
		}
		for len(s.Outbox()) > 0 {
			s.Confirm(s.Outbox()[0].ID)
		}
		for range 3 {
			takeAll()
			s.Probe()
			if _ = s.Flush(); s.outbox.Garbage == 0 {
				break
			}
		}
		if err := s.Save(own.solo(payload, s.Heads()...), "next"); err != nil {
			t.Fatalf("of %d bytes: after all are confirmed: %v", payload, err)
		}
	}
}

func TestFirstLimitFreesAFullDiskOfFewSegments(t *testing.T) {
	for _, c := range []struct{ channels, size, keptPercent int }{{1, 5 << 20, 60}, {1, 2 << 20, 95}, {1, 20 << 20, 90}, {8, 40 << 20, 60}} {
		var a author
		v := &volume{memdisk.New(), int64(c.size)}
		stores := neighbours(t, v, c.channels)
		for err := error(nil); !errors.Is(err, disk.ErrFull); {
			for _, s := range stores {
				s.options.Author = [32]byte{1}
				err = s.Append(a.solo(20_000, s.Heads()...))
				_ = s.Flush()
			}
		}
		v.size = v.Usage()
		limit := stores[0].LogBytes() * int64(c.keptPercent) / 100
		for range 10 {
			for _, s := range stores {
				must(t, s.Retain(Limits{Bytes: limit, UpTo: s.End().Index}))
				s.Probe()
				_ = s.Flush()
			}
		}
		for _, s := range stores {
			if s.LogBytes() > limit || s.LogBytes() < limit*7/10 {
				t.Fatalf("%v: the log takes %d bytes under a limit of %d, and the fault is %v", c, s.LogBytes(), limit, s.Fault())
			}
		}
		must(t, stores[0].Append(a.solo(20_000, stores[0].Heads()...)))
	}
}

func TestLogAtItsByteLimitHoldsBackNoCopyOfItself(t *testing.T) {
	const limit = 2 << 20
	var a author
	v := &volume{memdisk.New(), 1 << 30}
	s := neighbours(t, v, 1)[0]
	s.options.Author[0]++
	for i := range 2000 {
		must(t, errors.Join(s.Append(a.solo(4000, s.Heads()...)), s.Flush()))
		if i < 1500 {
			continue
		}
		for range 3 {
			must(t, errors.Join(s.Retain(Limits{Bytes: limit, UpTo: s.End().Index}), s.Flush()))
		}
		if v.Usage() > limit*3/2 {
			t.Fatalf("after %d messages, %d bytes are on disk", i, v.Usage())
		}
	}
}

// greedy is a volume on which another program takes all room that is free once a file has been removed.
type greedy struct{ *volume }

func (g greedy) Remove(name string) error {
	defer func() { g.size = g.Usage() }()
	return g.volume.Remove(name)
}

func TestRewriteThatCannotFitGivesNoRoomAway(t *testing.T) {
	var a author
	v := &volume{memdisk.New(), 1 << 30}
	next := a.solo(20_000)
	s, err := Open(greedy{v}, testDir, Options{Channel: testChannel, Author: next.Publisher, Reserve: reserve.New(v)})
	must(t, err)
	for range 200 {
		must(t, errors.Join(s.Save(next, ""), s.Flush()))
		next = a.solo(20_000, next.ID)
	}
	v.size = v.Usage()
	for len(s.Outbox()) > 0 {
		b := s.Outbox()[0]
		if err := s.Append(b); err != nil {
			t.Fatalf("with %d left: %v", len(s.Outbox()), err)
		}
		s.Confirm(b.ID)
		_ = s.Flush()
	}
}

func TestShortAgeLimitLeavesTheDiskToTheLog(t *testing.T) {
	const size = 2 << 20
	var a author
	var now time.Duration
	v := &volume{memdisk.New(), size}
	s, err := Open(v, testDir, Options{Channel: testChannel, Wall: func() time.Time { return testEpoch.Add(now) }, Reserve: reserve.New(v)})
	must(t, err)
	for round := range 3 {
		for range 3 {
			must(t, s.Retain(Limits{Age: 20 * time.Second, UpTo: s.End().Index}))
			s.Probe()
			_ = s.Flush()
		}
		if s.Fault() != nil || s.First() != s.End() {
			t.Fatalf("before burst %d, the log goes from %v to %v, and the fault is %v", round, s.First(), s.End(), s.Fault())
		}
		for s.Append(a.solo(1000, s.Heads()...)) == nil {
			_ = s.Flush()
			must(t, s.Retain(Limits{Age: 20 * time.Second, UpTo: s.End().Index}))
		}
		if s.LogBytes() < size*2/3 {
			t.Fatalf("burst %d finds the disk full with %d bytes of log", round, s.LogBytes())
		}
		now += 30 * time.Second
	}
}

func TestByteLimitInPlaceOfAnAgeLimitFreesAFullDisk(t *testing.T) {
	for _, size := range []int64{2 << 20, 4 << 20, 30 << 20} {
		for _, limit := range []int64{100 << 10, size / 4, size / 2} {
			var a author
			v := &volume{memdisk.New(), size}
			s := neighbours(t, v, 1)[0]
			s.options.Author[0]++
			for s.Retain(Limits{Age: time.Minute, UpTo: s.End().Index}) == nil && s.Append(a.solo(10_000, s.Heads()...)) == nil {
				_ = s.Flush()
			}
			v.size = v.Usage()
			for range 10 {
				must(t, s.Retain(Limits{Bytes: limit, UpTo: s.End().Index}))
				s.Probe()
				_ = s.Flush()
			}
			if s.LogBytes() > limit || s.LogBytes() < limit*7/10 {
				t.Errorf("of %d: the log takes %d bytes under a limit of %d, and the fault is %v", size, s.LogBytes(), limit, s.Fault())
			}
		}
	}
}

// contested is a volume on which another program at once takes the room that a file gives up.
type contested struct{ *volume }

type contestedFile struct {
	disk.File
	on *volume
}

func (c contested) Open(name string) (disk.File, error) {
	file, err := c.volume.Open(name)
	return contestedFile{file, c.volume}, err
}

func (f contestedFile) Truncate(size int64) error {
	f.on.size -= max(0, f.Size()-size)
	return f.File.Truncate(size)
}

func TestSavedMessagesBesideAProgramThatWinsAllFreedRoom(t *testing.T) {
	const saved = 20
	var a author
	v := &volume{memdisk.New(), 1 << 30}
	next := a.solo(20_000)
	s, err := Open(v, testDir, Options{Channel: testChannel, Author: next.Publisher, Reserve: reserve.New(contested{v})})
	must(t, err)
	for range saved {
		must(t, errors.Join(s.Save(next, ""), s.Flush()))
		next = a.solo(20_000, next.ID)
	}
	confirm := func() (left int) {
		for len(s.Outbox()) > 0 && s.Append(s.Outbox()[0]) == nil {
			s.Confirm(s.Outbox()[0].ID)
			_ = s.Flush()
		}
		return len(s.Outbox())
	}
	v.size = v.Usage()
	left := confirm()
	unmet.Bound(t, left == 0, "%d of %d messages stay unconfirmed on the full disk, want none", left, saved)
	v.size = 1 << 30
	if left := confirm(); left > 0 || s.End().Index != saved {
		t.Fatalf("once there is room, %d stay unconfirmed and the log has %d of %d", left, s.End().Index, saved)
	}
}
