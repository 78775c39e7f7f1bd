package main

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/skein/bench/labrun"
	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/record"
)

// In both scenarios each phone is alone in its channel, and joins when the sending period begins, so only the keepers hold the backlog.
// Nothing is sent in the long one: its rate only sets the size of the backlog's bundles.
// A keeper adds 2 ms each way, which makes the round trip 90 ms. The scenarios use only keys that aa13b6f9 knows.
const (
	longScenario = `name = "long-catch-up"
seed = %d
warmup = "8s"
duration = "45s"
settle = "10s"
participants = 1
keepers = 3
network = { loss_in = 0.15, delay = "43ms", jitter = "0s", downlink_mbit = 30 }
channels = [{ members = 1, rate = 300, reply_share = 0, bursts = [{ at = "0s", for = "45s", factor = 0 }], backlog = 180000, keepers = 3 }]
faults = [{ kind = "join", at = "0s", share = 1 }]
`
	thinScenario = `name = "thin-wakes"
seed = %d
warmup = "5s"
duration = "60s"
settle = "120s"
participants = 8
keepers = 3
network = { loss_in = 0.15, delay = "43ms", jitter = "0s", downlink_mbit = 0.5, uplink_mbit = 0.5 }
sleep = { share = 1, look_every = "20s", awake_for = "5s", cold_share = 0.5 }
channels = [{ count = 8, members = 1, rate = 0.001, backlog = 4000, keepers = 3 }]
faults = [{ kind = "join", at = "0s", share = 1 }]
`
)

// workload is a scenario, and the columns of CSV that describe a run of it.
type workload struct {
	scenario, columns string
	figures           func(outcome) string
}

var workloads = map[string]workload{
	"long": {longScenario, "backlog_mb,took_s,line_share,peak_mb,unread", longFigures},
	"thin": {thinScenario, "new_mb,down_per_byte,both_ways_per_byte", thinFigures},
}

// outcome is what one run has shown. A message's bytes are its even share of the bundle that it is stored in.
type outcome struct {
	report   report.Report
	scenario *scenario.Scenario
	// bytes counts those of the backlog that apps read, and timelyBytes those that they read within the sending period.
	bytes, timelyBytes float64
	// unread counts the messages of the backlog that no app has read. The judge excuses those, since no other member has them.
	unread int
	// took is from the start of the sending period until the last of them was read.
	took time.Duration
}

func (w workload) measure(ctx context.Context, build labrun.Build, prefix string, seed int) (o outcome, err error) {
	text := fmt.Appendf(nil, w.scenario, seed)
	if o.scenario, err = scenario.Parse(text); err != nil {
		return o, err
	}
	sizes := backlogSizes(plan.New(o.scenario))
	for _, channel := range sizes {
		o.unread += len(channel)
	}
	o.report, err = build.Run(ctx, prefix, text, func(_ int, e record.Event) { o.enter(e, sizes) })
	return o, err
}

// backlogSizes returns the bytes of each message, by channel and Seq.
func backlogSizes(p *plan.Plan) [][]float64 {
	sizes := make([][]float64, len(p.Channels))
	for channel := range sizes {
		for _, b := range fixture.Backlog(p, channel) {
			for range b.Messages {
				sizes[channel] = append(sizes[channel], float64(len(b.Raw))/float64(len(b.Messages)))
			}
		}
	}
	return sizes
}

func (o *outcome) enter(e record.Event, sizes [][]float64) {
	if e.Kind != record.Got || uint64(e.Seq) >= uint64(len(sizes[e.Channel])) {
		return
	}
	size := sizes[e.Channel][e.Seq]
	o.bytes, o.took = o.bytes+size, max(o.took, e.At.Sub(o.scenario.Start()))
	o.unread--
	if e.At < o.scenario.End() {
		o.timelyBytes += size
	}
}

func longFigures(o outcome) string {
	n := o.scenario.Network
	deliverable := n.DownlinkMbit.Low * 1e6 / 8 * (1 - n.LossIn.Low) * o.took.Seconds()
	return fmt.Sprintf("%.1f,%.1f,%.3f,%.1f,%d", o.bytes/1e6, o.took.Seconds(), o.bytes/deliverable, o.report.RSSMB.Max, o.unread)
}

func thinFigures(o outcome) string {
	perByte := func(r report.Rate) float64 {
		return float64(r.Mean) * 1e6 / 8 * o.scenario.Duration.Seconds() * float64(o.scenario.Participants) / o.timelyBytes
	}
	down := perByte(o.report.DownloadMbit)
	return fmt.Sprintf("%.2f,%.2f,%.2f", o.timelyBytes/1e6, down, down+perByte(o.report.UploadMbit))
}
