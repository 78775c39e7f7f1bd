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
	// woken is how many of the crowd's phones have woken since the keeper started.
	woken int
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
	k.woken = 0
	return fmt.Sprintf("serving %.2f s and ready %.2f s after a kill", serving.Seconds(), ready.Seconds()), nil
}

func (k *keepers) prepare(_ context.Context, load Load) (parts []part) {
	duration := k.config.Duration
	if load.Wakes > 0 {
		k.handOutTickets(load)
		parts = append(parts, timed("wakes", duration, k.crowd.PrepareWakes(load.Wakes, duration)))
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

// handOutTickets has each phone of the load wake once, unless it has already or the load is cold.
func (k *keepers) handOutTickets(load Load) {
	phones := int(float64(load.Wakes) * k.config.Duration.Seconds())
	if load.Cold {
		k.crowd.Forget()
		k.woken = 0
	} else if k.woken < phones {
		rate := k.config.ColdRate
		k.crowd.PrepareWakes(rate, time.Duration(phones/rate+1)*time.Second)()
		k.woken = phones
	}
}

func (k *keepers) servers() *wakes.Servers { return k.fleet.Servers }

func (k *keepers) close() error {
	if k.fleet.Stop(); k.crowd == nil {
		return nil
	}
	return k.crowd.Close()
}
