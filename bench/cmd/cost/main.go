// Command cost measures what plain "skein node" processes spend. It runs on Linux, on loopback, and takes any release.
//
//	cost [flags] PROGRAM readers    a few members write 300 messages a second, and the others are measured
//	cost [flags] PROGRAM catch-up   one member fetches 180,000 messages of 20,000 authors
//
// It prints one line of JSON, and fails if a member reads a message twice or not at all.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/signal"
	"time"

	"kestrel.example/skein/lab/impair"
)

// figures holds a run's results by name.
type figures map[string]float64

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "cost:", err)
		os.Exit(1)
	}
}

func run() (err error) {
	var (
		s       stream
		b       backlog
		trip    = flag.Duration("trip", 90*time.Millisecond, "the round trip; with 0, packets go straight over loopback")
		loss    = flag.Float64("loss", 0.15, "the `share` of packets that is lost")
		results figures
	)
	flag.IntVar(&s.members, "members", 20, "readers: how many members there are")
	flag.IntVar(&s.writers, "writers", 5, "readers: how many of them write")
	flag.DurationVar(&s.duration, "for", 15*time.Second, "readers: how long to measure")
	flag.IntVar(&b.holders, "holders", 1, "catch-up: how many members hold the history")
	flag.StringVar(&b.folder, "history", "history", "catch-up: the `folder` that holds the history, which is made if it is absent")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	g := &group{program: flag.Arg(0)}
	if g.folder, err = os.MkdirTemp("", "cost"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.close()) }()
	if *trip > 0 {
		const unlimited = 1e10
		g.line = newLine(impair.Profile{LossIn: *loss, Delay: *trip / 4, Uplink: unlimited, Downlink: unlimited})
	}
	switch flag.Arg(1) {
	case "readers":
		results, err = s.measure(ctx, g)
	case "catch-up":
		results, err = b.measure(ctx, g)
	default:
		err = errors.New("usage: cost [flags] PROGRAM readers|catch-up")
	}
	if err != nil {
		return err
	}
	for name, value := range results {
		results[name] = math.Round(value*100) / 100
	}
	return json.NewEncoder(os.Stdout).Encode(results)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

// await waits until done is true.
func await(ctx context.Context, limit time.Duration, what string, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for !done() {
		if err := sleep(ctx, 5*time.Millisecond); err != nil {
			return fmt.Errorf("waiting until %s: %w", what, err)
		}
	}
	return nil
}
