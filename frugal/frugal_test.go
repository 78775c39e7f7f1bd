package frugal

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestTheEnvironmentWins(t *testing.T) {
	for _, c := range []struct {
		setting          string
		threads, percent int
	}{{"", busyThreads, gcPercent}, {"8", 8, 8}} {
		t.Setenv("GOMAXPROCS", c.setting)
		t.Setenv("GOGC", c.setting)
		usualThreads, usualPercent := runtime.GOMAXPROCS(8), debug.SetGCPercent(8)
		Apply()
		gotThreads, gotPercent := runtime.GOMAXPROCS(usualThreads), debug.SetGCPercent(usualPercent)
		UseAllCores()
		if gotThreads != c.threads || gotPercent != c.percent {
			t.Errorf("with %q set: %d threads and GOGC=%d, want %d and %d", c.setting, gotThreads, gotPercent, c.threads, c.percent)
		}
	}
}
