package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel.example/skein/lab/sim"
)

const (
	// fuzzProgressEvery is how many seeds pass between two lines of progress.
	fuzzProgressEvery = 1000
	// maxFuzzSize keeps a seed to about 10^8 deliveries.
	maxFuzzSize = 100
)

func fuzzCommand(ctx context.Context, args []string) error {
	flags := newFlags("fuzz [flags]")
	first := flags.Int64("seed", 1, "the first seed")
	count := flags.Int64("count", 1, "how many seeds to try; with 1, the scenario and its report are printed")
	asJSON := flags.Bool("json", false, "print a single seed's report as JSON")
	var draw sim.Drawing
	flags.IntVar(&draw.Size, "size", 1, "multiply the phones and the messages of each scenario")
	for _, f := range draw.Features() {
		flags.BoolVar(f.On, f.Name, false, f.Usage)
	}
	mix := flags.Bool("mix", false, "have each seed draw further features (default: unless a flag names one)")
	flags.BoolVar(&draw.MockCiphers, "mock-ciphers", true, mockCiphersUsage)
	trace := flags.Bool("trace", false, "print all that a single seed's apps do and are told, to standard error")
	rest, err := parseFlags(flags, args)
	mixes := !slices.ContainsFunc(draw.Features(), func(f sim.Feature) bool { return *f.On })
	flags.Visit(func(f *flag.Flag) {
		if f.Name == "mix" {
			mixes = *mix
		}
	})
	drawing := func(seed int64) sim.Drawing {
		if mixes {
			return draw.Mix(seed)
		}
		return draw
	}
	if *trace && *count == 1 {
		draw.Trace = os.Stderr
	}
	switch {
	case err != nil:
		return err
	case len(rest) > 0:
		return fmt.Errorf("unexpected argument %q: fuzz takes only flags", rest[0])
	case *count < 1:
		return errors.New("--count must be at least 1")
	case draw.Size < 1 || draw.Size > maxFuzzSize:
		return fmt.Errorf("--size must be from 1 to %d", maxFuzzSize)
	case draw.Validate() != nil:
		return draw.Validate()
	case *count == 1:
		return replaySeed(ctx, *first, drawing(*first), *asJSON)
	}
	return trySeeds(ctx, *first, *count, drawing)
}

func replaySeed(ctx context.Context, seed int64, draw sim.Drawing, asJSON bool) error {
	if s, o := draw.Draw(seed); !asJSON {
		fmt.Printf("%s\n%+v\ncarriers: %v, %+v\n\n", draw.Flags(), *s, !o.NoCarriers, o.Chaos)
	}
	rep, failure := draw.Try(ctx, seed)
	if rep == nil {
		return failure
	}
	if err := printReport(rep, asJSON); err != nil || failure == nil {
		return err
	}
	return fmt.Errorf("%w: %w", errBroken, failure)
}

func trySeeds(ctx context.Context, first, count int64, drawing func(seed int64) sim.Drawing) error {
	var reached sim.Coverage
	var taken, failed, deliveries atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
				seed := first + n - 1
				draw := drawing(seed)
				rep, err := draw.Try(ctx, seed)
				if err == nil {
					deliveries.Add(rep.Deliveries)
					reached.Add(rep)
				} else if ctx.Err() == nil {
					failed.Add(1)
					fmt.Printf("skein-lab fuzz --seed %d %s  # %v\n", seed, draw.Flags(), err)
				}
				if n%fuzzProgressEvery == 0 && n < count {
					fmt.Printf("about %d seeds tried\n", n)
				}
			}
		})
	}
	workers.Wait()
	if err := ctx.Err(); err != nil {
		return err
	}
	fmt.Print(&reached)
	fmt.Printf("%d seeds tried, %d failed; those that passed made %d deliveries\n", count, failed.Load(), deliveries.Load())
	if failed.Load() > 0 {
		return errBroken
	}
	return nil
}
