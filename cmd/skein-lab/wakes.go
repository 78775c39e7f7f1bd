package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"kestrel.example/skein/lab/wakes"
)

func wakesCommand(ctx context.Context, args []string) error {
	flags := newFlags("wakes SKEIN [flags]")
	channels := flags.Int("channels", 6000, "how many channels the three keepers have")
	wakeRate := flags.Int("wakes", 5000, "cold wakes a second at one keeper, of 15 channels each")
	sendRate := flags.Int("sends", 2000, "messages a second, to all three")
	duration := flags.Duration("duration", 20*time.Second, "how long each load lasts")
	port := flags.Int("port", 7500, "the first of the keepers' three ports on loopback")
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
	fleet, err := wakes.StartFleet(ctx, rest[0], dir, uint16(*port))
	defer fleet.Stop()
	if err != nil {
		return err
	}
	began := time.Now()
	phones, err := fleet.Attach(ctx, *channels)
	if err != nil {
		return err
	}
	fmt.Printf("%d channels attached in %.1f s\n", *channels, time.Since(began).Seconds())
	for _, rates := range [][2]int{{0, 0}, {*wakeRate, 0}, {0, *sendRate}, {*wakeRate, *sendRate}} {
		if err := measureLoad(ctx, fleet, phones, rates[0], rates[1], *duration); err != nil {
			return err
		}
	}
	for _, fault := range []struct {
		name  string
		wipe  bool
		sends int
	}{{"a kill", false, 0}, {"a kill, having missed that load", false, *sendRate}, {"a wipe", true, 0}} {
		took, err := fleet.Restart(ctx, fault.wipe, func() { printOutcome("sends with it down", wakes.Run(ctx, fault.sends, *duration, phones.Send)) })
		if err != nil {
			return err
		}
		fmt.Printf("ready %.2f s after %s\n", took.Seconds(), fault.name)
	}
	return nil
}

func measureLoad(ctx context.Context, fleet *wakes.Fleet, phones *wakes.Phones, wakeRate, sendRate int, duration time.Duration) error {
	before, _, err := fleet.Usage()
	var woken, sent wakes.Outcome
	var loads sync.WaitGroup
	loads.Go(func() { woken = wakes.Run(ctx, wakeRate, duration, phones.Wake) })
	loads.Go(func() { sent = wakes.Run(ctx, sendRate, duration, phones.Send) })
	time.Sleep(duration)
	loads.Wait()
	after, resident, laterErr := fleet.Usage()
	fmt.Printf("%d wakes and %d sends a second: %.2f cores, %d MB\n", wakeRate, sendRate, (after-before).Seconds()/duration.Seconds(), resident/1e6)
	printOutcome("wakes", woken)
	printOutcome("sends", sent)
	return errors.Join(err, laterErr, woken.Err, sent.Err)
}

func printOutcome(name string, o wakes.Outcome) {
	if o.Calls > 0 {
		const unit = 100 * time.Microsecond
		fmt.Printf("  %s: %d of %d failed; p50 %v, p99 %v, max %v\n", name, o.Failed, o.Calls, o.P50.Round(unit), o.P99.Round(unit), o.Max.Round(unit))
	}
}
