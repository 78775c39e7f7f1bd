// Package rig lets this project's own tests and tools replace a node's surroundings. Apps cannot import
// it, since a Codec can turn off the signature checks.
package rig

import (
	"context"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/internal/store/disk"
)

// Hooks are the replacements. Each may be left zero.
type Hooks struct {
	// FS replaces the folder. The node neither locks nor closes it.
	FS disk.FS
	// Codec lets the nodes of one process share parsing and signature checks.
	Codec wire.Codec
	// Wall replaces the wall clock.
	Wall func() time.Time
	// Uptime replaces the monotonic clock. It must never fall, nor run faster than real time.
	Uptime func() time.Duration
	// Resolver replaces the system's DNS.
	Resolver Resolver
	// Tunnel is dialled at once, as if the last run had needed it, by a node that cannot have UDP.
	Tunnel string
	// NoCarriers makes the node publish each of its messages itself, however busy the channel.
	NoCarriers bool
	// Observe sees every protocol event. The node waits for it, so it must be quick and must not call
	// the node.
	Observe func(engine.Event)
	// BundleMeter is told what becomes of the bundle bytes that arrive.
	BundleMeter engine.BundleMeter
	// Gateway, if set, takes a keeper's pushes.
	Gateway push.Gateway
	// Keeping gets a keeper's engine before it starts. Only Observe may use it later, and only to read.
	Keeping func(*engine.Node)
}

// Resolver looks up names, as a [net.Resolver] does.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Install stores hooks in a *skein.Options. Package skein sets it, as this one cannot import that.
var Install func(options any, hooks Hooks)

// Inspect calls look with the engine of a *skein.Channel, under the node's mutex, unless the channel has ended or the node is
// stalled. Look may only read. Package skein sets it too.
var Inspect func(channel any, look func(now mono.Time, c *engine.Channel))

// With returns a skein.Options that holds hooks.
func With[Options any](options Options, hooks Hooks) Options {
	Install(&options, hooks)
	return options
}
