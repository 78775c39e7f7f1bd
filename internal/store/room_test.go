package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/disk/reserve"
)

// volume is a disk of some size.
type volume struct {
	*memdisk.Disk
	size int64
}

type volumeFile struct {
	disk.File
	on *volume
}

func (v *volume) Open(name string) (disk.File, error) {
	file, err := v.Disk.Open(name)
	return volumeFile{file, v}, err
}

func (v *volume) Create(name string) (disk.File, error) {
	file, err := v.Disk.Create(name)
	return volumeFile{file, v}, err
}

func (f volumeFile) Append(head, shared []byte) error {
	if f.on.Usage()+int64(len(head)+len(shared)) > f.on.size {
		return disk.ErrFull
	}
	return f.File.Append(head, shared)
}

func TestHistoryIsTrimmedFromAFullDisk(t *testing.T) {
	for name, c := range map[string]struct {
		size, payload int
		before, after Limits
		restarts      bool
	}{
		"by age":                   {2 << 20, 1000, Limits{Age: time.Hour}, Limits{Age: time.Hour}, false},
		"short messages, restart":  {4 << 20, 10, Limits{Age: time.Hour}, Limits{Age: time.Hour}, true},
		"a first limit, once full": {24 << 20, 4000, Limits{}, Limits{Bytes: 12 << 20}, false},
	} {
		t.Run(name, func(t *testing.T) {
			var a author
			var now time.Duration
			v := &volume{memdisk.New(), int64(c.size)}
			start := func() *Store {
				s, err := Open(v, testDir, Options{Channel: testChannel, Wall: func() time.Time { return testEpoch.Add(now) }, Reserve: reserve.New(v)})
				must(t, err)
				return s
			}
			s := start()
			must(t, s.Retain(c.before))
			var first wire.ID
			for err := error(nil); !errors.Is(err, disk.ErrFull); _ = s.Flush() {
				b := a.solo(c.payload, s.Heads()...)
				if err = s.Append(b); a.count == 1 {
					first = b.ID
				}
			}
			v.size = v.Usage() // another program takes the rest
			if now += 2 * time.Hour; c.restarts {
				s = start()
			}
			for range 10 { // the engine's probes, with a neighbour that goes on offering messages
				c.after.UpTo = s.End().Index
				must(t, s.Retain(c.after))
				_ = s.Append(a.solo(c.payload, s.Heads()...))
				s.Probe()
				_ = s.Flush()
			}
			if s.Fault() != nil || s.Lookup(first) != Forgotten && s.Lookup(first) != Unsure {
				t.Fatalf("the first message is %v, and the fault is %v", s.Lookup(first), s.Fault())
			}
			must(t, s.Append(a.solo(c.payload, s.Heads()...)))
		})
	}
}

func TestKeysOfTrimmedMessagesYieldToABudget(t *testing.T) {
	const count, beside = 14_000, 400 << 10
	for _, limits := range []Limits{{Bytes: 200 << 10}, {Bytes: 200 << 10, Beside: beside}} {
		p := newPhone(t, limits)
		for i := range count {
			b := p.author.solo(1, p.Heads()...)
			must(t, errors.Join(p.Save(b, fmt.Sprint(i)), p.Append(b)))
			if p.Confirm(b.ID); i%100 == 99 {
				p.settle()
			}
		}
		p.reopen()
		kept := keptKeys
		if limits.Beside > 0 {
			kept = max(fewestKeys, count-int(p.First().Index))
			if got := p.Bytes() - p.LogBytes(); got > beside+2*minGarbage {
				t.Fatalf("%d bytes beside the log", got)
			}
		}
		for i := count - kept; i < count; i++ {
			if _, found, err := p.Recall(fmt.Sprint(i), []byte{0}); !found {
				t.Fatalf("key %d is gone, and the log starts after %d: %v", i, p.First().Index, err)
			}
		}
	}
}
