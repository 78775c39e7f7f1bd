package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"time"

	"kestrel.example/skein/bench/gossip"
	"kestrel.example/skein/bench/testnet"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm"
)

// gcPercent makes collections rare in the process that forwards, since each one holds packets up.
const gcPercent = 1000

// options are the flags that run and slice share.
type options struct {
	*flag.FlagSet
	system string
	tuning string
	clean  bool
	seed   *int64
}

func newOptions(command string) *options {
	o := &options{FlagSet: flag.NewFlagSet(command, flag.ContinueOnError)}
	o.StringVar(&o.system, "system", "gossipsub", "gossipsub or skein")
	o.StringVar(&o.tuning, "tune", "", "`changes` to gossipsub, such as id=8,batch=20ms; bench/README.md lists them")
	o.BoolVar(&o.clean, "clean", false, "take away the network's loss, delay, jitter and duplicates")
	o.Func("seed", "use this `number` instead of the file's seed", func(text string) error {
		seed, err := strconv.ParseInt(text, 10, 64)
		o.seed = &seed
		return err
	})
	return o
}

// config loads the scenario that the first argument names, and chooses the program for its phones.
func (o *options) config() (c swarm.Config, err error) {
	if c.Scenario, err = scenario.Load(o.Arg(0)); err != nil {
		return c, err
	}
	if o.seed != nil {
		c.Scenario.Seed = *o.seed
	}
	if n := &c.Scenario.Network; o.clean {
		*n = scenario.Network{UplinkMbit: n.UplinkMbit, DownlinkMbit: n.DownlinkMbit, NAT: n.NAT, SymmetricNAT: n.SymmetricNAT}
	}
	program, err := os.Executable()
	if err != nil {
		return c, err
	}
	args := []string{"phone"}
	switch o.system {
	case "gossipsub":
		var tuning gossip.Tuning
		tuning, err = gossip.ParseTuning(o.tuning)
		c.System, args = gossip.System{Tuning: tuning}, append(args, o.tuning)
	case "skein":
		if o.tuning != "" {
			return c, errors.New("--tune is for gossipsub only")
		}
		c.System = swarm.Skein{}
		// In this program, Skein would be charged for libp2p's memory.
		program, err = exec.LookPath(filepath.Join(filepath.Dir(program), "skein-lab"))
	default:
		err = fmt.Errorf("--system is %q, but must be gossipsub or skein", o.system)
	}
	c.Command = swarm.PhoneCommand(program, args...)
	return c, err
}

// withNetwork calls run with a network made for c, and returns how well its forwarder kept up.
func withNetwork(c swarm.Config, machines testnet.Machines, run func(swarm.Config) error) (testnet.Health, error) {
	network, err := testnet.New(plan.New(c.Scenario), machines)
	if err != nil {
		return testnet.Health{}, err
	}
	defer network.Close()
	debug.SetGCPercent(gcPercent)
	c.Network = network
	runErr := run(c)
	health, err := network.Health()
	return health, errors.Join(runErr, err)
}

// runCommand succeeds whatever the verdict, since gossipsub makes none of the promises.
func runCommand(ctx context.Context, args []string) error {
	o := newOptions("run")
	if err := o.Parse(args); err != nil {
		return err
	} else if o.NArg() != 1 {
		return errors.New("want one scenario file, after the flags")
	}
	c, err := o.config()
	if err != nil {
		return err
	}
	var r *report.Report
	health, err := withNetwork(c, testnet.Machines{}, func(c swarm.Config) (err error) {
		r, err = swarm.Run(ctx, c)
		return err
	})
	if r == nil {
		return err
	}
	r.Extra["system"], r.Extra["clean"], r.Extra["forwarder"] = o.system, o.clean, health
	r.Extra["tuning"] = o.tuning
	return errors.Join(err, r.WriteJSON(os.Stdout))
}

func sliceCommand(ctx context.Context, args []string) error {
	o := newOptions("slice")
	var s swarm.Slice
	o.IntVar(&s.Index, "index", 0, "this machine's place among the hosts, from 0")
	port := o.String("port", "7000", "the UDP `port` of every machine's tunnel")
	start := o.Int64("start", 0, "when the warm-up begins, in Unix `seconds`")
	o.StringVar(&s.Disks, "disks", "", "the `folder` for the phones' disks")
	o.StringVar(&s.Records, "records", "", "the `folder` for the evidence")
	if err := o.Parse(args); err != nil {
		return err
	} else if s.Index < 0 || s.Index >= o.NArg()-1 || *start == 0 {
		return errors.New("want --start, an --index among the hosts, and after the flags a scenario file and the hosts")
	}
	c, err := o.config()
	if err != nil {
		return err
	}
	machines := testnet.Machines{Self: s.Index}
	for _, host := range o.Args()[1:] {
		found, err := net.ResolveUDPAddr("udp4", net.JoinHostPort(host, *port))
		if err != nil {
			return err
		}
		s.Port = found.AddrPort().Port()
		s.Hosts = append(s.Hosts, found.AddrPort().Addr().Unmap())
		machines.Tunnels = append(machines.Tunnels, netip.AddrPortFrom(s.Hosts[len(s.Hosts)-1], s.Port))
	}
	s.Zero = time.Unix(*start, 0)
	c.Slice = s
	health, err := withNetwork(c, machines, func(c swarm.Config) error { return swarm.RunSlice(ctx, c) })
	fmt.Printf("forwarder: %+v\n", health)
	return err
}
