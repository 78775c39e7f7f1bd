package sim

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/disk/memdisk"
	"kestrel.example/skein/internal/engine"
	"kestrel.example/skein/internal/mono"
	"kestrel.example/skein/internal/wire"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/scenario"
)

const (
	// fuseLead is how long before a kill or a power loss the process may die at a disk operation.
	fuseLead = 300 * time.Millisecond
	// fuseOps is the most disk operations that a dying process gets through. It covers a start.
	fuseOps = 40
)

var errSyncFailed = errors.New("input/output error")

// Chaos describes what scenario files have no words for. Its faults strike only during the sending
// period.
type Chaos struct {
	// MidOperation makes kills and power losses fall between two disk operations, and sometimes strike
	// again while the node starts.
	MidOperation bool
	// FailedSyncs is the share of syncs that fail.
	FailedSyncs float64
	// Damage is how many bytes of the first phone's disk rot, each at a random time. A byte is
	// spared if that could destroy the only copy of a message.
	Damage int
	// Considerate is the share of apps that tell their nodes what they can. They use idempotency keys,
	// close before a kill, sleep while offline and report a change of address, and half are metered.
	Considerate float64
}

// chaos applies a Chaos to one phone.
type chaos struct {
	Chaos
	m                            *member
	rng                          *rand.Rand
	considerate, metered, asleep bool
	// fuse is how many more disk operations the process lives to begin; zero if it is not lit.
	fuse   int
	rotten int // bytes damaged so far
}

func newChaos(m *member, c Chaos) *chaos {
	ch := &chaos{Chaos: c, m: m, rng: rand.New(rand.NewChaCha8(m.keySeed))}
	ch.considerate = ch.rng.Float64() < c.Considerate
	ch.metered = ch.considerate && ch.rng.IntN(2) == 0
	m.sabotage = ch.beforeDiskOp
	s := m.run.scenario
	for i := 0; i < c.Damage && m.index == 0; i++ {
		m.at(s.Start().Add(time.Duration(ch.rng.Int64N(int64(s.Duration)))), func(mono.Time) { m.world.later(m.host, ch.rot) })
	}
	return ch
}

func (c *chaos) beforeDiskOp(op memdisk.Op, _ string) error {
	if c.fuse > 0 {
		c.fuse--
		c.m.crashed = c.fuse == 0
	}
	s := c.m.run.scenario
	if isSync(op) && c.m.clock >= s.Start() && c.m.clock < s.End() && c.rng.Float64() < c.FailedSyncs {
		return errSyncFailed
	}
	return nil
}

// prepare schedules the chaos that goes with a hit.
func (c *chaos) prepare(hit plan.Hit) {
	m := c.m
	if c.considerate {
		m.at(hit.At, func(mono.Time) { c.forewarn(hit.Kind) })
	}
	if !c.MidOperation || hit.Kind != scenario.Kill && hit.Kind != scenario.PowerLoss {
		return
	}
	m.at(max(m.world.now, hit.At.Add(-fuseLead)), func(mono.Time) { c.fuse = 1 + c.rng.IntN(1+c.rng.IntN(fuseOps)) })
	m.at(hit.At, func(mono.Time) { c.fuse = 0 })
	if hit.End > hit.At && c.rng.IntN(2) == 0 {
		m.at(hit.End-1, func(mono.Time) { c.crashWhileStarting(hit.Kind) })
	}
}

// crashWhileStarting starts a phone that is down, and stops it again at a disk operation.
func (c *chaos) crashWhileStarting(kind scenario.Kind) {
	m := c.m
	if m.node != nil {
		return
	}
	c.fuse = 1 + c.rng.IntN(fuseOps)
	_ = m.start() // it is meant to fail
	m.stop()
	c.fuse = 0
	if kind == scenario.PowerLoss {
		m.disk.PowerLoss(c.rng)
	}
}

// rot damages a byte of the phone's disk, if other members hold all that is in the channel's log.
func (c *chaos) rot() error {
	m := c.m
	if len(m.seats) == 0 {
		return nil
	}
	room := m.seats[c.rng.IntN(len(m.seats))].room
	log, err := engine.OnDisk(m.disk.Clone(), m.world.codec, room.id)
	if err != nil {
		return err
	}
	onlyHere := func(id wire.ID) bool { return !m.run.heldByAnother(room, id, m.index, (*member).holds) }
	if slices.ContainsFunc(log.Heads(), onlyHere) {
		return nil
	}
	files := logFiles(m.disk, room.id)
	if c.rotten == 0 && c.rng.IntN(2) == 0 {
		files = m.disk.Files() // what no peer can give back is kept twice, so it may be hit only once
	}
	if len(files) == 0 {
		return nil
	}
	name := files[c.rng.IntN(len(files))]
	if size := fileSize(m.disk, name); size > 0 {
		c.rotten++
		return m.disk.Corrupt(name, c.rng.Int64N(size))
	}
	return nil
}

// mayHaveCutLog reports whether the damage so far may rightly have made the app's position stale. A log
// mends any one byte, unless a power loss leaves it unable to tell its last commit from a torn tail.
func (c *chaos) mayHaveCutLog() bool {
	if c == nil || c.rotten != 1 {
		return c != nil && c.rotten > 1
	}
	for hit := range c.m.run.schedule.Of(c.m.index) {
		if hit.Kind == scenario.PowerLoss && hit.At <= c.m.clock {
			return true
		}
	}
	return false
}

// logFiles returns the names of the segments of a channel's log, oldest first.
func logFiles(d *memdisk.Disk, channel wire.ChannelID) []string {
	return slices.DeleteFunc(d.Files(), func(name string) bool {
		return path.Ext(name) != ".log" || !strings.Contains(name, channel.String())
	})
}

// fileSize returns the size of a file that exists, without waking the disk's hook.
func fileSize(d *memdisk.Disk, name string) int64 {
	file, err := d.Clone().Open(name)
	if err != nil {
		return 0
	}
	return file.Size()
}
