// Package frugal sets the Go runtime for a process whose main work is one node. The library never calls it, since
// the runtime of a Go app belongs to that app. journal/cpu.md has the measurements.
package frugal

import (
	"os"
	"runtime/debug"
)

// gcPercent has a busy node, with 1 MB alive, collect at 3.2 MB instead of 4. Less would cost noticeable CPU.
const gcPercent = 80

// Apply runs the process on one thread, or two under load, and collects garbage a little sooner. GOMAXPROCS and GOGC
// in the environment win. Call it once.
func Apply() {
	if os.Getenv("GOMAXPROCS") == "" {
		threads.start()
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// UseAllCores takes back what Apply does to the number of threads.
func UseAllCores() { threads.stop() }
