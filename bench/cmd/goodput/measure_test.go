package main

import (
	"math"
	"testing"
	"time"

	"kestrel.example/skein/lab/report"
)

func TestSummaryOfARun(t *testing.T) {
	const ms = time.Millisecond
	w := workload{phones: 11, warmup: 5 * time.Second, duration: 10 * time.Second}
	r := report.Report{Sent: 100, Deliveries: 1000, OfferedPerS: 10, GoodputPerS: 5}
	awake, asleep := reader{woke: 8000 * ms, read: 17_500 * ms}, reader{woke: 40_000 * ms, read: 41_000 * ms}
	if got := w.summarise(r, []reader{awake, asleep}); got.offered != 100 || got.goodput != 55 || got.backlog != 450 || got.drain != 2.5 {
		t.Errorf("offered %v, goodput %v, backlog %v, drain %v", got.offered, got.goodput, got.backlog, got.drain)
	}
	asleep.read = 44_000 * ms
	if got := w.summarise(r, []reader{awake, asleep}); got.drain != 4 {
		t.Errorf("with a slow sleeper: drain %v", got.drain)
	}
	r.Deliveries, r.Promises.Lost = 900, 100
	if got := w.summarise(r, []reader{awake}); !math.IsInf(got.drain, 1) || got.backlog != 450 {
		t.Errorf("with losses: backlog %v, drain %v", got.backlog, got.drain)
	}
}

func TestADrainIsComparedWithTheBacklogAtTheBestGoodput(t *testing.T) {
	overloaded := result{goodput: 80, backlog: 2000, drain: 30}
	if ratio := overloaded.drainRatio([]result{{goodput: 50}, {goodput: 100}, overloaded}); ratio != 1.5 {
		t.Errorf("30 s for a backlog of 20 s give %v", ratio)
	}
}
