package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"kestrel.example/skein/frugal"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm"
)

// progressEvery is the time between two lines of progress.
const progressEvery = 5 * time.Second

// swarmFlags are the flags that run and slice share.
type swarmFlags struct {
	set                  *flag.FlagSet
	seed                 int64
	scale                float64
	together, noCarriers bool
	keeperMbit           int
	profileDir           string
}

func newSwarmFlags(synopsis string) *swarmFlags {
	f := &swarmFlags{set: newFlags(synopsis)}
	f.set.Int64Var(&f.seed, "seed", 0, "use this seed instead of the file's")
	f.set.Float64Var(&f.scale, "scale", 1, "run this `share` of the scenario's people")
	f.set.BoolVar(&f.together, "together", false, "run all phones in one process, sharing signature checks")
	f.set.IntVar(&f.keeperMbit, "keeper-uplink", 0, "give each keeper an uplink of so many `Mbit/s`, instead of the file's keeper_uplink_mbit")
	f.set.BoolVar(&f.noCarriers, "no-carriers", false, "have every author publish its own messages")
	f.set.StringVar(&f.profileDir, "profile-dir", "", "write a CPU profile of each process into this `folder`")
	return f
}

// config parses the arguments and loads the scenario that they name.
func (f *swarmFlags) config(args []string) (c swarm.Config, err error) {
	files, err := parseFlags(f.set, args)
	if err != nil {
		return c, err
	}
	if len(files) != 1 {
		return c, fmt.Errorf("want one scenario file: skein-lab %s", f.set.Name())
	}
	if c.Scenario, err = scenario.Load(files[0]); err != nil {
		return c, err
	}
	f.set.Visit(func(given *flag.Flag) {
		switch given.Name {
		case "seed":
			c.Scenario.Seed = f.seed
		case "keeper-uplink":
			c.Scenario.KeeperUplinkMbit = f.keeperMbit
		}
	})
	if err := c.Scenario.Validate(); err != nil {
		return c, err
	}
	if !(f.scale > 0 && f.scale <= 1) {
		return c, fmt.Errorf("--scale is %v, but must be above 0 and at most 1", f.scale)
	}
	c.Scenario = c.Scenario.Scale(f.scale)
	c.ProfileDir = f.profileDir
	if f.together {
		c.System = swarm.Skein{NoCarriers: f.noCarriers, Codec: fixture.NewSharedCodec()}
		return c, nil
	}
	c.System = swarm.Skein{}
	c.Command, err = phoneStarter(f.noCarriers)
	return c, err
}

// phoneStarter returns a maker of commands that run this program as one phone.
func phoneStarter(noCarriers bool) (func() *exec.Cmd, error) {
	self, err := os.Executable()
	return swarm.PhoneCommand(self, "phone", fmt.Sprint("--no-carriers=", noCarriers)), err
}

func phoneCommand(_ context.Context, args []string) error {
	var system swarm.Skein
	flags := newFlags("phone")
	flags.BoolVar(&system.NoCarriers, "no-carriers", false, "as for run")
	if err := flags.Parse(args); err != nil {
		return err
	}
	runtime.MemProfileRate = 0 // as in an app, which does not link the profiler
	frugal.Slacken()
	frugal.Apply()
	swarm.Serve(system)
	return nil
}

func runCommand(ctx context.Context, args []string) error {
	flags := newSwarmFlags("run FILE [flags]")
	asJSON := flags.set.Bool("json", false, "print the report as JSON")
	keep := flags.set.String("keep", "", "keep the phones' disks and records in this new `folder`")
	c, err := flags.config(args)
	if err != nil {
		return err
	}
	if *keep != "" {
		if err := os.Mkdir(*keep, 0o700); err != nil {
			return err
		}
		c.Disks, c.Records = filepath.Join(*keep, "disks"), filepath.Join(*keep, "records")
	}
	var next mono.Time
	c.Progress = func(p swarm.Progress) {
		if p.Now >= next {
			next = next.Add(progressEvery)
			fmt.Fprintf(os.Stderr, "%4.0f s  %-8s  %d of %d phones up, %d sent, %d unconfirmed, %d read\n",
				p.Now.Sub(0).Seconds(), phase(c.Scenario, p.Now), p.Running, p.Phones, p.Sent, p.Unconfirmed, p.Deliveries)
		}
	}
	r, err := swarm.Run(ctx, c)
	return conclude(r, err, *asJSON)
}

func phase(s *scenario.Scenario, now mono.Time) string {
	switch {
	case now < s.Start():
		return "warm-up"
	case now < s.End():
		return "sending"
	default:
		return "settling"
	}
}

// conclude prints a run's report, if it has one, and returns the error that decides the exit code.
func conclude(r *report.Report, runErr error, asJSON bool) error {
	if r == nil {
		return runErr
	}
	return errors.Join(runErr, printReport(r, asJSON))
}
