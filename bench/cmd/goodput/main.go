// Command goodput measures goodput against offered load on real nodes, for several builds of skein-lab in turn.
// It prints a line of CSV for each run and draws a plot. bench/README.md describes the columns.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"kestrel.example/skein/bench/labrun"
)

// sweep is the whole experiment: every build at every rate, on repeats seeds from firstSeed.
type sweep struct {
	builds    []labrun.Build
	rates     []int
	repeats   int
	firstSeed int
	load      workload
	folder    string
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	s, err := parseFlags()
	if err == nil {
		err = s.run(ctx)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "goodput:", err)
		os.Exit(1)
	}
}

func parseFlags() (sweep, error) {
	var s sweep
	rates := flag.String("rates", "100,200,300,600,900", "the offered loads, in `messages` a second")
	flag.IntVar(&s.repeats, "repeats", 3, "runs of each build at each rate")
	flag.IntVar(&s.firstSeed, "seed", 1, "the seed of the first run; each repeat takes the next")
	flag.IntVar(&s.load.phones, "phones", 240, "members of the channel")
	flag.DurationVar(&s.load.warmup, "warmup", 20*time.Second, "time before the load")
	flag.DurationVar(&s.load.duration, "duration", 30*time.Second, "how long the load lasts")
	flag.DurationVar(&s.load.settle, "settle", 3*time.Minute, "time after the load by which everything must have arrived")
	flag.StringVar(&s.folder, "out", "goodput", "the `folder` for scenarios, reports and goodput.svg")
	flag.Parse()
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.Atoi(text)
		if err != nil || rate <= 0 {
			return s, fmt.Errorf("-rates: %q is not a positive whole number", text)
		}
		s.rates = append(s.rates, rate)
	}
	if s.repeats < 1 {
		return s, errors.New("-repeats must be at least 1")
	}
	builds, err := labrun.ParseBuilds(flag.Args())
	s.builds = builds
	return s, err
}

// run alternates the builds, so that a change in the machine's speed affects all alike. A run that breaks a promise does not
// end the sweep, but makes it fail at the end.
func (s sweep) run(ctx context.Context) error {
	if err := os.MkdirAll(s.folder, 0o750); err != nil {
		return err
	}
	fmt.Println("build,seed,rate,offered_per_s,goodput_per_s,backlog,drain_s,confirm_p99_ms,refused,lost,promises_held")
	results := map[string][]result{}
	var broken []error
	for seed := s.firstSeed; seed < s.firstSeed+s.repeats; seed++ {
		for _, rate := range s.rates {
			for _, b := range s.builds {
				name := fmt.Sprintf("%s-rate%d-seed%d", b.Name, rate, seed)
				r, err := s.load.measure(ctx, b, filepath.Join(s.folder, name), rate, seed)
				if err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
				fmt.Printf("%s,%d,%d,%.0f,%.0f,%.0f,%.1f,%v,%d,%d,%t\n", b.Name, seed, rate, r.offered, r.goodput, r.backlog, r.drain,
					r.report.Channels[0].ConfirmMS.P99, r.report.Refused, r.report.Promises.Lost, !r.report.Broken())
				results[b.Name] = append(results[b.Name], r)
				if r.report.Broken() {
					broken = append(broken, fmt.Errorf("%s broke a promise", name))
				}
			}
		}
	}
	return errors.Join(draw(filepath.Join(s.folder, "goodput.svg"), s.builds, results), errors.Join(broken...))
}
