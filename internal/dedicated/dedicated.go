// Package dedicated sets the Go runtime for a process that runs one keeper and nothing else. The library never calls it.
// journal/keeper-engine.md has the measurements.
package dedicated

import (
	"context"
	"os"
	"runtime/debug"

	"kestrel.example/skein/frugal"
)

// gcPercent is a little above Go's 100, since each collection goes through thousands of channels. At 200 a keeper takes a third more memory.
const gcPercent = 125

// Apply lets the process use all cores, collect garbage less often and keep its heap in huge pages. After a burst of work it gives
// free memory back. GOMAXPROCS and GOGC in the environment win. Its goroutines end with ctx.
func Apply(ctx context.Context) {
	frugal.UseAllCores()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	go frugal.GiveBackMemory(ctx)
	go keepHugePages(ctx)
}
