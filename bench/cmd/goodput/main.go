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
	fmt.Println("build,seed,rate,offered_per_s,goodput_per_s,backlog,drain_s,drain_ratio,confirm_p99_ms,refused,lost,promises_held")
	results := map[string][]result{}
	var broken []error
	for seed := s.firstSeed; seed < s.firstSeed+s.repeats; seed++ {
		round, err := s.measureRound(ctx, seed)
		if err != nil {
			return err
		}
		for _, b := range s.builds {
			for i, r := range round[b.Name] {
				fmt.Printf("%s,%d,%d,%.0f,%.0f,%.0f,%.1f,%.2f,%v,%d,%d,%t\n", b.Name, seed, s.rates[i], r.offered, r.goodput, r.backlog, r.drain,
					r.drainRatio(round[b.Name]), r.report.Channels[0].ConfirmMS.P99, r.report.Refused, r.report.Promises.Lost, !r.report.Broken())
				if r.report.Broken() {
					broken = append(broken, fmt.Errorf("%s broke a promise", runName(b, s.rates[i], seed)))
				}
			}
			results[b.Name] = append(results[b.Name], round[b.Name]...)
		}
	}
	return errors.Join(draw(filepath.Join(s.folder, "goodput.svg"), s.builds, results), errors.Join(broken...))
}

// measureRound runs every build at every rate on one seed. It returns each build's results in the order of the rates.
func (s sweep) measureRound(ctx context.Context, seed int) (map[string][]result, error) {
	round := map[string][]result{}
	for _, rate := range s.rates {
		for _, b := range s.builds {
			name := runName(b, rate, seed)
			r, err := s.load.measure(ctx, b, filepath.Join(s.folder, name), rate, seed)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			round[b.Name] = append(round[b.Name], r)
		}
	}
	return round, nil
}

func runName(b labrun.Build, rate, seed int) string {
	return fmt.Sprintf("%s-rate%d-seed%d", b.Name, rate, seed)
}
