package view

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"kestrel.example/skein"
)

// Fleet describes a channel's keepers.
type Fleet struct {
	Key     skein.Key     `json:"key"`
	List    uint64        `json:"list"`
	Keepers []FleetKeeper `json:"keepers"`
	Error   string        `json:"error"`
}

// FleetKeeper describes one of them.
type FleetKeeper struct {
	Key  skein.Key      `json:"key"`
	Addr netip.AddrPort `json:"addr"`
}

func fleetOf(f skein.Fleet) *Fleet {
	if f.List == 0 {
		return nil
	}
	return &Fleet{f.Key, f.List, list(f.Keepers[:], func(k skein.FleetKeeper) FleetKeeper { return FleetKeeper(k) }), f.Error}
}

// Kept reports whether a message is kept, once it is or wait has passed.
func Kept(ctx context.Context, c *skein.Channel, id skein.ID, wait time.Duration) (bool, error) {
	err := Within(ctx, wait, func(ctx context.Context) error { return c.WaitKept(ctx, id) })
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, skein.ErrUnknownMessage) || errors.Is(err, skein.ErrForbidden) {
		return false, nil
	}
	return err == nil, err
}
