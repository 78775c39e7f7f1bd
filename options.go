package skein

import (
	"crypto/ed25519"
	"crypto/x509"
	"log/slog"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/rig"
)

// Options adjusts a node. The zero value suits an app.
type Options struct {
	// Listen is the UDP address to bind, as "host:port". Empty means all interfaces, IPv4 and IPv6. With
	// no port or port 0 the node takes the one it had last time, where members will look for it, or any
	// free one if that is taken.
	Listen string
	// Advertise is a "host:port" at which anybody can reach the node, such as a port that a router or a container
	// maps to Listen. The node gives it to other members, and in invites. Empty means that it finds out by itself.
	Advertise string
	// Logger receives the node's log. Nil means none. Secrets and payloads are never logged. It is called from a
	// goroutine of its own, so one that stalls only loses lines. If it takes level debug at Open, it gets changes of state too.
	Logger *slog.Logger
	// OutboxLimit is how many unconfirmed messages a channel holds before Send fails, besides those that
	// are stranded. 0 means the default.
	OutboxLimit int
	// Asleep and Metered start the node as [Node.Sleep] and [Node.SetMetered] would leave it, before it has sent anything.
	Asleep, Metered bool
	// Key is the node's identity, which a new folder stores. Open fails with [ErrWrongKey] if the folder has
	// another. Nil means the folder's, or a new one.
	Key ed25519.PrivateKey
	// Conn replaces the socket. The node closes it, and then tries only the tunnels that are named among its introducers.
	Conn Conn

	// NoTunnel keeps the node on UDP. Otherwise, where that is blocked, it opens a WebSocket to an introducer or a keeper: see [Way].
	NoTunnel bool
	// Proxy is the URL of the HTTP or SOCKS5 proxy for that. Empty means what HTTPS_PROXY and NO_PROXY say.
	Proxy string
	// TunnelRoots, unless nil, replaces the system's certificate authorities.
	TunnelRoots *x509.CertPool

	hooks rig.Hooks
	// keep, if set, makes the node a keeper before it starts. No app sees its channels.
	keep func(n *Node, hooks rig.Hooks, birth func() int64) error
	// hasKept is true if the folder has run as a keeper's before, so that a start need not look at its channels to know that.
	hasKept bool
}

func init() {
	rig.Install = func(options any, hooks rig.Hooks) { options.(*Options).hooks = hooks }
	rig.Inspect = func(channel any, look func(mono.Time, *engine.Channel)) {
		c := channel.(*Channel)
		_, _ = c.snapshot(func(now mono.Time) { look(now, c.inner) }) // one that has ended is not looked at
	}
}

// JoinOption adjusts how a node keeps a channel. The choice is stored with the channel.
type JoinOption func(*engine.Settings)

// FromNow makes a newcomer skip the channel's history, but for the very newest messages. [Status] then
// has a Floor above zero. It has no effect on a channel that the node is in already.
func FromNow() JoinOption {
	return func(s *engine.Settings) { s.FromNow = true }
}

// Retain removes the oldest messages once the channel takes more than about bytes of disk, or they are
// older than age. Zero means no limit, which is the default. Unconfirmed messages are never removed. A
// reader that falls behind the limit gets [ErrTrimmed].
func Retain(bytes int64, age time.Duration) JoinOption {
	return func(s *engine.Settings) { s.RetainBytes, s.RetainAge = bytes, age }
}

// GiveUpAfter gives up each message that has been in [Status.Missing] for that long, as [Channel.GiveUp] would, once a
// last search has failed. Time asleep or closed counts too. Zero means never, which is the default. It does not end
// the wait of [Status.Recovering].
func GiveUpAfter(wait time.Duration) JoinOption {
	return func(s *engine.Settings) { s.GiveUpAfter = wait }
}
