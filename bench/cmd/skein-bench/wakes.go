package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"kestrel.example/skein/bench/jet"
	"kestrel.example/skein/bench/testnet"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/record"
	"kestrel.example/skein/lab/wakes"
)

// lossyLinks gives a round trip of 90 ms between a phone and a server. Only its links are used.
const lossyLinks = `duration = "1s"
participants = 20
keepers = 3
introducers = 0
channels = [{members = 2, rate = 0}]
network = {loss_in = 0.15, loss_out = 0.15, delay = "43ms", jitter = "0s"}`

// lossy is a wakes.Network of namespaces.
type lossy struct {
	*testnet.Network
	phones int
}

func (l lossy) Addr(server int) netip.AddrPort { return l.Network.Addr(l.phones + server) }

func (l lossy) Start(server int, cmd *exec.Cmd) error { return l.Network.Start(l.phones+server, cmd) }

func (l lossy) AsPhone(open func() error) error { return l.Do(rand.IntN(l.phones), open) } //nolint:gosec // it is only load

// openLossy returns a network that lasts as long as the process.
func openLossy(ctx context.Context, dir string) (wakes.Network, error) {
	s, err := scenario.Parse([]byte(lossyLinks))
	if err != nil {
		return nil, err
	}
	p := plan.New(s)
	network, err := testnet.New(p, testnet.Machines{})
	meter, meterErr := record.OpenMeter(filepath.Join(dir, "traffic"), 0, s.End())
	if err := errors.Join(err, meterErr); err != nil {
		return nil, err
	}
	noHits := plan.NewHistory(p.Nodes(), nil)
	go network.Carry(ctx, time.Now(), func(int) *record.Meter { return meter }, func() *plan.History { return noHits }) //nolint:errcheck // every call then fails
	return lossy{network, p.Phones}, nil
}

func wakesCommand(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("wakes", flag.ContinueOnError)
	var rates wakes.Rates
	flags.IntVar(&rates.Wakes, "wakes", 100, "cold wakes a second, of 15 channels each")
	flags.IntVar(&rates.Sends, "sends", 100, "messages a second")
	flags.DurationVar(&rates.Duration, "duration", 30*time.Second, "how long each of the two loads lasts")
	channels := flags.Int("channels", 6000, "how many channels there are")
	clean := flags.Bool("clean", false, "use loopback, and not 15% loss each way and a round trip of 90 ms")
	unsynced := flags.Bool("unsynced", false, "let NATS answer before it has synced, as it does by default")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if flags.NArg() != 1 || min(rates.Wakes, rates.Sends, *channels, int(rates.Duration)) < 1 {
		return errors.New(`give numbers above 0, and then "nats" or the path of the skein binary`)
	}
	dir, err := os.MkdirTemp("", "skein-wakes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var network wakes.Network = wakes.Loopback(7500)
	if !*clean {
		if network, err = openLossy(ctx, dir); err != nil {
			return err
		}
	}
	var servers *wakes.Servers
	var load wakes.Load
	if flags.Arg(0) == "nats" {
		var cluster *jet.Cluster
		if cluster, err = jet.Start(ctx, []string{os.Args[0], "nats-server"}, dir, network, !*unsynced); err == nil {
			load, err = cluster.Attach(ctx, *channels)
		}
		servers = cluster.Servers
	} else {
		var fleet *wakes.Fleet
		if fleet, err = wakes.StartFleet(ctx, flags.Arg(0), dir, network); err == nil {
			load, err = fleet.Attach(ctx, *channels)
		}
		servers = fleet.Servers
	}
	defer servers.Stop()
	for _, part := range []wakes.Rates{{Sends: rates.Sends}, {Wakes: rates.Wakes}, {}} {
		if err != nil {
			return err
		}
		var result wakes.Result
		part.Duration = rates.Duration
		result, err = wakes.Measure(ctx, servers, load, part)
		if fmt.Println(result); result.Woken.Failed+result.Sent.Failed > 0 {
			fmt.Println("  for example:", errors.Join(result.Woken.Err, result.Sent.Err))
		}
	}
	return err
}
