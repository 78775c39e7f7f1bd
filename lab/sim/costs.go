package sim

import (
	"fmt"
	"runtime"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/report"
)

// Costs are what the mean phone takes of its processor and memory. Rates are over the sending period.
type Costs struct {
	// Inputs are the packets, timers, commits and calls of the app that the node handles.
	InputsPerS report.Figure `json:"inputs_per_s"`
	ChecksPerS report.Figure `json:"signature_checks_per_s"`
	// CPU is the whole simulator's, which makes each signature check only once.
	CPUMSPerS report.Figure `json:"cpu_ms_per_s"`
	// HeapKB is the memory that stopping the node frees. The bundles that phones share are not part of it.
	HeapKB report.Figure `json:"heap_kb"`
}

// String is for the text report.
func (c *Costs) String() string {
	return fmt.Sprintf("%v inputs, %v checks and %v ms of CPU a second; %v KB", c.InputsPerS, c.ChecksPerS, c.CPUMSPerS, c.HeapKB)
}

// reading is the work that all phones have done by some time.
type reading struct {
	at             mono.Time
	inputs, checks int
	cpu            time.Duration
}

// costMeter measures Costs. A nil one does nothing.
type costMeter struct {
	run      *run
	readings []reading // at the start and the end of the sending period
}

// read must be called as time passes.
func (c *costMeter) read() {
	if c == nil || len(c.readings) == 2 {
		return
	}
	s := c.run.scenario
	if c.run.now < s.Start() || len(c.readings) == 1 && c.run.now < max(s.End(), c.readings[0].at+1) {
		return
	}
	r := reading{at: c.run.now, cpu: fixture.OwnCPU()}
	for _, m := range c.run.members {
		r.inputs, r.checks = r.inputs+m.inputs, r.checks+m.checks
	}
	c.readings = append(c.readings, r)
}

// finish calls stop, which must stop every node, and returns the costs if they were measured.
func (c *costMeter) finish(stop func()) *Costs {
	if c == nil || len(c.readings) < 2 {
		stop()
		return nil
	}
	running := liveHeap()
	stop()
	from, to, phones := c.readings[0], c.readings[1], float64(c.run.phones)
	phoneSeconds := phones * to.at.Sub(from.at).Seconds()
	return &Costs{
		InputsPerS: report.Figure(float64(to.inputs-from.inputs) / phoneSeconds),
		ChecksPerS: report.Figure(float64(to.checks-from.checks) / phoneSeconds),
		CPUMSPerS:  report.Figure(1000 * (to.cpu - from.cpu).Seconds() / phoneSeconds),
		HeapKB:     report.Figure((running - liveHeap()) / 1000 / phones),
	}
}

func liveHeap() float64 {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
