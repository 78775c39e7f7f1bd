package frugal

import (
	"runtime"
	"testing"
	"time"
)

var garbage []byte

func TestThreadsFollowTheLoad(t *testing.T) {
	usual := runtime.GOMAXPROCS(busyThreads)
	defer runtime.GOMAXPROCS(usual)
	until := func(want int, work func()) {
		t.Helper()
		for end := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) != want; work() {
			if time.Now().After(end) {
				t.Fatalf("there are %d threads, want %d", runtime.GOMAXPROCS(0), want)
			}
		}
	}
	rest := func() { time.Sleep(50 * time.Millisecond); runtime.GC() }
	threads.start()
	until(calmThreads, rest)
	until(busyThreads, func() { garbage = make([]byte, 1<<20+len(garbage)%2) })
	until(calmThreads, rest)

	threads.stop()
	runtime.GOMAXPROCS(busyThreads)
	for range 3 {
		rest()
	}
	if got := runtime.GOMAXPROCS(0); got != busyThreads {
		t.Errorf("after stop, the threads went to %d", got)
	}
}
