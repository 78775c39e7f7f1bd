package swarm

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/faultdisk"
	"kestrel.example/skein/lab/swarm/record"
)

// clock tells a run's time.
type clock struct{ zero time.Time }

// newClock ties the run's time to this process's monotonic clock.
func newClock(zero time.Time) clock {
	now := time.Now()
	return clock{now.Add(zero.Sub(now))}
}

func (c clock) now() mono.Time { return mono.Time(time.Since(c.zero)) }

// sleep reports whether the time came before ctx ended.
func (c clock) sleep(ctx context.Context, until mono.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(until.Sub(c.now())):
		return true
	}
}

// setup is all that a node is told when it starts.
type setup struct {
	Node, Phones, Nodes int
	Seed                int64
	Zero                time.Time
	// MeterFrom is a whole number of seconds before the sending period, which lasts from Start until End.
	MeterFrom, Start, End, Deadline mono.Time
	// Started is when the node was due to start. What it was to send before then is forgotten.
	Started   mono.Time
	Link      impair.Profile
	KeySeed   [32]byte
	Channels  []Channel
	Directory directory
	// Addrs holds every node's address under a Network, and is empty otherwise.
	Addrs                                  []netip.AddrPort
	Dir, Record, Meter, Profile, StatusLog string
	// Sleeps is true for a sleeper, Asleep if it is to stay so, and Cold if a wake starts it.
	Sleeps, Asleep, Cold bool
	MayLosePower         bool
	Keeper               bool
	Pass                 string
	KeeperUplinkMbit     uint
	Sleep                scenario.Sleep
}

// StartsAsleep is also true for a sleeper's cold start in a run with keepers. The nudge that follows then begins a visit.
func (s *setup) StartsAsleep() bool { return s.Asleep || s.Cold && s.Pass != "" }

// gate freezes a node that shares its process: its socket and its app wait at it.
type gate struct {
	shut atomic.Bool
	lock sync.RWMutex
}

func (g *gate) pass() {
	if g.shut.Load() {
		g.lock.RLock()
		defer g.lock.RUnlock()
	}
}

// world is one life of a node, from start to kill: its socket, disk, clock and app.
type world struct {
	setup
	clock
	history atomic.Pointer[plan.History]
	gate    gate
	meter   *record.Meter
	waste   *record.Waste
	conn    *conn // nil under a Network
	disk    *faultdisk.Disk
	app     *app
}

// newWorld borrows socket, which is nil under a Network.
func newWorld(s setup, history *plan.History, socket *os.File) (w *world, err error) {
	w = &world{setup: s, clock: newClock(s.Zero)}
	w.history.Store(history)
	if w.meter, err = record.OpenMeter(s.Meter, s.MeterFrom, s.Deadline); err != nil {
		return nil, err
	}
	if w.waste, err = record.OpenWaste(wastePath(s.Record), len(s.Channels)); err != nil {
		return nil, err
	}
	if w.disk, err = faultdisk.Open(s.Dir, s.MayLosePower, func() bool { return w.under(scenario.DiskFull) }); err != nil {
		return nil, err
	}
	if w.app, err = newApp(w); err != nil {
		return nil, err
	}
	if socket != nil {
		w.conn, err = newConn(w, socket)
	}
	return w, err
}

func (w *world) under(kind scenario.Kind) bool { return w.history.Load().Under(w.Node, kind, w.now()) }

// tell gives the node the hits known so far, and more to send.
func (w *world) tell(history *plan.History, slots []plan.Slot) {
	w.history.Store(history)
	w.app.add(slots)
}

func (w *world) nudge(n nudge) { w.app.nudges <- n }

// live runs the node until it fails or ctx ends.
func (w *world) live(ctx context.Context, system System) error {
	opened := w.now()
	p := &Phone{
		Index: w.Node, KeySeed: w.KeySeed, Channels: w.Channels, Sleeps: w.Sleeps, Addr: firstAddr, FS: w.disk, Note: w.app.note, Keeps: w.app.keeps,
		Wall: func() time.Time { return time.Now().Add(w.history.Load().Skew(w.Node, w.now())) },
		Uptime: func() time.Duration {
			now := w.now()
			return now.Sub(opened) - w.history.Load().Stood(w.Node, opened, now)
		},
		Carried: func(messages int) { w.meter.At(w.now()).Carried.Add(uint32(messages)) },
	}
	p.Waste, p.InSendingPeriod = w.waste, func() bool { return w.Start <= w.now() && w.now() < w.End }
	p.KeeperUplinkMbit, p.StatusLog = w.KeeperUplinkMbit, w.StatusLog
	if !w.history.Load().Joiner(w.Node) {
		p.Joining = w.app.joining
	}
	p.Pass, p.Stored, p.Pushed, p.Asleep = w.Pass, w.app.stored, w.app.pushed, w.StartsAsleep()
	if w.conn == nil {
		p.Addr = func(node int) netip.AddrPort { return w.Addrs[node] }
	} else {
		p.Conn = w.conn
	}
	if keeping, ok := system.(KeepingSystem); ok && w.Keeper {
		return keeping.Keep(ctx, p)
	}
	if w.Node >= w.Phones {
		return system.Introduce(ctx, p)
	}
	mayFail := w.under(scenario.DiskFull)
	node, err := system.Open(p)
	if err != nil {
		if mayFail || w.under(scenario.DiskFull) {
			return errNoRoom
		}
		return err
	}
	return errors.Join(w.app.run(ctx, node), node.Close())
}

// errNoRoom ends a node that could not start on a full disk. It is started again shortly.
var errNoRoom = errors.New("the node cannot start on a full disk")
