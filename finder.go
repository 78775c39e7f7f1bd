package skein

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/rig"
)

const (
	// lookupEvery is how often a name is looked up again while its introducer answers.
	lookupEvery = 30 * time.Minute
	// One that does not answer may have moved, and is looked up after a quarter of the time for which it has not.
	lookupSoonest, lookupRarest = time.Second, 2 * time.Minute
	// lookupTimeout bounds one look-up.
	lookupTimeout = 10 * time.Second
)

// IntroducerStatus says whether one introducer answers this node.
type IntroducerStatus struct {
	// Name is "host:port", with an address or a DNS name.
	Name string
	// State is "reachable", "unreachable", or "untried" before its first answer and while it is held in reserve.
	State string
}

func publicIntroducer(in engine.Introducer) IntroducerStatus {
	return IntroducerStatus{in.Name, in.State.String()}
}

// SetIntroducers gives the node introducers, each as "host:port" with an address or a DNS name. New channels
// take them unless they are given others, and every channel falls back on them. They last until Close.
func (n *Node) SetIntroducers(list ...string) error {
	err := ErrClosed
	n.step(func(e *engine.Node, now mono.Time) { err = e.SetIntroducers(now, list) })
	return err
}

// SetIntroducers replaces the channel's introducers, each as "host:port" with an address or a DNS name. It returns
// once that is on disk. Every member follows as soon as it has a link, and later invites name the new ones.
func (c *Channel) SetIntroducers(list ...string) error {
	return c.durably(func(now mono.Time) error { return c.inner.SetIntroducers(now, list) })
}

// finder looks up the names that a node needs, and logs which introducers answer.
type finder struct {
	node     *Node
	resolver rig.Resolver
	ctx      context.Context //nolint:containedctx // it stands for the node's life
	stop     context.CancelFunc
	poked    chan struct{}
	// stale is set when the network has changed, since another may give other answers.
	stale atomic.Bool

	// Only run uses the rest.
	known       map[string]*finding
	prefixKnown bool
}

type finding struct {
	state mesh.Reachability
	// since is when the state began.
	since, lookedUp time.Time
	busy, failing   atomic.Bool
}

func newFinder(n *Node, resolver rig.Resolver) *finder {
	f := &finder{node: n, resolver: cmp.Or[rig.Resolver](resolver, net.DefaultResolver), poked: make(chan struct{}, 1)}
	f.ctx, f.stop = context.WithCancel(context.Background())
	return f
}

func (f *finder) poke() {
	select {
	case f.poked <- struct{}{}:
	default:
	}
}

func (f *finder) networkChanged() {
	if s, ok := f.node.socket.conn.(*udp.Socket); ok {
		s.NetworkChanged()
	}
	f.stale.Store(true)
	f.poke()
}

func (f *finder) run() {
	var lookups sync.WaitGroup
	defer lookups.Wait()
	for {
		var due <-chan time.Time
		if wait := f.review(&lookups); wait > 0 {
			due = time.After(wait)
		}
		select {
		case <-f.ctx.Done():
			return
		case <-f.poked:
		case <-due:
		}
	}
}

// review starts the look-ups that are due, and returns the time until the next, or 0.
func (f *finder) review(lookups *sync.WaitGroup) (wait time.Duration) {
	var introducers []engine.Introducer
	awake := false
	f.node.step(func(e *engine.Node, _ mono.Time) {
		introducers, awake = e.Introducers(), slices.ContainsFunc(e.Channels(), (*engine.Channel).Awake)
	})
	stale := f.stale.Swap(false)
	f.prefixKnown = f.prefixKnown && !stale
	if s, ok := f.node.socket.conn.(*udp.Socket); ok && s.NeedsNAT64() && !f.prefixKnown {
		f.prefixKnown = true
		lookups.Go(func() {
			addrs, _ := f.lookup(udp.NAT64Name) // most networks that do not answer use the well-known prefix
			s.LearnNAT64(addrs)
		})
	}
	known := map[string]*finding{}
	for _, in := range introducers {
		found := cmp.Or(f.known[in.Name], &finding{})
		known[in.Name] = found
		f.note(in, found)
		if stale {
			found.lookedUp = time.Time{}
		}
		host, port, err := hosts.SplitName(in.Name)
		if err != nil || !awake {
			continue
		}
		pause := lookupEvery
		if in.State == mesh.Unreachable {
			pause = min(max(time.Since(found.since)/4, lookupSoonest), lookupRarest)
		}
		if time.Since(found.lookedUp) >= pause && !found.busy.Swap(true) {
			found.lookedUp = time.Now()
			lookups.Go(func() { f.resolve(in.Name, host, port, found) })
		}
		next := max(pause-time.Since(found.lookedUp), lookupSoonest)
		wait = min(cmp.Or(wait, next), next)
	}
	f.known = known
	return wait
}

func (f *finder) note(in engine.Introducer, found *finding) {
	switch in.State {
	case found.state, mesh.Untried:
		return
	case mesh.Reachable:
		f.node.log.Info("an introducer answers", "introducer", in.Name)
	default:
		f.node.log.Warn("an introducer does not answer", "introducer", in.Name)
	}
	found.state, found.since = in.State, time.Now()
}

func (f *finder) lookup(host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(f.ctx, lookupTimeout)
	defer cancel()
	return f.resolver.LookupNetIP(ctx, "ip", host)
}

func (f *finder) resolve(name, host string, port uint16, found *finding) {
	defer found.busy.Store(false)
	ips, err := f.lookup(host)
	if !found.failing.Swap(err != nil) && err != nil && f.ctx.Err() == nil {
		f.node.log.Warn("cannot look up an introducer", "introducer", name, "error", err)
	}
	slices.SortFunc(ips, netip.Addr.Compare)
	addrs := mergeAddrs(convert(ips, func(ip netip.Addr) netip.AddrPort { return netip.AddrPortFrom(ip, port) }))
	f.node.step(func(e *engine.Node, now mono.Time) { e.Resolved(now, name, addrs) })
}
