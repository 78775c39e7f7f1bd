// Benchmarks of whole nodes.

package e2e_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/wire"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/lab/fixture"
)

// withKeyedHistory returns a member whose log holds that many short keyed messages.
func withKeyedHistory(t testing.TB, count int) *Member {
	return WithDrafts(t, count, 100, func(i int) (d wire.Draft) {
		binary.BigEndian.PutUint64(d.Tag[:], uint64(i)+1)
		d.Date, d.Payload = 1, []byte("an old message")
		return d
	})
}

// BenchmarkWaitBesideALongLog measures the wait from Send to the app of a member that has 400,000 keyed messages, on the real
// disk. A segment fills up during the stream, so the whole index of posts is written again. Sends are timed from when they were due.
func BenchmarkWaitBesideALongLog(b *testing.B) {
	const history, rate, count = 400_000, 1500, 24_000
	reader := withKeyedHistory(b, history)
	writer := Join(b, reader.Invite(), skein.FromNow())
	writer.Say("hello")
	writer.Confirm()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	tables := func() []string { return Must(filepath.Glob(filepath.Join(reader.Dir, "log", "*", "*.posts"))) }
	before := tables()
	from, began := Must(reader.Latest(1))[0].Position, time.Now()
	due := func(i uint64) time.Time { return began.Add(time.Duration(i) * time.Second / rate) }
	var senders sync.WaitGroup
	defer senders.Wait()
	senders.Go(func() {
		for i := range uint64(count) {
			time.Sleep(time.Until(due(i)))
			senders.Go(func() {
				if _, err := writer.Send(ctx, fmt.Sprint(i), binary.BigEndian.AppendUint64(nil, i)); err != nil {
					b.Error(err)
					cancel()
				}
			})
		}
	})
	var waits []time.Duration
	for m, err := range reader.Messages(ctx, from) {
		if err != nil || m.Repeat {
			b.Fatalf("after %d messages: %v; Repeat is %t", len(waits), err, m.Repeat)
		}
		if waits = append(waits, time.Since(due(binary.BigEndian.Uint64(m.Payload)))); len(waits) == count {
			break
		}
	}
	b.Logf("the index was merged meanwhile: %t", !slices.Equal(before, tables()))
	slices.Sort(waits)
	for unit, at := range map[string]int{"p50-ms": count / 2, "p99-ms": count * 99 / 100, "p99.9-ms": count * 999 / 1000, "max-ms": count - 1} {
		b.ReportMetric(waits[at].Seconds()*1000, unit)
	}
}

// fillFolder makes the channels in memory, since each takes a dozen syncs.
func fillFolder(b *testing.B, dir string, options skein.Options, channels int) {
	d := memdisk.New()
	rig.Install(&options, rig.Hooks{FS: d})
	node := Must(skein.Open("", options))
	for range channels {
		Must(Must(node.Create("chat")).Send(b.Context(), "first", []byte("hello")))
	}
	Check(node.Close())
	for _, name := range d.Files() {
		Check(os.MkdirAll(filepath.Join(dir, filepath.Dir(name)), 0o700))
		Check(os.WriteFile(filepath.Join(dir, name), Must(store.ImageOf(d, name)).Head, 0o600))
	}
}

// BenchmarkManyChannels saves 2,000 messages a second in 6,000 channels, of which a few are far busier than the rest.
// It then starts again, both after a stop and from a copy of the folder that was taken while the node ran.
func BenchmarkManyChannels(b *testing.B) {
	const channels, rate, seconds = 6000, 2000, 10
	dir, copied, options := b.TempDir(), b.TempDir(), skein.Options{Listen: "127.0.0.1:0", Asleep: true}
	fillFolder(b, dir, options, channels)
	node := Must(skein.Open(dir, options))
	all := node.Channels()
	var sends sync.WaitGroup
	for _, c := range all { // the first after a start also writes the settings
		sends.Go(func() { Must(c.Send(b.Context(), "second", []byte("again"))) })
	}
	sends.Wait()
	took, began, cpu := make([]time.Duration, rate*seconds), time.Now(), fixture.OwnCPU()
	for i := range took {
		due := began.Add(time.Duration(i) * time.Second / rate)
		time.Sleep(time.Until(due))
		sends.Go(func() {
			Must(all[rand.IntN(1+rand.IntN(channels))].Send(b.Context(), fmt.Sprint(i), fmt.Appendf(nil, "%100d", i)))
			took[i] = time.Since(due)
		})
	}
	sends.Wait()
	slices.Sort(took)
	b.ReportMetric(float64((fixture.OwnCPU()-cpu).Microseconds())/float64(len(took)), "CPU-µs/send")
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
	Check(os.CopyFS(copied, os.DirFS(dir)))
	timed := func(unit string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	timed("stop-s", func() { Check(node.Close()) })
	timed("start-s", func() { node = Must(skein.Open(dir, options)) })
	Check(node.Close())
	timed("copy-start-s", func() { node = Must(skein.Open(copied, options)) })
	Check(node.Close())
}

func BenchmarkWake(b *testing.B) {
	p := NewKeptPair(b, "")
	p.TimeWakes(b, func() {
		p.Bob.Node.Wake()
		Must(p.Bob.Node.SyncBy(b.Context(), skein.ByKeepers))
		p.Bob.Node.Sleep()
	})
}
