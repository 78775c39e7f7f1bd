// Package capacity measures what one server of three can serve, for several builds of the keeper and for NATS JetStream in turn.
package capacity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel.example/skein/lab/wakes"
)

// Config describes a comparison.
type Config struct {
	// Systems holds paths of skein binaries, "nats" or "nats-unsynced". All the binaries run on the same folders.
	Systems []string
	// NATS is a command that calls jet.Serve with one more argument.
	NATS             []string
	Loads            []Load
	Channels, Rounds int
	Duration         time.Duration
	// CPUs are those of the server that is measured, and OtherCPUs those of the other two, as taskset takes them. Either may be empty.
	// A slash in OtherCPUs gives each of the two its own.
	CPUs, OtherCPUs string
	Loss            float64
	// UplinkMbit is the keepers' --uplink.
	UplinkMbit uint
	// ColdRate is how many phones a second get their first tickets before a load. The keeper must be able to serve that.
	ColdRate int
	Out      io.Writer
}

// system is three servers and their phones.
type system interface {
	// begin readies the servers for a turn of the system with that name, and returns a line about that or "".
	begin(ctx context.Context, name string) (string, error)
	// prepare does all the work of a load that is not to be timed, and returns its parts.
	prepare(ctx context.Context, load Load) []part
	servers() *wakes.Servers
	close() error
}

// part runs one kind of calls. It returns its figures, and an error if any answer was wrong.
type part func() (string, error)

func timed(name string, duration time.Duration, run func() wakes.Outcome) part {
	return func() (string, error) {
		o := run()
		return fmt.Sprintf("%s %.0f/s p50 %.1f p99 %.1f ms failed %d", name, float64(o.InTime)/duration.Seconds(), o.P50.Seconds()*1e3, o.P99.Seconds()*1e3, o.Failed), o.Err
	}
}

func describe(got *wakes.Downloads, duration time.Duration) string {
	seconds := duration.Seconds()
	return fmt.Sprintf("backlog %.0fk/s %.0f MB/s refused %d", float64(got.Messages.Load())/seconds/1e3, float64(got.Bytes.Load())/seconds/1e6, got.Refusals.Load())
}

func (c Config) needsBacklogs() bool {
	return slices.ContainsFunc(c.Loads, func(l Load) bool { return l.Readers > 0 })
}

// Compare prints a line for each load on each system in each round.
func Compare(ctx context.Context, dir string, config Config) (err error) {
	debug.SetGCPercent(400) // the load's own pauses count as waits
	running := map[string]system{}
	defer func() {
		for _, s := range running {
			err = errors.Join(err, s.close())
		}
	}()
	for range config.Rounds {
		for _, name := range config.Systems {
			kind, start := "keepers", startKeepers
			if name == "nats" || name == "nats-unsynced" {
				kind, start = name, startNATS
			}
			if running[kind] == nil {
				folder := filepath.Join(dir, kind)
				if err := os.Mkdir(folder, 0o700); err != nil {
					return err
				}
				network := pinned{wakes.Loopback(7500 + 10*len(running)), config.CPUs, config.OtherCPUs} //nolint:gosec // there are three kinds
				if running[kind], err = start(ctx, name, folder, network, config); err != nil {
					return err
				}
			}
			if err := takeTurn(ctx, name, running[kind], config); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func takeTurn(ctx context.Context, name string, s system, config Config) error {
	line, err := s.begin(ctx, name)
	if err != nil {
		return err
	} else if line != "" {
		fmt.Fprintf(config.Out, "%s: %s\n", filepath.Base(name), line)
	}
	for _, load := range config.Loads {
		if !strings.Contains(filepath.Base(name), load.Only) {
			continue
		}
		parts := s.prepare(ctx, load)
		runtime.GC()
		lines, errs := make([]string, len(parts)+1), make([]error, len(parts)+1)
		var all sync.WaitGroup
		for i, run := range parts {
			all.Go(func() { lines[i], errs[i] = run() })
		}
		lines[len(parts)], errs[len(parts)] = s.servers().UseDuring(max(config.Duration, load.Rest))
		all.Wait()
		fmt.Fprintf(config.Out, "%s %v: %s\n", filepath.Base(name), load, strings.Join(lines, "; "))
		if err := errors.Join(errs...); err != nil {
			return err
		}
	}
	return nil
}

// pinned is loopback, with the servers on given CPUs.
type pinned struct {
	wakes.Loopback
	first, others string
}

func (p pinned) Start(server int, cmd *exec.Cmd) error {
	cpus := p.first
	if others := strings.Split(p.others, "/"); server > 0 {
		cpus = others[min(server, len(others))-1]
	}
	if cpus != "" {
		cmd.Args = append([]string{"taskset", "-c", cpus}, cmd.Args...)
		cmd.Path, cmd.Err = exec.LookPath(cmd.Args[0])
	}
	return cmd.Start()
}
