package skein_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/lab/fixture"
)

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
