// Command behind measures phones that fetch a backlog from their keepers, on real processes, for several builds of skein-lab in turn.
//
//	behind [flags] long NAME=/path/to/skein-lab ...    180,000 messages on a line of 30 Mbit/s
//	behind [flags] thin NAME=/path/to/skein-lab ...    wakes of 5 s on a line of 0.5 Mbit/s
//
// It prints a line of CSV for each run. bench/README.md describes the columns.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"

	"kestrel.example/skein/bench/labrun"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "behind:", err)
		os.Exit(1)
	}
}

// run alternates the builds. A run that breaks a promise does not end the others, but makes the command fail at the end.
func run(ctx context.Context) error {
	repeats := flag.Int("repeats", 3, "runs of each build")
	firstSeed := flag.Int("seed", 1, "the seed of the first run; each repeat takes the next")
	folder := flag.String("out", "behind", "the `folder` for scenarios and reports")
	flag.Parse()
	w, known := workloads[flag.Arg(0)]
	if !known {
		return errors.New("usage: behind [flags] long|thin NAME=/path/to/skein-lab NAME=/path/to/other")
	}
	builds, err := labrun.ParseBuilds(flag.Args()[1:])
	if err != nil {
		return err
	}
	if err := os.MkdirAll(*folder, 0o750); err != nil {
		return err
	}
	fmt.Println("build,seed," + w.columns + ",promises_held")
	var broken []error
	for seed := *firstSeed; seed < *firstSeed+*repeats; seed++ {
		for _, b := range builds {
			name := fmt.Sprintf("%s-%s-seed%d", flag.Arg(0), b.Name, seed)
			o, err := w.measure(ctx, b, filepath.Join(*folder, name), seed)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			fmt.Printf("%s,%d,%s,%t\n", b.Name, seed, w.figures(o), !o.report.Broken())
			if o.report.Broken() {
				broken = append(broken, fmt.Errorf("%s broke a promise", name))
			}
		}
	}
	return errors.Join(broken...)
}
