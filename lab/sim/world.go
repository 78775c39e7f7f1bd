// Package sim runs Skein's own protocol and storage code on a simulated clock, network and disk.
//
// Time passes in windows no longer than the least delay between two phones. Nothing that a phone does
// in a window can reach another phone before the window ends, so each runs a whole window alone,
// on whichever core is free. Work that looks at several hosts waits for the end of the window, and is
// done there in a fixed order. So one seed gives one result on any number of cores.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store/disk/memdisk"
	"kestrel.example/skein/lab/fixture"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
)

const (
	// hostsPerWorker is how many hosts must have work in a window to repay waking one more core.
	hostsPerWorker = 6
	// turnsPerWorker is how many shares of a window each worker takes, so that all end together.
	turnsPerWorker = 32
	// packetsPerHost is how many packets on their way to a server or an introducer weigh as much as one more host.
	packetsPerHost = 16
)

// world is a set of hosts and the network between them.
type world struct {
	hosts      []*host       // phones, then servers, then introducers
	phones     int           // with the servers
	firstFast  int           // the first host with next to no access delay: a server or an introducer
	leastDelay time.Duration // of any phone's link
	codec      wire.Codec
	library    *memdisk.Library // of all disks
	workers    int
	// passes reports whether a packet sent now may travel between two hosts.
	passes func(from, to int, now mono.Time) bool
	// queue, if set, returns how long it waits in a queue that hosts share, or false if it is dropped there.
	// That takes a single worker.
	queue func(from, to int, now mono.Time) (time.Duration, bool)
	// customs is nil unless packets' cargo matters.
	customs customs

	now    mono.Time      // all that was due earlier has happened
	due    []atomic.Int64 // for each host, when it next has something to do
	active []*host
	steps  atomic.Int64 // that all hosts have taken

	mu          sync.Mutex
	quorumCalls []quorumCall
}

// watchKey is the key of a func(steps int64) that a context may hold. It is called after each window.
type watchKey struct{}

// quorumCall is work that a host leaves for the end of the window.
type quorumCall struct {
	at   mono.Time
	host int
	do   func() error
}

// newWorld returns the hosts of a plan, with nothing running on them.
func newWorld(p *plan.Plan, workers int) *world {
	w := &world{
		codec: fixture.NewSharedCodec(), library: memdisk.NewLibrary(), workers: workers,
		phones: p.Phones, firstFast: p.Scenario.Participants, leastDelay: time.Hour,
		hosts: make([]*host, p.Nodes()), due: make([]atomic.Int64, p.Nodes()),
	}
	for i := range w.hosts {
		w.hosts[i] = newHost(w, i, p.NewLink(i), judge.NewRecorder(p.Scenario.Start(), p.Scenario.End()))
		if i < w.firstFast {
			w.leastDelay = min(w.leastDelay, w.hosts[i].link.Delay)
		}
	}
	return w
}

// runUntil does all that is due on the phones before end. Between two calls, hosts may be read and
// changed.
//
// Introducers and servers have next to no access delay, which would shrink the window.
// So they run half a window behind:
// by then they have every packet that they can get, and send every packet that the phones can get.
func (w *world) runUntil(ctx context.Context, end mono.Time) error {
	window := max(2*w.leastDelay, time.Nanosecond)
	watch, _ := ctx.Value(watchKey{}).(func(steps int64))
	for w.now < end {
		until := min(w.now.Add(window), end)
		first, err := w.runFast(until.Add(-w.leastDelay))
		if err != nil {
			return err
		}
		first = min(first, w.runHosts(0, w.firstFast, until))
		w.now = max(until, min(first, end))
		if err := cmp.Or(w.runQuorumCalls(), ctx.Err()); err != nil {
			return err
		}
		if watch != nil {
			watch(w.steps.Load())
		}
	}
	return nil
}

// runFast runs the introducers and servers up to until, in windows of their own, since a server's packet
// may reach another of them after plan.ServerDelay. It returns the first time at which one had work.
func (w *world) runFast(until mono.Time) (mono.Time, error) {
	first := w.runHosts(w.firstFast, len(w.hosts), mono.LongAgo)
	for next := first; next < until; next = w.runHosts(w.firstFast, len(w.hosts), mono.LongAgo) {
		w.runHosts(w.firstFast, len(w.hosts), min(next.Add(plan.ServerDelay), until))
		if err := w.runQuorumCalls(); err != nil {
			return first, err
		}
	}
	return first, nil
}

// runHosts runs a range of hosts up to until. It returns the first time at which one had work.
func (w *world) runHosts(from, to int, until mono.Time) mono.Time {
	first, queued := mono.Never, 0
	w.active = w.active[:0]
	for i := from; i < to; i++ {
		due := mono.Time(w.due[i].Load())
		first = min(first, due)
		if due < until {
			if w.active = append(w.active, w.hosts[i]); i >= w.firstFast {
				queued += len(w.hosts[i].mail.arrivals)
			}
		}
	}
	if len(w.active) > 0 {
		w.runActive(until, len(w.active)+queued/packetsPerHost)
	}
	return first
}

// runActive runs the active hosts, which have as much work as so many phones.
func (w *world) runActive(until mono.Time, weight int) {
	workers := max(1, min(w.workers, len(w.active), weight/hostsPerWorker))
	share := max(1, len(w.active)/(workers*turnsPerWorker))
	var taken atomic.Int64
	work := func() {
		steps := 0
		for {
			end := int(taken.Add(int64(share)))
			if end-share >= len(w.active) {
				w.steps.Add(int64(steps))
				return
			}
			for _, h := range w.active[end-share : min(end, len(w.active))] {
				steps += w.runHost(h, until)
			}
		}
	}
	var others sync.WaitGroup
	for range workers - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

// runHost turns a panic into an error that says where and when, so that a seed can be replayed.
func (w *world) runHost(h *host, until mono.Time) (steps int) {
	defer func() {
		if cause := recover(); cause != nil {
			err := fmt.Errorf("host %d at %v: %v\n%s", h.index, time.Duration(h.clock), cause, debug.Stack())
			w.later(h, func() error { return err })
		}
	}()
	return h.run(until)
}

// later leaves do for the end of the window, where it may look at any host. An error ends the run.
func (w *world) later(h *host, do func() error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.quorumCalls = append(w.quorumCalls, quorumCall{h.clock, h.index, do})
}

// last is later for work that must follow all else that is left for the end of this window.
func (w *world) last(h *host, do func() error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.quorumCalls = append(w.quorumCalls, quorumCall{mono.Never, h.index, do})
}

// runQuorumCalls turns a panic into an error too.
func (w *world) runQuorumCalls() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("between windows, at %v: %v\n%s", time.Duration(w.now), cause, debug.Stack())
		}
	}()
	quorumCalls := w.quorumCalls
	w.quorumCalls = nil
	slices.SortStableFunc(quorumCalls, func(a, b quorumCall) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.host, b.host))
	})
	for _, e := range quorumCalls {
		if err := e.do(); err != nil {
			return err
		}
	}
	return nil
}
