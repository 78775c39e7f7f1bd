package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"kestrel.example/skein/lab/sim"
)

const (
	// fuzzProgressEvery is how many seeds pass between two lines of progress.
	fuzzProgressEvery = 1000
	// keepersEvery is how rare keepers are in a range of seeds, if no flag asks for another kind of run.
	keepersEvery = 4
	// Every mirrorsEvery-th seed of a range has mirrors.
	mirrorsEvery = 8
	// maxFuzzSize keeps a seed to about 10^8 deliveries.
	maxFuzzSize = 100
)

func fuzzCommand(ctx context.Context, args []string) error {
	flags := newFlags("fuzz [flags]")
	first := flags.Int64("seed", 1, "the first seed")
	count := flags.Int64("count", 1, "how many seeds to try; with 1, the scenario and its report are printed")
	size := flags.Int("size", 1, "multiply the phones and the messages of each scenario")
	asJSON := flags.Bool("json", false, "print a single seed's report as JSON")
	noCarriers := flags.Bool("no-carriers", false, "have every author publish its own messages, whatever the seed draws")
	overrun := flags.Bool("overrun", false, "draw a few phones that trim, and more messages than they remember the IDs of")
	noRetries := flags.Bool("no-retries", false, "leave out retries after a set-back, second devices and giving up after a time")
	owned := flags.Bool("owned", false, "make the channels owned ones, whose apps ban, appoint and redact")
	keepers := flags.Bool("keepers", false, "add a fleet of keepers, with its faults and changes, and sleepers (default: to every fourth seed of a range)")
	attached := flags.Bool("attached", false, "draw --owned and --keepers, and have a moderator attach the fleet, as nobody else may")
	helpers := flags.Bool("helpers", false, "add keepers with too little uplink for what sleepers miss, so that phones serve each other")
	brief := flags.Bool("brief", false, "add keepers with quotas and retention, and sleepers that never stay awake for over a few seconds")
	previews := flags.Bool("previews", false, "draw --keepers, and apps that preview and skip ahead (default: in every other seed that gets keepers by default)")
	mentions := flags.Bool("mentions", false, "draw --keepers, and apps that mention each other and subscribe to their mentions (default: in every third seed that gets keepers by default)")
	mirrors := flags.Bool("mirrors", false, "add a larger fleet with thin uplinks, whose mirrors die and lie (default: to every eighth seed of a range)")
	tunnels := flags.Bool("tunnels", false, "block UDP at some phones, whose packets then go through a modelled tunnel")
	mockCiphers := flags.Bool("mock-ciphers", true, mockCiphersUsage)
	trace := flags.Bool("trace", false, "print all that a single seed's apps do and are told, to standard error")
	rest, err := parseFlags(flags, args)
	draw := sim.Drawing{Size: *size, NoCarriers: *noCarriers, Overrun: *overrun, NoRetries: *noRetries, Keepers: *keepers, Brief: *brief, Helpers: *helpers, Owned: *owned, Tunnels: *tunnels, Mirrors: *mirrors, MockCiphers: *mockCiphers}
	if *attached {
		draw.Owned, draw.Keepers, draw.Attached = true, true, true
	}
	if draw.Previews, draw.Mentions = *previews, *mentions; (*previews || *mentions) && !*brief {
		draw.Keepers = true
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
	case *size < 1 || *size > maxFuzzSize:
		return fmt.Errorf("--size must be from 1 to %d", maxFuzzSize)
	case *count == 1:
		return replaySeed(ctx, *first, draw, *asJSON)
	}
	return trySeeds(ctx, *first, *count, draw)
}

func replaySeed(ctx context.Context, seed int64, draw sim.Drawing, asJSON bool) error {
	if s, o := draw.Draw(seed); !asJSON {
		fmt.Printf("%+v\ncarriers: %v, %+v\n\n", *s, !o.NoCarriers, o.Chaos)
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

// replayFlags returns those with which a single seed is drawn so.
func replayFlags(draw sim.Drawing) string {
	flags := fmt.Sprint("--size ", draw.Size)
	if draw.NoCarriers {
		flags += " --no-carriers"
	}
	if draw.Owned {
		flags += " --owned"
	}
	if draw.Attached {
		flags += " --attached"
	}
	if draw.Overrun {
		flags += " --overrun"
	}
	if draw.NoRetries {
		flags += " --no-retries"
	}
	if draw.Helpers {
		flags += " --helpers"
	}
	if draw.Brief {
		flags += " --brief"
	}
	if draw.Previews {
		flags += " --previews"
	}
	if draw.Mentions {
		flags += " --mentions"
	}
	if draw.Tunnels {
		flags += " --tunnels"
	}
	if draw.Mirrors {
		flags += " --mirrors"
	}
	if draw.Keepers {
		flags += " --keepers"
	}
	return flags
}

func trySeeds(ctx context.Context, first, count int64, draw sim.Drawing) error {
	var reached sim.Coverage
	var taken, failed, deliveries atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
				seed, draw := first+n-1, draw
				if !draw.Keepers && seed%keepersEvery == 0 && !draw.Owned && !draw.Overrun && !draw.Brief {
					draw.Keepers, draw.Previews = true, seed%(2*keepersEvery) == 0
					draw.Mentions = seed%(3*keepersEvery) == 0
				}
				draw.Mirrors = draw.Mirrors || seed%mirrorsEvery == 1 && !draw.Owned && !draw.Overrun && !draw.Brief
				rep, err := draw.Try(ctx, seed)
				if err == nil {
					deliveries.Add(rep.Deliveries)
					reached.Add(rep)
				} else if ctx.Err() == nil {
					failed.Add(1)
					fmt.Printf("skein-lab fuzz --seed %d %s  # %v\n", seed, replayFlags(draw), err)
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
