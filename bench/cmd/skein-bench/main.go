// Command skein-bench runs a scenario file on gossipsub or on Skein, through the same network
// namespaces, faults and judge. It needs Linux and root.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"kestrel.example/skein/bench/gossip"
	"kestrel.example/skein/bench/jet"
	"kestrel.example/skein/lab/swarm"
)

const usage = `Usage:
  skein-bench run [flags] FILE              one run of one system; prints its report as JSON
  skein-bench slice [flags] FILE HOST...    one machine's part of a run, for skein-lab examine and judge
  skein-bench wakes [flags] SYSTEM          cold wakes and sends at three servers: nats, or the path of skein
  skein-bench keeper [flags] SYSTEM...      the capacity of one server, for several systems in turn
  skein-bench table REPORT...               reports side by side, as a Markdown table
  skein-bench csv REPORT...                 the same as CSV, for cmd/plot

Skein's phones are run by the skein-lab that lies beside this program.`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := dispatch(ctx, os.Args[1:])
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "skein-bench:", err)
		os.Exit(2)
	}
}

func dispatch(ctx context.Context, args []string) error {
	if len(args) == 0 {
		return fmt.Errorf("no command\n%s", usage)
	}
	switch args[0] {
	case "run":
		return runCommand(ctx, args[1:])
	case "slice":
		return sliceCommand(ctx, args[1:])
	case "wakes":
		return wakesCommand(ctx, args[1:])
	case "keeper":
		return keeperCommand(ctx, args[1:])
	case "nats-server":
		return jet.Serve(ctx, strings.Join(args[1:], ""))
	case "table":
		return writeTable(os.Stdout, args[1:])
	case "csv":
		return writeCSV(os.Stdout, args[1:])
	case "phone":
		tuning, err := gossip.ParseTuning(strings.Join(args[1:], ","))
		if err == nil {
			swarm.Serve(gossip.System{Tuning: tuning})
		}
		return err
	case "help", "-h", "--help":
		fmt.Println(usage)
		return nil
	default:
		return fmt.Errorf("unknown command %q\n%s", args[0], usage)
	}
}
