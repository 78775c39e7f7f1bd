package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/disk/reserve"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/outfile"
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
		kept := keyring.MostKept
		if limits.Beside > 0 {
			kept = max(keyring.FewestKept, count-int(p.First().Index))
			if got := p.Bytes() - p.LogBytes(); got > beside+2*outfile.MinGarbage {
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

func TestOutboxThatFillsTheDiskIsLoggedAndFreed(t *testing.T) {
	for name, c := range map[string]struct {
		payload, packed int
		logsAtOnce      bool
		restarts        bool
	}{
		"unsent":              {payload: 4000, packed: 1},
		"unsent, packed":      {payload: 4000, packed: 8},
		"unsent, restart":     {payload: 4000, packed: 8, restarts: true},
		"unsent and short":    {payload: 20, packed: 100},
		"logged, unconfirmed": {payload: 4000, packed: 1, logsAtOnce: true},
		"logged and short":    {payload: 20, packed: 1, logsAtOnce: true, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			var a author
			v := &volume{memdisk.New(), 4 << 20}
			next := a.solo(c.payload)
			start := func() *Store {
				s, err := Open(v, testDir, Options{Channel: testChannel, Author: next.Publisher, Reserve: reserve.New(v)})
				must(t, err)
				return s
			}
			s := start()
			var saved []*wire.Bundle
			for ; s.Save(next, fmt.Sprint(a.count)) == nil; next = a.solo(c.payload, next.ID) {
				if saved = append(saved, next); c.logsAtOnce {
					_ = s.Append(next) // it is tried again below
				}
				_ = s.Flush()
			}
			if v.size = v.Usage(); c.restarts { // another program takes the rest
				s = start()
			}
			for part := range slices.Chunk(saved, c.packed) {
				b := part[0]
				if c.packed > 1 {
					b = pack(s.Heads(), part...)
				}
				if !s.Has(b.ID) {
					_ = s.Append(b) // the last few may have to wait for the rewrite
				}
				_ = s.Flush()
			}
			for range 3 {
				for _, b := range saved {
					if s.Has(b.ID) || s.Append(b) == nil {
						s.Confirm(b.ID)
					}
				}
				_ = s.Append(a.solo(4000, s.Heads()...)) // a neighbour's, which finds the disk full
				s.Probe()
				_ = s.Flush()
			}
			if len(s.Outbox()) > 0 || s.Fault() != nil {
				t.Fatalf("%d of %d are left in the outbox, and the fault is %v", len(s.Outbox()), len(saved), s.Fault())
			}
			must(t, s.Save(next, "next"))
		})
	}
}
