// Command skein-lab runs scenario files against Skein, on the simulator or on
// real processes, and judges whether every promise held.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
)

// Exit codes other than success.
const (
	exitBroken = 1 // the run finished and a promise was broken
	exitFailed = 2 // bad usage, or the run could not be made
)

// errBroken is what a command returns after it has printed a report with a broken promise.
var errBroken = errors.New("a promise was broken")

// A command is one subcommand.
type command struct {
	summary string // one line for the usage; empty hides the command
	run     func(ctx context.Context, args []string) error
}

var commands = map[string]command{
	"confer":  {"judge with the other machines over the network; the first prints the report", conferCommand},
	"demo":    {"watch a dozen real nodes chat through loss and kills", demoCommand},
	"examine": {"reduce one machine's records to a sheet for judge", examineCommand},
	"fuzz":    {"simulate small scenarios and faults drawn from seeds", fuzzCommand},
	"judge":   {"merge all machines' sheets, and after the last round print the report", judgeCommand},
	"phone":   {"", phoneCommand},
	"plot":    {"draw the wait and the upload of JSON reports as SVG", plotCommand},
	"run":     {"run a scenario on real processes and judge it", runCommand},
	"sim":     {"run a scenario on the simulator", simCommand},
	"slice":   {"run one machine's part of a scenario", sliceCommand},
	"wakes":   {"measure three real keepers under cold wakes and messages", wakesCommand},
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := dispatch(ctx, os.Args[1:])
	stop()
	os.Exit(code)
}

func dispatch(ctx context.Context, args []string) int {
	if len(args) == 0 {
		usage(os.Stderr)
		return exitFailed
	}
	if slices.Contains([]string{"help", "-h", "-help", "--help"}, args[0]) {
		usage(os.Stdout)
		return 0
	}
	cmd, ok := commands[args[0]]
	if !ok {
		fmt.Fprintf(os.Stderr, "skein-lab: unknown command %q\n\n", args[0])
		usage(os.Stderr)
		return exitFailed
	}
	err := cmd.run(ctx, args[1:])
	if err == nil || errors.Is(err, flag.ErrHelp) {
		return 0
	}
	fmt.Fprintf(os.Stderr, "skein-lab %s: %v\n", args[0], err)
	if errors.Is(err, errBroken) {
		return exitBroken
	}
	return exitFailed
}

func usage(w io.Writer) {
	text := "Usage: skein-lab COMMAND [arguments]\n\n"
	for _, name := range slices.Sorted(maps.Keys(commands)) {
		if summary := commands[name].summary; summary != "" {
			text += fmt.Sprintf("  %-8s %s\n", name, summary)
		}
	}
	_, _ = io.WriteString(w, text+"\nRun skein-lab COMMAND --help for its flags.\n")
}

// newFlags returns the flag set of a command whose arguments are described by synopsis.
func newFlags(synopsis string) *flag.FlagSet {
	flags := flag.NewFlagSet(synopsis, flag.ContinueOnError)
	flags.Usage = func() {
		fmt.Fprintf(os.Stderr, "Usage: skein-lab %s\n", synopsis)
		flags.PrintDefaults()
	}
	return flags
}

// parseFlags accepts flags before and after the other arguments, and returns those.
func parseFlags(flags *flag.FlagSet, args []string) ([]string, error) {
	var rest []string
	for {
		if err := flags.Parse(args); err != nil {
			return nil, err
		}
		if flags.NArg() == 0 {
			return rest, nil
		}
		rest, args = append(rest, flags.Arg(0)), flags.Args()[1:]
	}
}
