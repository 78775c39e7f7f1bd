package store

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"testing"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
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
