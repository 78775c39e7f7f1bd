package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"time"

	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/scenario"
)

// simProgressEvery is the least real time between two lines of progress.
const simProgressEvery = 5 * time.Second

// simProgress tells what a simulation has cost so far.
type simProgress struct {
	scenario *scenario.Scenario
	began    time.Time
	printed  time.Duration // after began
	// memProfile is the file for a heap profile, or empty. It was last written at a live heap of profiled bytes.
	memProfile string
	profiled   uint64
	err        error
}

// note must be called on the goroutine that runs the simulation, whose workers inherit its label in a CPU profile.
func (p *simProgress) note(now time.Duration) {
	period, live := p.period(now), liveHeap()
	boundGarbage(live)
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("period", period)))
	if p.memProfile != "" && live >= p.profiled+p.profiled/32 {
		p.profiled, p.err = live, writeHeapProfile(p.memProfile)
	}
	if spent := time.Since(p.began); spent-p.printed >= simProgressEvery {
		p.printed = spent
		fmt.Fprintf(os.Stderr, "simulated %v (%s) in %v, with %v of CPU and a live heap of %d MB\n",
			now.Round(time.Second), period, spent.Round(time.Second), fixture.OwnCPU().Round(time.Second), live/1e6)
	}
}

func (p *simProgress) period(now time.Duration) string {
	switch {
	case now < p.scenario.Warmup:
		return "warm-up"
	case now < p.scenario.Warmup+p.scenario.Duration:
		return "sending"
	}
	return "settling"
}

// boundGarbage has the heap collected once its garbage is a sixth of the memory limit. What is allocated between much garbage
// leaves spans that are mostly empty for good. They count against the limit, and the collector would then never rest.
func boundGarbage(live uint64) {
	const limitShare, leastPercent, usualPercent = 6, 10, 100
	if os.Getenv("GOGC") == "" {
		percent := debug.SetMemoryLimit(-1) / limitShare / int64(live/100+1)
		debug.SetGCPercent(int(min(max(percent, leastPercent), usualPercent)))
	}
}

// liveHeap returns the bytes that the last collection found in use.
func liveHeap() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func writeHeapProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}
