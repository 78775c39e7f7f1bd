package skein_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/skein"
	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/rig"
)

// The channel is silent and has no neighbour, so nothing but the introducer's answer changes.
func TestWatchYieldsAChangeThatComesWithNoOther(t *testing.T) {
	t.Parallel()
	addr, stop := serveIntroducer(t, Loopback)
	stop()
	ann := Join(t, skein.NewInvite("lunch", addr))
	ctx, cancel := context.WithTimeout(Context(t), time.Minute)
	defer cancel()
	seen := make(chan bool, 2)
	go func() {
		defer func() { seen <- ctx.Err() == nil }()
		for s := range ann.Watch(ctx) {
			if s.Introducers[0].State == "reachable" {
				return
			}
		}
	}()
	go func() {
		defer func() { seen <- ctx.Err() == nil }()
		for _, s := range ann.Node.Watch(ctx) {
			if s.Introducers[0].State == "reachable" {
				return
			}
		}
	}()
	time.Sleep(2 * time.Second)
	serveIntroducer(t, addr.String())
	if first, second := <-seen, <-seen; !first || !second {
		t.Fatalf("a watcher never heard that the introducer is %s", ann.Status().Introducers[0].State)
	}
}

// A round over all channels takes this watcher longer than the time between two of its own checks.
func TestSlowWatcherHearsThatAChannelWasLeft(t *testing.T) {
	t.Parallel()
	ann := Found(t)
	other := Must(ann.Node.Create("other"))
	ctx, cancel := context.WithTimeout(Context(t), 30*time.Second)
	defer cancel()
	yields := 0
	for c, s := range ann.Node.Watch(ctx) {
		if s.Left {
			return
		}
		if yields++; yields == 4 {
			Check(ann.Node.Discard(other.ID()))
		}
		if c == ann.Channel {
			ann.Say("a change")
			time.Sleep(1100 * time.Millisecond)
		}
	}
	t.Fatal("it never heard")
}

// Each step of a node reads its clock.
func TestWatchersOfASleepingNodeTakeNoSteps(t *testing.T) {
	t.Parallel()
	var steps atomic.Int64
	epoch := time.Now()
	node := Open(t, t.TempDir(), rig.With(skein.Options{}, rig.Hooks{Uptime: func() time.Duration { steps.Add(1); return time.Since(epoch) }}))
	c := Must(node.Create("quiet"))
	node.Sleep()
	ends := make(chan uint64, 1000)
	go func() {
		for s := range c.Watch(t.Context()) {
			ends <- s.End.Index
		}
	}()
	go func() {
		for _, s := range node.Watch(t.Context()) {
			ends <- s.End.Index
		}
	}()
	Eventually(t, "three seconds without a step", func() bool {
		before := steps.Load()
		time.Sleep(3 * time.Second)
		return steps.Load() == before
	})
	Must(c.Send(Context(t), "", []byte("news")))
	told := uint64(0)
	Eventually(t, "both watchers", func() bool {
		if len(ends) > 0 {
			told += <-ends
		}
		return told >= 2
	})
}
