package store

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/outfile"
)

// payloadSize is about the mean of Kestrel's payloads.
const payloadSize = 100

// unsigned returns a message without the cost of signing it. The store checks no signature.
func (a *author) unsigned(b *testing.B, deps []wire.ID) *wire.Bundle {
	a.count++
	raw := append(wire.AppendIDs([]byte{1}, deps), make([]byte, len(wire.Key{}))...)
	raw = append(binary.BigEndian.AppendUint32(raw, a.count), payloadSize)
	solo, err := wire.Parse(testChannel, append(raw, make([]byte, payloadSize+ed25519.SignatureSize)...))
	must(b, err)
	return solo
}

// stream makes a channel's bundles. Authors are four bundles behind, and the late ones 600.
type stream struct {
	author
	perBundle, late int
	ids             []wire.ID
}

func (s *stream) behind(n int) []wire.ID {
	if len(s.ids) == 0 {
		return nil
	}
	return s.ids[max(0, len(s.ids)-n):][:1]
}

func (s *stream) next(b *testing.B) *wire.Bundle {
	bundle := s.unsigned(b, s.behind(1))
	if s.perBundle > 1 {
		solos := make([]*wire.Bundle, s.perBundle)
		for i := range solos {
			if solos[i] = s.unsigned(b, s.behind(4)); i < s.late {
				solos[i] = s.unsigned(b, s.behind(600))
			}
		}
		bundle = pack(s.behind(1), solos...)
	}
	s.ids = append(s.ids, bundle.ID)
	return bundle
}

// BenchmarkHistory times each query at random places in histories on the real disk, in the page cache.
func BenchmarkHistory(b *testing.B) {
	for _, perBundle := range []int{15, 1} {
		for _, messages := range []int{18_000, 180_000, 1_800_000} {
			b.Run(fmt.Sprintf("bundle=%d/messages=%d", perBundle, messages), func(b *testing.B) {
				newHistory(b, perBundle, messages).run(b)
			})
		}
	}
}

type history struct {
	disk      *disk.Dir
	bundles   []wire.ID
	messages  []wire.ID  // one of each bundle
	positions []Position // one of each bundle
}

func newHistory(b *testing.B, perBundle, messages int) *history {
	d, err := disk.OS(b.TempDir())
	must(b, err)
	h, source, s := &history{disk: d}, stream{perBundle: perBundle}, open(b, d, 1)
	for i := range messages / perBundle {
		bundle := source.next(b)
		must(b, s.Append(bundle))
		h.messages, h.positions = append(h.messages, bundle.Messages[0].ID), append(h.positions, s.active().End.Last)
		if i%1000 == 0 {
			must(b, s.Flush())
		}
	}
	must(b, s.Flush())
	must(b, s.Close())
	h.bundles = source.ids
	return h
}

func heap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

func (h *history) run(b *testing.B) {
	before := heap()
	s, rng := open(b, h.disk, 2), seeded(1)
	held := heap() - before
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			must(b, open(b, h.disk, 3).Close())
		}
		b.ReportMetric(held/1024, "KiB-held")
	})
	count, refs, entries := len(h.bundles), make([]wire.ID, 0, 100), make([]Entry, 0, 100)
	for _, query := range []struct {
		name string
		ask  func(i int) bool
	}{
		{"HasRecent", func(i int) bool { return s.Has(h.messages[count-1-i%4]) }},
		{"Has1000Back", func(i int) bool { return s.Has(h.messages[count-1000-i%100]) }},
		{"Has", func(i int) bool { return s.Has(h.messages[i]) }},
		{"HasNot", func(i int) bool { return !s.Has(wire.ID{Height: h.messages[i].Height}) }},
		{"Get", func(i int) bool { return s.Get(h.bundles[i]) != nil }},
		{"List100", func(i int) bool { ids, _ := s.List(h.bundles[i], s.Top()+1, refs); return len(ids) == cap(refs) }},
		{"Read100", func(i int) bool { got, _ := s.Read(h.positions[i], entries); return len(got) == cap(entries) }},
	} {
		b.Run(query.name, func(b *testing.B) {
			for b.Loop() {
				if i := rng.IntN(count - 100); !query.ask(i) {
					b.Fatalf("wrong answer at %d", i)
				}
			}
		})
	}
	must(b, s.Close())
	must(b, h.disk.Close())
}

// BenchmarkDeliver is a simulated phone's work for one bundle: Append, a commit and Read. Many stores
// take turns, so that none stays in the processor's cache.
func BenchmarkDeliver(b *testing.B) {
	for _, shape := range []stream{{perBundle: 1}, {perBundle: 15}, {perBundle: 50}, {perBundle: 15, late: 4}} {
		b.Run(fmt.Sprintf("bundle=%d/late=%d", shape.perBundle, shape.late), func(b *testing.B) {
			bundles := make([]*wire.Bundle, 700)
			for i := range bundles {
				bundles[i] = shape.next(b)
			}
			stores, entries := make([]*Store, 1000), make([]Entry, 0, 64)
			before := heap()
			b.ResetTimer()
			for range b.N {
				for i := range stores {
					stores[i] = open(b, memdisk.New(), 1)
				}
				for _, bundle := range bundles {
					for _, s := range stores {
						deliver(b, s, bundle, entries)
					}
				}
			}
			b.StopTimer()
			pairs := float64(len(bundles) * len(stores))
			b.ReportMetric(float64(b.Elapsed())/pairs/float64(b.N), "ns/bundle")
			b.ReportMetric((heap()-before)/pairs, "B-held/bundle")
			runtime.KeepAlive(stores)
			runtime.KeepAlive(bundles)
		})
	}
}

func deliver(b *testing.B, s *Store, bundle *wire.Bundle, entries []Entry) {
	end := s.End()
	appended, flushed := s.Append(bundle), s.Flush()
	if got, err := s.Read(end, entries); len(got) != len(bundle.Messages) {
		b.Fatal(appended, flushed, err)
	}
}

// BenchmarkCommit is the same on the real disk, beside a bare write and sync of the same bundle.
func BenchmarkCommit(b *testing.B) {
	source, entries := stream{perBundle: 15}, make([]Entry, 0, 64)
	b.Run("store", func(b *testing.B) {
		d, err := disk.OS(b.TempDir())
		must(b, err)
		for s := open(b, d, 1); b.Loop(); {
			deliver(b, s, source.next(b), entries)
		}
		must(b, d.Close())
	})
	b.Run("bare", func(b *testing.B) {
		file, err := os.CreateTemp(b.TempDir(), "")
		must(b, err)
		for b.Loop() {
			_, err := file.Write(source.next(b).Raw)
			must(b, err)
			must(b, file.Sync())
		}
		must(b, file.Close())
	})
}

// BenchmarkMixed asks for absent IDs among solo bundles, in a segment that also has a very late message.
func BenchmarkMixed(b *testing.B) {
	source, s := stream{perBundle: 1}, open(b, memdisk.New(), 1)
	for range 5000 {
		must(b, s.Append(source.next(b)))
	}
	must(b, s.Append(pack(s.Heads(), source.unsigned(b, nil))))
	for rng := seeded(1); b.Loop(); {
		if s.Has(wire.ID{Height: 1 + rng.Uint64N(5000)}) {
			b.Fatal("found what is not there")
		}
	}
}

func onRealDisk(b *testing.B) (*disk.Dir, *Store) {
	d, err := disk.OS(b.TempDir())
	must(b, err)
	b.Cleanup(func() { _ = d.Close() })
	return d, open(b, d, 1)
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// slowest returns the greater of a time and that which do takes.
func slowest(sofar time.Duration, do func()) time.Duration {
	start := time.Now()
	do()
	return max(sofar, time.Since(start))
}

// BenchmarkKeys times the lookup of a key that was never used, as each keyed Send does.
func BenchmarkKeys(b *testing.B) {
	for _, count := range []int{30_000, 3_000_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			d, s := onRealDisk(b)
			message, commit := written(0, 0, 5), time.Duration(0)
			for i := range count {
				s.outbox.Add(message, outfile.Note{Key: keyring.HashKey(fmt.Sprint(i))})
				if s.outbox.Cancel(0, outfile.KindConfirmed); i%1000 == 999 {
					s.maintenanceDue = true
					commit = slowest(commit, func() { must(b, s.Flush()) })
				}
			}
			must(b, s.Close())
			s = nil
			before := heapBytes()
			opening := slowest(0, func() { s = open(b, d, 2) })
			held, key := heapBytes()-before, count
			for b.Loop() {
				if key++; knows(b, s, key, message) || key == count+1 && !knows(b, s, 0, message) {
					b.Fatal(key)
				}
			}
			b.ReportMetric(held/1e6, "MB-held")
			b.ReportMetric(float64(s.Bytes())/float64(count), "disk-B/key")
			b.ReportMetric(float64(len(s.keyTables)), "tables")
			b.ReportMetric(commit.Seconds()*1e3, "ms-slowest-commit")
			b.ReportMetric(opening.Seconds()*1e3, "ms-open")
		})
	}
}

// BenchmarkForgetting times Present after 600,000 messages by 20,000 authors, under some retention limits.
func BenchmarkForgetting(b *testing.B) {
	for _, limit := range []int64{0, 1 << 20, 64 << 20} {
		b.Run(fmt.Sprint("limit=", limit), func(b *testing.B) {
			_, s := onRealDisk(b)
			var a author
			var commit time.Duration
			for i := range 600_000 / 50 {
				messages := make([]*wire.Message, 50)
				for k := range messages {
					messages[k] = &a.unsigned(b, s.Heads()).Messages[0]
					copy(messages[k].Author[:], fmt.Sprint(a.count%20_000))
				}
				if must(b, s.Append(wire.NewPacked(testChannel, testKey, s.Heads(), messages))); i%8 == 7 {
					commit = slowest(commit, trimTo(b, s, limit))
				}
			}
			var size int
			first := slowest(0, func() {
				_, _, err := s.Present(s.End(), 512)
				must(b, err)
			})
			for b.Loop() {
				c, _, err := s.Present(s.End(), 512)
				must(b, err)
				size = len(c.Append(nil))
			}
			b.ReportMetric(first.Seconds()*1e3, "ms-first-cut")
			b.ReportMetric(float64(size), "B-cut")
			b.ReportMetric(float64(s.past.LedgerBytes()), "B-ids")
			b.ReportMetric(float64(s.Bytes()), "B-disk")
			b.ReportMetric(commit.Seconds()*1e3, "ms-slowest-commit")
		})
	}
}
