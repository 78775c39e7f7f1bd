package main

import (
	"context"
	"fmt"
	"math"
	"time"

	"kestrel.example/skein/bench/labrun"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/swarm/record"
)

// scenarioText is one kept channel in which nine phones in ten sleep. It uses only keys that aa13b6f9 knows.
const scenarioText = `name = "goodput"
seed = %[1]d
warmup = "%[2]v"
duration = "%[3]v"
settle = "%[4]v"
participants = %[5]d
keepers = 3
introducers = 2
network = { loss_in = [0.10, 0.20], delay = ["10ms", "30ms"], jitter = "10ms", nat = 0.8, symmetric_nat = 0.25 }
sleep = { share = 0.9, look_every = "20m", cold_share = 0.5 }
channels = [{ members = %[5]d, rate = %[6]d, author_skew = 0.5, keepers = 3 }]
`

// workload is what all runs of a sweep share.
type workload struct {
	phones                   int
	warmup, duration, settle time.Duration
}

// result is one run. Its rates and its backlog count deliveries, each of which is one message that reaches one other member.
type result struct {
	report                    report.Report
	offered, goodput, backlog float64
	// drain is in seconds. It is infinite if something never arrived.
	drain float64
}

// drainRatio compares the drain with the time that the backlog would take at the best goodput of some runs.
func (r result) drainRatio(runs []result) float64 {
	best := r.goodput
	for _, other := range runs {
		best = max(best, other.goodput)
	}
	return r.drain * best / r.backlog
}

// reader is when one phone's app last woke, and when it last read a message.
type reader struct{ woke, read time.Duration }

func (r *reader) enter(e record.Event) {
	switch e.Kind {
	case record.Woke:
		r.woke = time.Duration(e.At)
	case record.Got:
		r.read = time.Duration(e.At)
	default:
	}
}

// measure makes one run, and leaves its scenario, report and progress in files whose paths begin with prefix.
func (w workload) measure(ctx context.Context, build labrun.Build, prefix string, rate, seed int) (result, error) {
	scenario, readers := fmt.Appendf(nil, scenarioText, seed, w.warmup, w.duration, w.settle, w.phones, rate), make([]reader, w.phones)
	r, err := build.Run(ctx, prefix, scenario, func(phone int, e record.Event) { readers[phone].enter(e) }, "--together")
	return w.summarise(r, readers), err
}

// summarise takes the drain to be the longest time that any phone needed after the load. A phone that slept on is timed from its wake.
func (w workload) summarise(r report.Report, readers []reader) result {
	goodput, drain := float64(r.GoodputPerS)*float64(w.phones), 0.0
	for _, phone := range readers {
		drain = max(drain, (phone.read - max(phone.woke, w.warmup+w.duration)).Seconds())
	}
	if r.Promises.Lost > 0 {
		drain = math.Inf(1)
	}
	return result{
		report: r, offered: float64(r.OfferedPerS) * float64(w.phones-1), goodput: goodput,
		backlog: float64(r.Deliveries+r.Promises.Lost) - goodput*w.duration.Seconds(), drain: drain,
	}
}
