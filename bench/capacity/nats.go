package capacity

import (
	"context"

	"kestrel.example/skein/bench/jet"
	"kestrel.example/skein/lab/wakes"
)

type nats struct {
	config  Config
	cluster *jet.Cluster
	phones  *jet.Phones
}

func startNATS(ctx context.Context, name, dir string, network wakes.Network, config Config) (_ system, err error) {
	n := &nats{config: config}
	if n.cluster, err = jet.Start(ctx, config.NATS, dir, network, name == "nats"); err != nil {
		return n, err
	}
	if n.phones, err = n.cluster.Attach(ctx, config.Channels); err != nil {
		return n, err
	}
	n.phones.OnlyFirst = true
	if err := n.phones.WriteToAll(ctx); err != nil || !config.needsBacklogs() {
		return n, err
	}
	return n, n.phones.WriteBacklogs(ctx)
}

func (n *nats) begin(context.Context, string) (string, error) { return "", nil }

func (n *nats) prepare(ctx context.Context, load Load) (parts []part) {
	add := func(name string, rate int, call func(context.Context) error) {
		if rate > 0 {
			parts = append(parts, timed(name, n.config.Duration, func() wakes.Outcome {
				outcome := wakes.Run(ctx, rate, n.config.Duration, call)
				outcome.Err = nil // past its capacity calls time out, and are counted as failed
				return outcome
			}))
		}
	}
	add("wakes", load.Wakes, n.phones.Wake)
	add("sends", load.Sends, n.phones.SendAtOnce)
	if load.Readers > 0 {
		parts = append(parts, func() (string, error) {
			got, err := n.phones.ReadBacklogs(load.Readers, n.config.Duration)
			return describe(got, n.config.Duration), err
		})
	}
	return parts
}

func (n *nats) servers() *wakes.Servers { return n.cluster.Servers }

func (n *nats) close() error {
	n.cluster.Stop()
	return nil
}
