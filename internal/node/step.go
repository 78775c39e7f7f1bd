package node

import (
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/latency"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/engine"
)

// diskPatience is how long an append may hold the mutex before it counts as failed, and any other call before the
// status says that the node is stalled.
const diskPatience = 10 * time.Second

// One packet in timedEvery is timed, since that takes system calls.
const timedEvery = 16

// Start starts the goroutines. Call it once, after Open has succeeded.
func (d *Driver) Start() {
	d.Disk.Start() // until now nobody could ask the node anything, so a slow disk was waited for
	d.EndStep(d.BeginStep())
	if d.Fronts != nil {
		d.Fronts.Start()
	} else {
		d.socket.reader.Go(func() { readPackets(d.socket.conn, d.Done, d.Log, d.receiver()) })
	}
	d.Workers.Go(func() { d.alarm.run(d.tick) })
	d.Workers.Go(d.runCommits)
	d.Workers.Go(d.finder.run)
	d.Workers.Go(d.runSleep)
	d.Workers.Go(d.storeTickets)
	d.Workers.Go(d.reopenChannels)
	d.way.start()
}

// BeginStep takes the mutex for a call that may give the engine work, and returns the time.
func (d *Driver) BeginStep() mono.Time {
	if !d.Mu.TryLock() {
		d.lockWatchfully()
	}
	return d.noticePause()
}

// noticePause returns the time, and tells the engine first if the process was frozen or the machine slept. So no
// caller sees a status from before the pause, whichever goroutine runs first after it.
func (d *Driver) noticePause() mono.Time {
	now := d.alarm.now()
	d.stall.began.Store(int64(now))
	if d.Closed {
		return now
	}
	if d.socket.neglected(now) {
		d.Engine.Thawed(now)
	}
	if d.Engine.NoticeSleep(now) {
		d.finder.afterSleep()
	}
	return now
}

// EndStep starts the commit and sets the alarm that the engine wants, and frees the mutex.
func (d *Driver) EndStep(now mono.Time) {
	defer d.Mu.Unlock()
	if d.Closed {
		return
	}
	if commit := d.Engine.BeginCommit(now); commit != nil {
		d.commits <- commit // never waits: the engine has one commit out at a time
	}
	if d.Fronts != nil {
		d.Fronts.Release()
	}
	d.alarm.ringBy(now, d.Engine.Deadline())
}

// Step calls the engine, unless the node is closed.
func (d *Driver) Step(call func(*engine.Node, mono.Time)) {
	now := d.BeginStep()
	defer d.EndStep(now)
	if !d.Closed {
		call(d.Engine, now)
	}
}

// receiver returns receive, for the socket's reader. It also tells the engine how long packets wait, if the socket knows.
func (d *Driver) receiver() func(netip.AddrPort, []byte) {
	conn, timed := d.socket.conn.(interface {
		Waited(period time.Duration) time.Duration
	})
	count := 0
	return func(from netip.AddrPort, data []byte) {
		if count++; timed && count%timedEvery == 0 {
			waited := conn.Waited(time.Minute)
			d.Step(func(e *engine.Node, now mono.Time) { e.Waited(now, waited) })
		}
		d.receive(from, data)
	}
}

func (d *Driver) receive(from netip.AddrPort, data []byte) {
	d.Step(func(e *engine.Node, now mono.Time) { e.Receive(now, from, d.socket.arrived(from, data)) })
}

func (d *Driver) tick() {
	d.Step(func(e *engine.Node, now mono.Time) {
		if due := d.alarm.due; due <= now {
			e.TimerWaited(now, now.Sub(max(due, d.alarm.setAt)))
		}
		d.alarm.rang()
		if e.Deadline() <= now {
			e.Tick(now)
		}
	})
}

func (d *Driver) runCommits() {
	failing := false // a disk that stays broken is logged once
	for commit := range d.commits {
		began := time.Now()
		err := commit.Run()
		took := time.Since(began)
		d.CommitTimes.Change(func(h *latency.Histogram) { h.Observe(took) })
		if err != nil && !failing {
			d.Log.Error("the disk failed to sync", "error", err)
		}
		failing = err != nil
		now := d.BeginStep()
		d.Engine.FinishCommit(now, commit)
		d.owner.Committed(now)
		d.EndStep(now)
	}
}

// output takes the engine's effects, with the mutex held.
type output struct{ driver *Driver }

func (o output) Packet(to netip.AddrPort, data []byte, _ []engine.Cargo) {
	o.driver.socket.Packet(to, data)
}

func (o output) Event(e engine.Event) {
	if o.driver.observe != nil {
		o.driver.observe(e)
	}
	o.driver.report(e)
	o.driver.owner.Event(e)
}

// report logs the events that an operator should know of, also those of a channel that is being left.
func (d *Driver) report(e engine.Event) {
	switch {
	case e.Kind == engine.Missing:
		d.Log.Warn("no reachable member holds a message", "channel", e.Channel.String(), "id", e.ID.String())
	case e.Kind == engine.Found:
		d.Log.Info("a missing message turned up", "channel", e.Channel.String(), "id", e.ID.String())
	case e.Kind == engine.Skipped:
		d.Log.Warn("a message is given up; if it still arrives, it is marked late", "channel", e.Channel.String(), "id", e.ID.String())
	case e.Kind == engine.RecoveryChanged && e.Err != nil:
		d.Log.Warn("the channel refuses new messages", "channel", e.Channel.String(), "error", e.Err)
	case e.Kind == engine.RecoveryChanged:
		d.Log.Info("the channel takes new messages again", "channel", e.Channel.String())
	case e.Kind == engine.OtherVersion:
		d.Log.Warn("a member runs another version of Skein", "channel", e.Channel.String(), "error", e.Err)
	case e.Kind == engine.DiskChanged && e.Err != nil:
		d.Log.Error("the channel cannot write to its disk", "channel", e.Channel.String(), "error", e.Err)
	case e.Kind == engine.DiskChanged:
		d.Log.Info("the channel can write to its disk again", "channel", e.Channel.String())
	}
}
