package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/store/disk/memdisk"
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
	// FailingDisks is the share of phones whose disks, for a while, fail reads, open no files or turn read-only.
	FailingDisks float64
	// Damage is how many bytes of the first phone's disk rot, each at a random time. A byte is
	// spared if that could destroy the only copy of a message.
	Damage int
	// Considerate is the share of apps that tell their nodes what they can. They use idempotency keys,
	// close before a kill, sleep while offline and report a change of address, and half are metered.
	// They also name what they answer, repeat sends under their keys, and misuse both.
	Considerate float64
	// GivesUp is the share of apps that give up a missing message once it is on no disk.
	GivesUp float64
	// GiveUpAfter, unless zero, is the time after which half of the other apps have their nodes give up.
	GiveUpAfter time.Duration
	// Syncs is how many times each app calls Sync, each at a random time.
	Syncs int
	// FaultMemory, unless zero, is a shorter time than the scenario format's for which a fault excuses a member from
	// finding a holder before it gives up, or calls a message missing.
	FaultMemory time.Duration
	// Twins gives the second phone the first one's key.
	Twins bool
	// SecondDevices sets a twin that is wiped up again from a copy of the other's folder, with NewDevice.
	SecondDevices bool
	// Retries is the share of a considerate app's sends in place of which it repeats one from before it was last set back.
	// Unless that is zero, it also repeats a few at each start.
	Retries float64
	// Leaves is the share of apps with one channel that leave it, soon after LeaveAt in the sending period, and
	// join it again later.
	Leaves  float64
	LeaveAt time.Duration
	// Exodus keeps those that are offline when the sending period ends in the channel, and asleep while the others leave.
	Exodus bool
	// Goodbyes makes every app put its node to sleep just before it goes offline, so that its neighbours hear of it.
	Goodbyes bool
	// Tunnels is the share of the phones behind NAT whose UDP is blocked.
	Tunnels float64
	// FleetChanges is how many times the operator adds, drains or replaces a keeper.
	FleetChanges int
	// KeeperMbit, unless 0, is the uplink that keepers are told they have. With a thin one, members help each other.
	KeeperMbit float64
	// IllKeepers is how many keepers at most hang, crawl or are cut off in part, each for one spell. That may outlast the sending period.
	IllKeepers int
	Keeping
	Previewing
	Mentioning
	Mirroring
	// Moderates is how many times each app moderates, on average. All channels must then be owned. With Bans it also bans, and
	// with Revokes about two of them revoke the invite.
	Moderates     float64
	Bans, Revokes bool
	// OwnerAttaches has the first app of each owned channel appoint itself, so that it may attach the fleet.
	OwnerAttaches bool
}

// chaos applies a Chaos to one phone.
type chaos struct {
	Chaos
	m                                     *member
	rng, retryDice                        *rand.Rand
	considerate, metered, asleep, givesUp bool
	// fuse is how many more disk operations the process lives to begin; zero if it is not lit.
	fuse     int
	survivor survivor
	absence  absence
	spell    spell
	rotting
	patience
	previewer *previewer // or nil
}

func newChaos(m *member, c Chaos) *chaos {
	ch := &chaos{Chaos: c, m: m, rng: rand.New(rand.NewChaCha8(m.keySeed)), retryDice: retryDiceOf(m)}
	ch.considerate = ch.rng.Float64() < c.Considerate
	ch.metered = ch.considerate && ch.rng.IntN(2) == 0
	m.sabotage, ch.spell = ch.beforeDiskOp, ch.drawSpell()
	ch.exposeLog()
	s := m.run.scenario
	for i := 0; i < c.Damage && m.index == rottingPhone; i++ {
		m.at(s.Start().Add(time.Duration(ch.rng.Int64N(int64(s.Duration)))), func(mono.Time) { m.world.later(m.host, ch.rot) })
	}
	ch.givesUp = ch.rng.Float64() < c.GivesUp
	ch.patience = ch.drawPatience()
	for range c.Syncs {
		m.at(mono.Time(ch.rng.Int64N(int64(s.End()+s.End()/4))), func(mono.Time) { ch.sync() })
	}
	ch.planAbsence()
	ch.planModeration()
	ch.planAttach()
	ch.planTunnel()
	ch.previewer = newPreviewer(m, c.Previewing)
	if c.Twins && m.index == 1 {
		m.keySeed = m.run.plan.KeySeed(0)
	}
	return ch
}

func (c *chaos) beforeDiskOp(op memdisk.Op, name string) error {
	if c.fuse > 0 {
		c.fuse--
		c.m.crashed = c.fuse == 0
	}
	s := c.m.run.scenario
	if isSync(op) && c.m.clock >= s.Start() && c.m.clock < s.End() && c.rng.Float64() < c.FailedSyncs {
		return errSyncFailed
	}
	if c.m.node == nil {
		c.spell.endSoon(c.m.clock)
	}
	if err := c.spell.refuses(op, c.m.clock); err != nil {
		return err
	}
	if c.Damage > 0 && c.m.index == rottingPhone && !c.m.crashed {
		c.watch(op, name)
	}
	return nil
}

// prepare schedules the chaos that goes with a hit.
func (c *chaos) prepare(hit plan.Hit) {
	m := c.m
	if c.considerate {
		m.at(hit.At, func(mono.Time) { c.forewarn(hit.Kind) })
	}
	c.planGoodbye(hit)
	if hit.Kind == scenario.PowerLoss {
		m.at(hit.At, func(mono.Time) { c.losePower() })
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
		c.losePower()
	}
}

// survivor is one channel's store as a power loss would have left it on a disk.
type survivor struct {
	disk    *memdisk.Disk
	channel wire.ChannelID
	*store.Store
}

// keeps is holds, but does not take the node's word: the message must outlast a power loss. Opening a
// store is slow, so the last one answers for what it has.
func (m *member) keeps(channel wire.ChannelID, id wire.ID) bool {
	last := &m.chaos.survivor
	if last.disk == m.disk && last.channel == channel && last.Durable(id) {
		return true
	}
	if m.node != nil && !m.holds(channel, id) {
		return false
	}
	d := m.disk.Clone()
	d.PowerLoss(nil)
	s, err := storeOn(d, m.world.codec, channel)
	if err != nil {
		return false
	}
	*last = survivor{m.disk, channel, s}
	// Rot that a running node has yet to notice may have a start cut the log before id, which then waits in a remnant.
	return s.Durable(id) || m.node != nil && len(m.chaos.rotten) > 0 && inRemnant(s, id)
}

func inRemnant(s *store.Store, id wire.ID) (found bool) {
	for more := true; more && !found; {
		_, more, _ = s.Refill(func(b *wire.Bundle) bool {
			found = found || b.Find(id) != nil
			return false
		})
	}
	return found
}
