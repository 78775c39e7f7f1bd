package node

import (
	"context"
	"crypto/rand"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"kestrel.example/skein/internal/base/each"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/directory"
	"kestrel.example/skein/internal/net/fallback"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/net/udp"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/smallfile"
)

// tunnelFile names the tunnel that the node last needed. It is a hint, which saves a start over a second.
const tunnelFile = "tunnel"

// tunnelStall is how long TCP holds packets back to repair a loss or two. Taken for a queue, that would slow a catch-up fivefold.
const tunnelStall = 500 * time.Millisecond

// Way says how a node's packets travel. skein.Way describes the fields.
type Way struct{ State, Tunnel, Error string }

// Way never waits.
func (d *Driver) Way() Way { return d.way.status() }

// SetProxy replaces Config.Proxy.
func (d *Driver) SetProxy(url string) error { return d.way.SetProxy(url) }

// way joins a node to the part that moves its packets into a tunnel.
type way struct {
	*fallback.Way
	driver  *Driver
	fsys    disk.FS
	stop    context.CancelFunc
	running sync.WaitGroup
	// tunnelled is true from the first tunnel until UDP works again. The node's mutex guards it.
	tunnelled bool
	// Only Changed uses these.
	stored string
	logged Way
}

// openWay readies a node's tunnels, once it has its key. A node that says it is public uses none.
func (d *Driver) openWay(c Config, fsys disk.FS) error {
	w := &d.way
	config := fallback.Config{Guess: c.Conn == nil && c.Hooks.Resolver == nil, Roots: c.TunnelRoots, Last: c.Hooks.Tunnel}
	if s, ok := d.socket.conn.(*udp.Socket); ok {
		config.NAT64 = s.Translate
	}
	used := !c.NoTunnel && c.Advertise == "" && c.Keep == nil
	if used {
		stored, _ := smallfile.Read(fsys, tunnelFile)
		if hosts.IsTunnel(string(stored)) {
			config.Last = string(stored)
		}
	}
	w.Way, w.driver, w.fsys, w.stored = fallback.New(w, config), d, fsys, config.Last
	if w.logged = (Way{State: "udp"}); used {
		d.socket.way = w.Way
	}
	if c.Keep != nil {
		d.socket.serves = new(d.Engine.Key())
	}
	return w.SetProxy(c.Proxy)
}

func (w *way) start() {
	if w.driver.socket.way != nil {
		var ctx context.Context
		ctx, w.stop = context.WithCancel(context.Background())
		w.running.Go(func() { w.Run(ctx) })
	}
}

// close comes after the engine's, so that its goodbyes still pass.
func (w *way) close() {
	if w.stop != nil {
		w.stop()
		w.running.Wait()
	}
}

func (w *way) status() Way {
	s := w.Status()
	public := Way{State: "udp", Tunnel: s.Tunnel}
	if s.Err != nil {
		public.Error = s.Err.Error()
	}
	if s.Blocked {
		public.State = "blocked"
	} else if s.Tunnel != "" {
		public.State = "tunnel"
	}
	return public
}

func (w *way) Servers() (servers []fallback.Server, needs []fallback.Need, awake bool) {
	w.driver.Step(func(e *engine.Node, _ mono.Time) {
		keepers := keeperServers{}
		introducer := func(in directory.Introducer) fallback.Server {
			return fallback.Server{Name: in.Name, Addrs: e.Directory.Addrs(in.Name), Doubted: in.Doubted}
		}
		for _, c := range slices.DeleteFunc(e.Channels(), func(c *engine.Channel) bool { return !c.Awake() }) {
			needs = append(needs, fallback.Need{
				Keepers:     each.Map(KeepersOf(c), func(k fleet.Keeper) fallback.Server { return keepers.add(k, c.Fleet()) }),
				Introducers: each.Map(introducersOf(e, c), introducer), Troubled: troubled(e, c),
			})
		}
		var called fallback.Need // as by an attach
		awaited, leftIntroducers := e.Called()
		for _, server := range awaited {
			if _, known := keepers[fleet.Keeper(server)]; !known {
				called.Keepers = append(called.Keepers, keepers.add(fleet.Keeper(server), nil))
			}
		}
		if awake = len(needs)+len(keepers) > 0; awake {
			servers, needs = slices.AppendSeq(each.Map(e.Directory.All(), introducer), maps.Values(keepers)), append(needs, called)
			for _, name := range leftIntroducers {
				if !slices.ContainsFunc(servers, func(s fallback.Server) bool { return s.Name == name }) {
					servers = append(servers, fallback.Server{Name: name})
				}
			}
		}
	})
	return servers, needs, awake
}

type keeperServers map[fleet.Keeper]fallback.Server

// add takes a keeper, and the list that names it or nil.
func (all keeperServers) add(k fleet.Keeper, list *fleet.List) fallback.Server {
	s := all[k]
	if s.Name == "" {
		s = fallback.Server{Name: k.Addr.String(), Addrs: []netip.AddrPort{k.Addr}, Key: k.Key}
	}
	if list != nil && s.Inquiry == nil {
		s.Inquiry, _ = fleet.Inquiry{List: list.Number}.Seal(list.Fleet, rand.Reader) // that never fails
	}
	all[k] = s
	return s
}

// introducersOf returns a channel's and the node's, without the tunnels.
func introducersOf(e *engine.Node, c *engine.Channel) []directory.Introducer {
	addrs, names := e.Directory.Own()
	all := append(c.Introducers(), e.Directory.Describe(directory.List{Addrs: addrs, Names: names})...)
	return slices.DeleteFunc(all, func(in directory.Introducer) bool { return hosts.IsTunnel(in.Name) })
}

// troubled reports whether a channel that has servers gets too little from them or from its neighbours.
func troubled(e *engine.Node, c *engine.Channel) bool {
	if !c.Awake() {
		return false
	}
	stalled, alone := c.Trouble()
	if !stalled && !alone {
		return false
	}
	introducers := introducersOf(e, c)
	if len(introducers) == 0 {
		awaited, _ := e.Called()
		return len(KeepersOf(c)) > 0 || stalled && len(awaited) > 0
	}
	return stalled || !slices.ContainsFunc(introducers, func(in directory.Introducer) bool { return in.State == mesh.Reachable })
}

func (w *way) Troubled() (found bool) {
	w.driver.Step(func(e *engine.Node, _ mono.Time) {
		found = slices.ContainsFunc(e.Channels(), func(c *engine.Channel) bool { return troubled(e, c) })
	})
	return found
}

// KeepersOf returns a channel's keepers by the fleet's list, or else by the invite.
func KeepersOf(c *engine.Channel) []fleet.Keeper {
	if list := c.Fleet(); list != nil {
		seats := list.Seats(c.ID())
		return seats[:]
	}
	return c.Settings().Keepers
}

func (w *way) SendUDP(to netip.AddrPort, packet []byte) {
	w.driver.Step(func(*engine.Node, mono.Time) { w.driver.socket.write(to, packet) })
}

func (w *way) Receive(from netip.AddrPort, packet []byte) {
	w.driver.Step(func(e *engine.Node, now mono.Time) {
		w.driver.socket.traffic.received(packet)
		e.Receive(now, from, packet)
	})
}

func (w *way) Resolved(name string, addrs []netip.AddrPort) {
	w.driver.Step(func(e *engine.Node, now mono.Time) { e.Directory.Resolved(now, name, addrs) })
}

// Moved makes a member in a tunnel as sparing as a metered one, so that it neither carries nor relays.
func (w *way) Moved(tunnelled bool) {
	w.driver.Step(func(e *engine.Node, now mono.Time) {
		if w.tunnelled = tunnelled; tunnelled {
			e.SetStall(tunnelStall)
		} else {
			e.SetStall(0)
		}
		e.SetMetered(now, w.driver.Metered || tunnelled)
		e.NetworkChanged(now)
	})
}

// Changed logs a new status, shows it to watchers, and stores the tunnel for the next start.
func (w *way) Changed() {
	d, status := w.driver, w.status()
	if status == w.logged {
		return
	}
	switch {
	case status.State == w.logged.State && status.Tunnel == w.logged.Tunnel:
	case status.State == "blocked":
		d.Log.Warn("UDP seems blocked, and no tunnel opens", "error", status.Error)
	case status.State == "tunnel":
		d.Log.Info("UDP seems blocked, so packets go through a tunnel", "tunnel", status.Tunnel)
	default:
		d.Log.Info("UDP works again")
	}
	w.logged = status
	d.Step(func(e *engine.Node, _ mono.Time) {
		e.Directory.Tunnel = status.Tunnel
		d.owner.StatusChanged()
	})
	if status.Error == "" && status.Tunnel != w.stored && smallfile.Write(w.fsys, tunnelFile, []byte(status.Tunnel)) == nil {
		w.stored = status.Tunnel
	}
}

// SetMetered takes the app's word on whether data is dear. A node in a tunnel is sparing in any case.
func (d *Driver) SetMetered(metered bool) {
	d.Step(func(e *engine.Node, now mono.Time) {
		d.Metered = metered
		e.SetMetered(now, metered || d.way.tunnelled)
	})
}
