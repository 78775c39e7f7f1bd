package node

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/each"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/invite"
	"kestrel.example/skein/internal/net/directory"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/rig"
)

const (
	// lookupEvery is how often a name is looked up again while it works.
	lookupEvery = 30 * time.Minute
	// advertiseEvery is that time for the advertised name, since nothing tells the node when that stops working.
	advertiseEvery = 30 * time.Second
	// A name that does not work may have moved, and is looked up after half the time for which it has not.
	lookupSoonest, lookupRarest = time.Second, 2 * time.Minute
	// lookupOffline replaces lookupRarest while the node reaches nobody. Only a look-up may show that its network is back.
	lookupOffline = 10 * time.Second
	// lookupTimeout bounds one look-up.
	lookupTimeout = 10 * time.Second
)

// finder keeps the answers fresh for all names that a node needs, and logs which introducers answer.
type finder struct {
	driver   *Driver
	resolver rig.Resolver
	ctx      context.Context //nolint:containedctx // it stands for the node's life
	stop     context.CancelFunc
	poked    chan struct{}
	// stale is set when the network has changed, since another may give other answers. Slept is set when it may have.
	stale, slept atomic.Bool
	// advertise is the name in Options.Advertise, or nil.
	advertise *lookup

	// Only run uses the rest.
	known map[string]*finding
	// states holds each introducer's last state other than Untried.
	states map[string]mesh.Reachability
}

// lookup is a name that the node needs.
type lookup struct {
	// what it is for, and the name as it was given, are for the log.
	what, name string
	host       string
	every      time.Duration
	// doubted is true if the last answer has stopped working.
	doubted bool
	// use takes the answer, which is empty after a failure. Its error says why the answer is of no use.
	use func([]netip.Addr) error
}

// finding is the state of a name's look-ups. Its times are on the wall clock, which runs on while the machine sleeps.
type finding struct {
	// brokeAt is when the name stopped working, or zero while it works.
	brokeAt, lookedUp time.Time
	busy, failing     atomic.Bool
}

func newFinder(d *Driver, resolver rig.Resolver) *finder {
	f := &finder{driver: d, resolver: cmp.Or[rig.Resolver](resolver, net.DefaultResolver), poked: make(chan struct{}, 1)}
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
	if s, ok := f.driver.socket.conn.(*udp.Socket); ok {
		s.NetworkChanged()
	}
	f.driver.way.Stir()
	f.stale.Store(true)
	f.poke()
}

func (f *finder) afterSleep() {
	f.slept.Store(true)
	f.poke()
}

func (f *finder) run() {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		if s, ok := f.driver.socket.conn.(*udp.Socket); f.slept.Swap(false) && ok && s.Moved() {
			f.driver.NetworkChanged()
		}
		var due <-chan time.Time
		if wait := f.review(&running); wait > 0 {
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
func (f *finder) review(running *sync.WaitGroup) (wait time.Duration) {
	lookups, rarest := f.needs()
	now, stale := time.Now().Round(0), f.stale.Swap(false)
	known := map[string]*finding{}
	for _, l := range lookups {
		found := cmp.Or(f.known[l.what+l.name], &finding{})
		known[l.what+l.name] = found
		if stale {
			found.brokeAt, found.lookedUp = time.Time{}, time.Time{}
		}
		left := found.pause(l, now, rarest) - now.Sub(found.lookedUp).Abs() // the clock may have been set back
		if left <= 0 && !found.busy.Swap(true) {
			found.lookedUp = now
			running.Go(func() { f.resolve(l, found) })
		} else if left > 0 { // a look-up that is running pokes the finder when it ends
			wait = min(cmp.Or(wait, left), left)
		}
	}
	f.known = known
	return wait
}

// pause returns the time between the last look-up and the next, and notes when the name stopped working.
func (found *finding) pause(l lookup, now time.Time, rarest time.Duration) time.Duration {
	if !l.doubted && !found.failing.Load() {
		found.brokeAt = time.Time{}
		return l.every
	}
	found.brokeAt = cmp.Or(found.brokeAt, now)
	return min(max(found.lookedUp.Sub(found.brokeAt)/2, lookupSoonest), rarest, l.every)
}

// needs returns the names that the node needs now, and the longest pause between look-ups of one that does not work.
func (f *finder) needs() (lookups []lookup, rarest time.Duration) {
	var introducers []directory.Introducer
	var asleep, connecting, calling, offline, unresolved bool
	f.driver.Step(func(e *engine.Node, _ mono.Time) {
		introducers, asleep, offline = e.Directory.All(), e.Asleep(), e.Alone()
		connecting = slices.ContainsFunc(e.Channels(), (*engine.Channel).Awake)
		called, _ := e.Called()
		calling = len(called) > 0
		unresolved = slices.ContainsFunc(introducers, func(in directory.Introducer) bool { return in.Doubted && len(e.Directory.Addrs(in.Name)) == 0 })
	})
	if unresolved && connecting { // DNS may be blocked as well
		f.driver.way.Doubt()
	}
	f.logChanges(introducers)
	for _, in := range introducers {
		offline = offline && (in.State != mesh.Reachable || in.Doubted)
		if host, port, err := hosts.SplitName(in.Name); err == nil && connecting {
			lookups = append(lookups, f.introducer(in, host, port))
		}
	}
	if s, ok := f.driver.socket.conn.(translating); ok && s.NeedsNAT64() && (connecting || calling) { // a sleeping node calls keepers too
		lookups = append(lookups, nat64Prefix(s, offline))
	}
	if f.advertise != nil && !asleep {
		lookups = append(lookups, *f.advertise)
	}
	if offline {
		return lookups, lookupOffline
	}
	return lookups, lookupRarest
}

func (f *finder) introducer(in directory.Introducer, host string, port uint16) lookup {
	use := func(ips []netip.Addr) error {
		f.driver.Step(func(e *engine.Node, now mono.Time) { e.Directory.Resolved(now, in.Name, atPort(ips, port)) })
		return nil
	}
	doubted := in.Doubted || f.states[in.Name] == mesh.Unreachable // until a new address has answered
	return lookup{what: "an introducer", name: in.Name, host: host, every: lookupEvery, doubted: doubted, use: use}
}

// translating is a socket that may reach IPv4 through NAT64, as a [udp.Socket] does.
type translating interface {
	NeedsNAT64() bool
	LearnNAT64(addrs []netip.Addr) bool
}

func nat64Prefix(s translating, offline bool) lookup {
	use := func(ips []netip.Addr) error {
		if !s.LearnNAT64(ips) {
			return errors.New("the answer shows no prefix")
		}
		return nil
	}
	return lookup{what: "the NAT64 prefix", name: udp.NAT64Name, host: udp.NAT64Name, every: lookupEvery, doubted: offline, use: use}
}

// atPort returns the dialable addresses among ips, IPv4 first.
func atPort(ips []netip.Addr, port uint16) []netip.AddrPort {
	addrs := each.Map(ips, func(ip netip.Addr) netip.AddrPort { return netip.AddrPortFrom(ip.Unmap(), port) })
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	return invite.MergeAddrs(addrs)
}

func (f *finder) logChanges(introducers []directory.Introducer) {
	states := map[string]mesh.Reachability{}
	for _, in := range introducers {
		if hosts.IsTunnel(in.Name) {
			continue
		}
		states[in.Name] = cmp.Or(in.State, f.states[in.Name])
		switch in.State {
		case f.states[in.Name], mesh.Untried:
		case mesh.Reachable:
			f.driver.Log.Info("an introducer answers", "introducer", in.Name)
		default:
			f.driver.Log.Warn("an introducer does not answer", "introducer", in.Name)
		}
	}
	f.states = states
}

func (f *finder) addresses(host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(f.ctx, lookupTimeout)
	defer cancel()
	return f.resolver.LookupNetIP(ctx, "ip", host)
}

func (f *finder) resolve(l lookup, found *finding) {
	ips, err := f.addresses(l.host)
	err = cmp.Or(err, l.use(ips))
	if !found.failing.Swap(err != nil) && err != nil && f.ctx.Err() == nil {
		f.driver.Log.Warn("cannot look up "+l.what, "name", l.name, "error", err)
	}
	found.busy.Store(false)
	f.poke()
}

// NetworkChanged has all names looked up again, and the neighbours told of a new address.
func (d *Driver) NetworkChanged() {
	d.Step(func(e *engine.Node, now mono.Time) {
		d.finder.networkChanged()
		e.NetworkChanged(now)
	})
}
