package view

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"strings"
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

// Subscribe takes a subscription's keys in URL-safe base64, as browsers and push libraries give them.
func Subscribe(ctx context.Context, subscribe func(context.Context, skein.Subscription) error, endpoint, publicKey, auth string) error {
	key, keyErr := base64.RawURLEncoding.DecodeString(strings.TrimRight(publicKey, "="))
	secret, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(auth, "="))
	if err != nil || keyErr != nil {
		return fmt.Errorf("%w: a subscription's keys are in URL-safe base64", skein.ErrBadPush)
	}
	return subscribe(ctx, skein.Subscription{Endpoint: endpoint, PublicKey: key, Auth: secret})
}

// Kept reports whether a message is kept, once it is or wait has passed.
func Kept(ctx context.Context, c *skein.Channel, id skein.ID, wait time.Duration) (bool, error) {
	err := Within(ctx, wait, func(ctx context.Context) error { return c.WaitKept(ctx, id) })
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, skein.ErrUnknownMessage) || errors.Is(err, skein.ErrForbidden) {
		return false, nil
	}
	return err == nil, err
}
