package frugal

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// With a second thread, each hand-over between goroutines wakes one that finds nothing to do. That is a sixth of a
	// reader's CPU. But a burst of posts or a catch-up needs one thread for the engine, and one for the rest.
	calmThreads, busyThreads = 1, 2
	// The load is told by the bytes allocated in a second. A reader of the busiest channel allocates 2 MB.
	calmRate, busyRate = 6e6, 12e6
)

// governor sets the number of threads after each garbage collection, so an idle process needs no timer.
type governor struct {
	mu sync.Mutex
	// most is what the machine allows, or 0 while the number is left alone.
	most      int
	at        time.Time
	allocated uint64
}

var threads governor

func (g *governor) start() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.most, g.at, g.allocated = min(busyThreads, runtime.GOMAXPROCS(0)), time.Now(), allocated()
	runtime.GOMAXPROCS(g.most)
	g.awaitCollection()
}

func (g *governor) stop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.most > 0 {
		g.most = 0
		runtime.SetDefaultGOMAXPROCS()
	}
}

func (g *governor) awaitCollection() { runtime.AddCleanup(new(*byte), (*governor).review, g) }

func (g *governor) review() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, total := time.Now(), allocated()
	switch rate := float64(total-g.allocated) / now.Sub(g.at).Seconds(); {
	case g.most == 0:
		return
	case rate < calmRate:
		runtime.GOMAXPROCS(calmThreads)
	case rate > busyRate:
		runtime.GOMAXPROCS(g.most)
	}
	g.at, g.allocated = now, total
	g.awaitCollection()
}

func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
