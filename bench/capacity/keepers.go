package capacity

import (
	"context"
	"fmt"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/lab/wakes"
)

type keepers struct {
	config   Config
	fleet    *wakes.Fleet
	crowd    *wakes.Crowd
	backlogs *wakes.Backlogs
}

func startKeepers(ctx context.Context, binary, dir string, network wakes.Network, config Config) (_ system, err error) {
	k := &keepers{config: config}
	if k.fleet, err = wakes.StartFleet(ctx, binary, dir, network, "--uplink", fmt.Sprint(config.UplinkMbit)); err != nil {
		return k, err
	}
	phones, err := k.fleet.Attach(ctx, config.Channels)
	if err != nil {
		return k, err
	}
	if err := phones.WriteToAll(ctx); err != nil {
		return k, err
	}
	if config.needsBacklogs() {
		if k.backlogs, err = k.fleet.WriteBacklogs(ctx); err != nil {
			return k, err
		}
	}
	k.crowd, err = phones.NewCrowd(config.Loss)
	return k, err
}

// begin kills the keepers one at a time and starts them from another binary, as an upgrade would. It times the last.
func (k *keepers) begin(ctx context.Context, binary string) (string, error) {
	var serving, ready time.Duration
	for keeper := fleet.Seats - 1; keeper >= 0; keeper-- {
		var err error
		if serving, ready, err = k.fleet.Replace(ctx, keeper, binary, k.crowd.Phones); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("serving %.2f s and ready %.2f s after a kill", serving.Seconds(), ready.Seconds()), nil
}

func (k *keepers) prepare(ctx context.Context, load Load) (parts []part) {
	duration := k.config.Duration
	if load.Wakes > 0 {
		parts = append(parts, k.prepareWakes(ctx, load))
	}
	if asked := fleet.Seats; load.Sends > 0 {
		if load.Alone {
			asked = 1
		}
		parts = append(parts, timed("sends", duration, k.crowd.PrepareSends(load.Sends, duration, asked, load.Reading)))
	}
	if load.Readers > 0 {
		parts = append(parts, func() (string, error) {
			got := k.crowd.ReadBacklogs(k.backlogs, load.Readers, duration)
			return describe(got, duration), got.Err()
		})
	}
	return parts
}

// prepareWakes gives the channels their heads, and the load new phones. Earlier ones may lack tickets, or wait in line.
func (k *keepers) prepareWakes(ctx context.Context, load Load) part {
	k.crowd.Forget()
	heads, err := k.crowd.SetHeads(ctx, load.Heads)
	if err == nil && !load.Cold {
		err = k.handOutTickets(int(float64(load.Wakes) * k.config.Duration.Seconds()))
	}
	if err != nil {
		return func() (string, error) { return "wakes not run", err }
	}
	run := timed("wakes", k.config.Duration, k.crowd.PrepareWakes(load.Wakes, k.config.Duration, load.Behind))
	return func() (string, error) {
		line, err := run()
		return fmt.Sprintf("%s heads %.1f", line, heads), err
	}
}

// handOutTickets has so many phones wake once.
func (k *keepers) handOutTickets(phones int) error {
	rate := k.config.ColdRate
	outcome := k.crowd.PrepareWakes(rate, time.Duration(phones/rate+1)*time.Second, 0)()
	if lacking := k.crowd.Ticketless(); lacking > phones/100 {
		return fmt.Errorf("%d of %d phones have got no ticket: lower --cold-rate", lacking, outcome.Calls)
	}
	return outcome.Err
}

func (k *keepers) servers() *wakes.Servers { return k.fleet.Servers }

func (k *keepers) close() error {
	if k.fleet.Stop(); k.crowd == nil {
		return nil
	}
	return k.crowd.Close()
}
