package main

import (
	"context"
	"errors"
	"flag"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/sim"
)

const mockCiphersUsage = "leave out the key exchange and the encryption of links, which changes no result"

// simFlags are the flags of the sim command.
type simFlags struct {
	json                   bool
	seed                   int64
	participants           int
	warmup, duration       time.Duration
	settle                 time.Duration
	cpuProfile, memProfile string
	options                sim.Options
}

func simCommand(ctx context.Context, args []string) error {
	var f simFlags
	flags := newFlags("sim FILE [flags]")
	flags.BoolVar(&f.json, "json", false, "print the report as JSON")
	flags.Int64Var(&f.seed, "seed", 0, "replace the file's seed")
	flags.IntVar(&f.participants, "participants", 0, "replace the number of phones, and scale channels and faults to match")
	flags.DurationVar(&f.warmup, "warmup", 0, "replace the warm-up")
	flags.DurationVar(&f.duration, "duration", 0, "replace the sending period, and drop the faults and bursts after it")
	flags.DurationVar(&f.settle, "settle", 0, "replace the time allowed for settling")
	flags.BoolVar(&f.options.NoCarriers, "no-carriers", false, "make every author publish its own messages")
	flags.BoolVar(&f.options.MockCiphers, "mock-ciphers", true, mockCiphersUsage)
	flags.BoolVar(&f.options.Costs, "costs", false, "measure the mean phone's work, CPU time and memory")
	flags.BoolFunc("trace", "print all that the apps do and are told, to standard error", func(string) error {
		f.options.Trace, f.options.Workers = os.Stderr, 1
		return nil
	})
	flags.StringVar(&f.cpuProfile, "cpuprofile", "", "write a CPU profile to this `file`")
	flags.StringVar(&f.memProfile, "memprofile", "", "write a profile of the largest live heap to this `file`")
	files, err := parseFlags(flags, args)
	if err != nil {
		return err
	}
	if len(files) != 1 {
		return errors.New("want one scenario file")
	}
	s, err := scenario.Load(files[0])
	if err != nil {
		return err
	}
	flags.Visit(func(set *flag.Flag) { f.override(s, set.Name) })
	if err := s.Validate(); err != nil {
		return err
	}
	return f.simulate(ctx, s)
}

// override applies one flag that was given.
func (f *simFlags) override(s *scenario.Scenario, name string) {
	switch name {
	case "seed":
		s.Seed = f.seed
	case "warmup":
		s.Warmup = f.warmup
	case "settle":
		s.Settle = f.settle
	case "duration":
		s.Duration = f.duration
		s.Faults = slices.DeleteFunc(s.Faults, func(fault scenario.Fault) bool { return fault.At > s.Duration })
		for i := range s.Channels {
			c := &s.Channels[i]
			c.Bursts = slices.DeleteFunc(c.Bursts, func(b scenario.Burst) bool { return b.At > s.Duration })
		}
	case "participants":
		*s = *s.Scale(float64(f.participants) / float64(s.Participants))
		s.Participants = f.participants // Scale would round a bad number up to one
	}
}

func (f *simFlags) simulate(ctx context.Context, s *scenario.Scenario) (err error) {
	if f.cpuProfile != "" {
		file, err := os.Create(f.cpuProfile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	progress := simProgress{scenario: s, began: time.Now(), memProfile: f.memProfile}
	f.options.Progress = progress.note
	prepareHeap(s.Participants)
	rep, err := sim.Run(ctx, s, f.options)
	if err != nil {
		return err
	}
	return errors.Join(printReport(rep, f.json), progress.err)
}
