package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"time"

	"kestrel.example/skein/bench/capacity"
)

func keeperCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("keeper", flag.ContinueOnError)
	config := capacity.Config{Out: os.Stdout, NATS: []string{os.Args[0], "nats-server"}}
	flags.IntVar(&config.Channels, "channels", 6000, "how many channels there are")
	flags.IntVar(&config.Rounds, "rounds", 3, "how often the systems take turns")
	flags.DurationVar(&config.Duration, "duration", 3*time.Second, "how long each load lasts")
	flags.StringVar(&config.CPUs, "cpus", "", "the CPUs of the server that is measured, such as 0-3; start this command on others, with taskset")
	flags.StringVar(&config.OtherCPUs, "other-cpus", "", "the CPUs of the other two servers, such as 4-7/8-11 for four each")
	flags.Float64Var(&config.Loss, "loss", 0, "the share of a keeper's phones' packets that is lost each way, such as 0.15")
	flags.IntVar(&config.ColdRate, "cold-rate", 4000, "the rate at which phones get their first resumption tickets, before a load is timed")
	flags.UintVar(&config.UplinkMbit, "uplink", 100_000, "the keepers' uplink in Mbit/s, of which backlogs get a third")
	flags.Func("load", "a load such as wakes=5000,sends=2000; repeat the flag for more. See the README", func(text string) error {
		load, err := capacity.ParseLoad(text)
		config.Loads = append(config.Loads, load)
		return err
	})
	if err := flags.Parse(args); err != nil {
		return err
	}
	if config.Systems = flags.Args(); len(config.Systems) == 0 || len(config.Loads) == 0 {
		return errors.New(`give a --load, and then the systems: paths of skein binaries, "nats" or "nats-unsynced"`)
	}
	if min(config.Channels, config.Rounds, config.ColdRate, int(config.Duration)) < 1 || config.Loss < 0 || config.Loss >= 1 {
		return errors.New("a number is out of range")
	}
	dir, err := os.MkdirTemp("", "skein-keeper-")
	if err != nil {
		return fmt.Errorf("a folder for the servers: %w", err)
	}
	defer os.RemoveAll(dir)
	return capacity.Compare(ctx, dir, config)
}
