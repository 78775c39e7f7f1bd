//go:build linux

// Audit checks Skein's promises from outside: it drives real nodes over HTTP through faults, records what the apps
// send and get, and checks the records. It shares no code with the product. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

const usage = `usage: audit run [flags]       everything, on this machine, as root
       audit suite [flags]     every kind of run and every staged case, likewise
       audit invite [flags]    several machines: make the channel, on the first
       audit machine [flags]   several machines: run this one's members
       audit check FOLDER...   check kept records

The exit code is 1 if a promise was broken, and 2 if the check could not be made.
`

// fewestMembers leaves every kind of fault a victim, and the victim some neighbours.
const fewestMembers = 8

var errFindings = errors.New("promises were broken")

type options struct {
	seed                 uint64
	members, loss        int
	rate                 float64
	duration, settle     time.Duration
	skein, data, records string
	machines, invite     string
	machine              int
	start                int64
	fromNow, hardware    bool
	older                string
	retain, trimmers     int
	calls, ruin          bool
	without, stage       string
	only                 string
	jobs, stretch        int
}

func (o *options) flags() *flag.FlagSet {
	f := flag.NewFlagSet("audit", flag.ExitOnError)
	f.Uint64Var(&o.seed, "seed", 1, "draws the load and the faults")
	f.IntVar(&o.members, "members", 32, "nodes in the channel")
	f.IntVar(&o.loss, "loss", 15, "percent of packets lost (run)")
	f.Float64Var(&o.rate, "rate", 300, "messages a second at the peak")
	f.DurationVar(&o.duration, "duration", time.Minute, "of the load and the faults")
	f.DurationVar(&o.settle, "settle", 90*time.Second, "time allowed afterwards for everything to arrive")
	f.BoolVar(&o.fromNow, "from-now", false, "the last member is also wiped and joins from now (run)")
	f.BoolVar(&o.hardware, "hardware", false, "add damaged records, failed syncs and jams; needs strace (run)")
	f.IntVar(&o.retain, "retain", 0, "the last -trimmers members keep only this many bytes of history (run)")
	f.IntVar(&o.trimmers, "trimmers", 1, "how many members -retain applies to (run)")
	f.BoolVar(&o.calls, "calls", false, "apps also sync, give up, leave, sleep and restore backups (run)")
	f.BoolVar(&o.ruin, "ruin", false, "files are also deleted, zeroed or cut short (run)")
	f.IntVar(&o.stretch, "stretch", 1, "faults last so many times as long, and are as much rarer (run)")
	f.StringVar(&o.without, "without", "", "leave out the faults whose names match this pattern (run)")
	f.StringVar(&o.stage, "case", "", "play this staged case in place of drawn faults (run)")
	f.StringVar(&o.only, "only", "", "only the runs whose names match this pattern (suite)")
	f.IntVar(&o.jobs, "jobs", 4, "runs at a time (suite)")
	f.StringVar(&o.older, "older", "", "an older program, on which all start and from which all are upgraded under load (run); several, with commas (suite)")
	f.StringVar(&o.skein, "skein", "", "the program to test (run builds it by default)")
	f.StringVar(&o.records, "records", "", "keep the records and the nodes' logs in this new folder")
	f.StringVar(&o.data, "data", "", "folder for the nodes' disks (invite, machine)")
	f.StringVar(&o.machines, "machines", "", "every machine's IP address, with commas (invite, machine)")
	f.IntVar(&o.machine, "machine", 0, "this machine's index in -machines (machine)")
	f.StringVar(&o.invite, "invite", "", "what invite printed (machine)")
	f.Int64Var(&o.start, "start", 0, "Unix time at which the load begins (machine)")
	f.Usage = func() {
		fmt.Fprint(os.Stderr, usage, "\n")
		f.PrintDefaults()
	}
	return f
}

func main() {
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := dispatch(ctx)
	stop()
	if errors.Is(err, errFindings) {
		os.Exit(1)
	} else if err != nil {
		log.Print("audit: ", err)
		os.Exit(2)
	}
}

func dispatch(ctx context.Context) error {
	var o options
	f := o.flags()
	commands := map[string]func(context.Context, options) error{
		"run": runIsolated, "suite": runSuite, "inside": runInside, "invite": printInvite, "machine": runMachine,
		"check": func(context.Context, options) error { return checkFolders(f.Args()...) },
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		f.Usage()
		return errors.New("no such command")
	}
	_ = f.Parse(os.Args[2:]) // exits on an error
	switch {
	case f.NArg() > 0 && os.Args[1] != "check":
		return fmt.Errorf("unexpected argument %q", f.Arg(0))
	case o.members < fewestMembers || o.rate <= 0 || o.duration <= 0 || o.loss < 0 || o.loss > 99:
		return fmt.Errorf("give at least %d -members, a -rate and a -duration above 0, and a -loss from 0 to 99", fewestMembers)
	case o.trimmers > o.members || o.stretch < 1:
		return errors.New("give no more -trimmers than -members, and a -stretch of 1 or more")
	case o.stage != "" && stages[o.stage].play == nil:
		return fmt.Errorf("the cases are %s", strings.Join(slices.Sorted(maps.Keys(stages)), ", "))
	}
	if _, err := regexp.Compile(o.without + "|" + o.only); err != nil {
		return err
	}
	return commands[os.Args[1]](ctx, o)
}
