package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"time"

	"kestrel.example/skein/lab/report"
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

// progressEvery is the time between two of skein-lab's lines of progress, which progressLine matches.
const progressEvery = 5 * time.Second

var progressLine = regexp.MustCompile(`(?m)^ *(\d+) s .* (\d+) read$`)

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

// measure makes one run, and leaves its scenario, report and progress in files whose paths begin with prefix.
func (w workload) measure(ctx context.Context, lab, prefix string, rate, seed int) (result, error) {
	scenario := fmt.Appendf(nil, scenarioText, seed, w.warmup, w.duration, w.settle, w.phones, rate)
	if err := os.WriteFile(prefix+".toml", scenario, 0o600); err != nil {
		return result{}, err
	}
	var progress bytes.Buffer
	command := exec.CommandContext(ctx, lab, "run", prefix+".toml", "--together", "--json")
	command.Stderr = &progress
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // so that it deletes the phones' disks
	// A run that breaks a promise exits with an error too, but still prints its report.
	output, runErr := command.Output()
	if err := errors.Join(os.WriteFile(prefix+".json", output, 0o600), os.WriteFile(prefix+".log", progress.Bytes(), 0o600)); err != nil {
		return result{}, err
	}
	var r report.Report
	if err := json.Unmarshal(output, &r); err != nil {
		return result{}, fmt.Errorf("no report, see %s.log: %w", prefix, errors.Join(runErr, err))
	}
	return w.summarise(r, progress.String()), nil
}

func (w workload) summarise(r report.Report, progress string) result {
	goodput := float64(r.GoodputPerS) * float64(w.phones)
	drain := math.Inf(1)
	if r.Promises.Lost == 0 {
		drain = max(0, allReadBy(progress, r.Deliveries+r.Sent)-w.warmup-w.duration).Seconds() // authors read their own messages too
	}
	return result{
		report: r, offered: float64(r.OfferedPerS) * float64(w.phones-1), goodput: goodput,
		backlog: float64(r.Deliveries+r.Promises.Lost) - goodput*w.duration.Seconds(), drain: drain,
	}
}

// allReadBy returns the time of the first line of progress by which the apps had read so many messages. If the run ended
// before such a line, it returns when the next line was due.
func allReadBy(progress string, reads int64) time.Duration {
	var at time.Duration
	for _, line := range progressLine.FindAllStringSubmatch(progress, -1) {
		seconds, _ := strconv.Atoi(line[1]) // the pattern matches only digits
		read, _ := strconv.ParseInt(line[2], 10, 64)
		at = time.Duration(seconds) * time.Second
		if read >= reads {
			return at
		}
	}
	return at + progressEvery
}
