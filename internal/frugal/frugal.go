// Package frugal sets the Go runtime for a process whose main work is one node. The library never calls it, since
// the runtime of a Go app belongs to that app. journal/cpu.md has the measurements.
package frugal

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// threads is one for the engine, which has one mutex, and one for the app's calls. Each further one is woken to
	// look for work that is not there. A single one saves more CPU, but takes posts at a third of the rate.
	threads = 2
	// gcPercent has a busy node, with 1 MB alive, collect at 3.2 MB instead of 4. Less would cost noticeable CPU.
	gcPercent = 80
)

// Apply sets what GOMAXPROCS and GOGC in the environment leave open.
func Apply() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(threads, runtime.GOMAXPROCS(0)))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
