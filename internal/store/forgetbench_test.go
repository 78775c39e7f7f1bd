package store

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/keyring"
	"kestrel.example/skein/internal/store/outfile"
)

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
