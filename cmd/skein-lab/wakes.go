package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime/debug"
	"time"

	"kestrel.example/skein"
	"kestrel.example/skein/lab/wakes"
)

// pinned is a network whose first server runs on a list of CPUs, unless that is empty.
type pinned struct {
	wakes.Loopback
	cpus string
}

func (p pinned) Start(server int, cmd *exec.Cmd) error {
	if server == 0 && p.cpus != "" {
		cmd.Args = append([]string{"taskset", "-c", p.cpus}, cmd.Args...)
		cmd.Path, cmd.Err = exec.LookPath(cmd.Args[0])
	}
	return cmd.Start()
}

func wakesCommand(ctx context.Context, args []string) error {
	flags := newFlags("wakes SKEIN [flags]")
	channels := flags.Int("channels", 6000, "how many channels the three keepers have")
	wakeRate := flags.Int("wakes", 5000, "cold wakes a second at one keeper, of 15 channels each")
	sendRate := flags.Int("sends", 2000, "messages a second, to all three")
	duration := flags.Duration("duration", 20*time.Second, "how long each load lasts")
	port := flags.Int("port", 7500, "the first of the keepers' three ports on loopback")
	cpus := flags.String("cpus", "", "give the keeper that is woken these CPUs, such as 0-7; start this command on the others, with taskset")
	rest, err := parseFlags(flags, args)
	switch {
	case err != nil:
		return err
	case len(rest) != 1:
		return errors.New("give the path of the skein binary")
	case *channels < 1 || min(*wakeRate, *sendRate, int(*duration)) < 0 || *port < 1 || *port > 65533:
		return errors.New("a number is out of range")
	}
	dir, err := os.MkdirTemp("", "skein-wakes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	debug.SetGCPercent(1000) // the load's own pauses count as waits, and its heap is small
	fleet, err := wakes.StartFleet(ctx, rest[0], dir, pinned{wakes.Loopback(*port), *cpus})
	defer fleet.Stop()
	if err != nil {
		return err
	}
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	go skein.ServeIntroducer(ctx, conn) //nolint:errcheck // it ends with the process
	fleet.Introducers = []string{conn.LocalAddr().String()}
	return measureFleet(ctx, fleet, *channels, wakes.Rates{Wakes: *wakeRate, Sends: *sendRate, Duration: *duration})
}

func measureFleet(ctx context.Context, fleet *wakes.Fleet, channels int, rates wakes.Rates) error {
	began := time.Now()
	phones, err := fleet.Attach(ctx, channels)
	if err != nil {
		return err
	}
	fmt.Printf("%d channels attached in %.1f s\n", channels, time.Since(began).Seconds())
	phones.OnlyFirst = true
	for _, part := range []wakes.Rates{{}, {Wakes: rates.Wakes}, {Sends: rates.Sends}, rates} {
		part.Duration = rates.Duration
		result, err := wakes.Measure(ctx, fleet.Servers, phones, part)
		fmt.Println(result)
		if err := errors.Join(err, result.Woken.Err, result.Sent.Err); err != nil {
			return err
		}
	}
	for _, fault := range []struct {
		name  string
		wipe  bool
		sends int
	}{{"a kill", false, 0}, {"a kill, having missed that load", false, rates.Sends}, {"a wipe", true, 0}} {
		var missed wakes.Outcome
		took, err := fleet.Restart(ctx, fault.wipe, func() { missed = wakes.Run(ctx, fault.sends, rates.Duration, phones.Send) })
		if err := errors.Join(err, missed.Err); err != nil {
			return err
		}
		fmt.Printf("ready %.2f s after %s\n", took.Seconds(), fault.name)
	}
	return nil
}
