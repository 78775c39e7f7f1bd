package skein

import (
	"sync"
	"time"

	"kestrel.example/skein/internal/base/latency"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/front"
	"kestrel.example/skein/internal/proto/keeper"
)

// KeeperLoad says where a keeper's time has gone since its start, and which channels keep it busy.
type KeeperLoad struct {
	front.Delays
	// Commits holds the time of each commit on the disk, and Pushes that of each post to the gateway.
	Commits, Pushes latency.Histogram
	// PushesWaiting counts the channels whose pushes wait for their turn at the gateway.
	PushesWaiting int
	Busiest       []keeper.Busy
}

// Load returns a snapshot. A keeper that is stalled repeats what it last said of its pushes and channels.
func (k *Keeper) Load() KeeperLoad {
	k.node.glance(func(now mono.Time) {
		if !k.node.closed {
			pushes := k.node.engine.Pushes()
			k.notedLoad.set(KeeperLoad{Pushes: pushes.Posts, PushesWaiting: pushes.Waiting, Busiest: k.inner.Busiest(now)})
		}
	})
	load := k.notedLoad.get()
	load.Delays, load.Commits = k.node.fronts.Delays(), k.node.commitTimes.snapshot()
	return load
}

// commitTimes has a lock of its own, so that a commit is counted even if the engine is stalled.
type commitTimes struct {
	mu    sync.Mutex
	times latency.Histogram
}

func (c *commitTimes) observe(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.times.Observe(d)
}

func (c *commitTimes) snapshot() latency.Histogram {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.times
}
