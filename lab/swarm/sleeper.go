package swarm

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/swarm/record"
)

const (
	// maxNudges is how many may wait for a node that is opening.
	maxNudges = 1024
	// readCheck is how often a look that has synced checks whether the app has read all.
	readCheck = time.Millisecond
)

// sleeper is the part of an app that follows its supervisor's nudges.
type sleeper struct {
	nudges chan nudge
	// woken holds the channels that were woken singly since the last sleep.
	woken []int
	// mutedFrom is from when no packet passes, or zero.
	mutedFrom atomic.Int64
	// overhead is the bytes that the socket has carried, less the encoded messages that the app has read.
	overhead atomic.Int64
}

func (z *sleeper) muted(now mono.Time) bool {
	from := mono.Time(z.mutedFrom.Load())
	return from != 0 && from <= now
}

// followNudges begins to follow them, until ctx ends. It must be called before the app sends.
func (a *app) followNudges(ctx context.Context, node Node) error {
	sleepy, ok := node.(SleepyNode)
	if !ok {
		return errors.New("this system cannot sleep")
	}
	go func() {
		for dozing := a.StartsAsleep(); a.untilSleep(ctx, sleepy, dozing); dozing = true {
			a.record(record.Event{Kind: record.Slept})
			a.mutedFrom.Store(int64(a.now().Add(plan.SleepLag)))
			sleepy.Sleep()
			a.woken = nil
		}
	}()
	return nil
}

// untilSleep follows the nudges up to the next one to sleep, which cuts their looks short. It reports false if ctx ends first.
func (a *app) untilSleep(ctx context.Context, node SleepyNode, dozing bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		select {
		case <-ctx.Done():
			return false
		case n := <-a.nudges:
			if !n.Sends && (n.Turn == plan.Sleep || n.Turn == plan.SleepCold) {
				return true
			}
			dozing = a.wake(ctx, node, n, dozing)
		}
	}
}

// wake follows any nudge but one to sleep. dozing says whether some channels may be asleep, before and after.
func (a *app) wake(ctx context.Context, node SleepyNode, n nudge, dozing bool) bool {
	if a.mutedFrom.Store(0); dozing && n.Sends {
		defer a.takePush(ctx, node, n)
	}
	switch {
	case dozing && n.Sends && len(a.Channels) > 1:
		node.WakeChannel(n.Channel)
		return true
	case dozing:
		node.Wake()
	}
	a.record(record.Event{Kind: record.Woke})
	if !n.Sends && n.Turn == plan.Look {
		go a.look(ctx, node, n.At)
	}
	return false
}

// look syncs all channels, until ctx ends.
func (a *app) look(ctx context.Context, node SleepyNode, since mono.Time) {
	before := a.overhead.Load()
	var syncs sync.WaitGroup
	var cutShort atomic.Bool
	for _, c := range a.Channels {
		syncs.Go(func() {
			if !a.lookAt(ctx, node, c.Index, since) {
				cutShort.Store(true)
			}
		})
	}
	if syncs.Wait(); !cutShort.Load() && len(a.Channels) > 0 {
		a.record(record.Event{Kind: record.LookCost, Then: since, Seq: plan.Seq(max(0, a.overhead.Load()-before))})
	}
}

// lookAt syncs and reads one channel, and reports whether that was done before ctx ended.
func (a *app) lookAt(ctx context.Context, node SleepyNode, channel int, since mono.Time) bool {
	end, byKeepers, err := node.Sync(ctx, channel)
	for ; err == nil && a.readUpTo(channel) < end.Index; err = ctx.Err() {
		time.Sleep(readCheck)
	}
	e := record.Event{Kind: record.Looked, Channel: int32(channel), Then: since, ByKeepers: byKeepers}
	if err != nil {
		e.Kind = record.LookedInVain
	}
	a.record(e)
	return err == nil
}

func (a *app) readUpTo(channel int) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.positions[channel].Index
}
