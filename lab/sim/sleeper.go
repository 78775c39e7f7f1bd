package sim

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/lab/plan"
)

// sleeper is the app of a phone that sleeps. Its process may be gone meanwhile, so the host's cues drive it.
// The methods that others call may be called on nil.
type sleeper struct {
	*plan.Sleeper
	m *member
	// cueAt is the time of the latest cue. Earlier ones are void.
	cueAt mono.Time
	// napping is true from sleptAt until the app wakes a channel, and out until it wakes all, at wokeAt.
	// cold is true while the system has ended its process.
	napping, out, cold bool
	sleptAt, wokeAt    mono.Time
	looks              []*look
}

// look is one that has not ended.
type look struct {
	at    mono.Time
	syncs []lookSync
	// pushed is true if a push has caused it.
	pushed bool
	// bytes is the host's traffic at its start, and the messages that it has read since.
	bytes int64
}

// lookSync is a look's call of Sync on one channel.
type lookSync struct {
	seat     *seat
	ticket   engine.Ticket
	returned bool
}

// cue makes sure of a call of tick when the next turn is due, or a send that must start the process.
func (z *sleeper) cue() {
	if z == nil {
		return
	}
	next := z.Next()
	if z.cold {
		next = min(next, z.m.script.Next())
	}
	if next != z.cueAt && next != mono.Never {
		z.m.at(max(next, z.m.stepAt), func(now mono.Time) {
			if z.cueAt == next {
				z.tick(now)
			}
		})
	}
	z.cueAt = next
}

// tick does what is due. A frozen phone does it when it thaws, and one that is down misses its looks.
func (z *sleeper) tick(now mono.Time) {
	if z == nil || z.m.frozen {
		return
	}
	m, down := z.m, z.m.run.schedule.Down(z.m.index, now)
	for z.Next() <= now {
		switch turn := z.Turn(now); {
		case turn == plan.Sleep || turn == plan.SleepCold:
			z.fallAsleep(now, turn == plan.SleepCold)
		case turn == plan.Look && down:
			z.Stop()
			z.fallAsleep(now, false)
		case turn == plan.Look:
			z.look(now)
		case !down:
			z.wake(now)
		}
	}
	if z.cold && m.script.Next() <= now {
		z.Rouse(now)
		z.wake(now)
	}
	z.cueAt = 0
	z.cue()
}

func (z *sleeper) fallAsleep(now mono.Time, cold bool) {
	m := z.m
	if z.napping {
		return
	}
	z.dropLooks(now)
	z.napping, z.out, z.sleptAt = true, true, now
	m.recorder.Slept(now)
	if m.node != nil {
		m.node.Sleep(m.mono())
		m.settle()
	}
	m.at(now.Add(plan.SleepLag), func(at mono.Time) {
		if !z.napping || z.sleptAt != now {
			return
		}
		m.tunnel.close()
		if m.muted = true; cold && m.node != nil {
			z.endProcess(at)
		}
	})
}

// endProcess starts a brief sleeper's node again at once, asleep, since a run is judged by running nodes.
func (z *sleeper) endProcess(now mono.Time) {
	z.m.stop()
	if z.cold = !z.m.run.scenario.Sleep.Brief; !z.cold {
		z.bootAsleep(now)
	}
	z.cue()
}

func (z *sleeper) bootAsleep(now mono.Time) {
	m := z.m
	m.config.Asleep = m.run.scenario.Keepers > 0 // so that it begins with a visit to them
	m.boot(now)
	m.config.Asleep = false
}

// endNap lets packets pass again. To the judge the phone sleeps on until all its channels are awake.
func (z *sleeper) endNap(now mono.Time, whole bool) {
	z.napping, z.cold, z.m.muted = false, false, false
	if whole && z.out {
		z.out, z.wokeAt = false, now
		z.m.recorder.Woke(now)
	}
}

// wake connects all channels, and starts the process if the system has ended it.
func (z *sleeper) wake(now mono.Time) {
	m, cold := z.m, z.cold
	if z.endNap(now, true); cold {
		z.bootAsleep(now)
	}
	if m.node != nil && m.node.Asleep() {
		m.node.Wake(m.mono())
		m.settle()
	}
}

// wakeToSend comes before each send.
func (z *sleeper) wakeToSend(s *seat) {
	if z == nil {
		return
	}
	z.Rouse(z.m.stepAt)
	if z.endNap(z.m.stepAt, len(z.m.seats) == 1); !s.channel.Awake() {
		s.channel.Wake(z.m.mono())
	}
	if z.Next() == mono.Never { // it stays awake for good, and so must its other channels
		z.m.at(z.m.run.scenario.End()+1, z.wake) // after any pause has ended, or its clock would run backwards
	}
	z.cue()
}

func (z *sleeper) look(now mono.Time) {
	m := z.m
	l := &look{at: now, bytes: m.uploaded + m.downloaded}
	z.wake(now)
	if m.node == nil {
		for i := range m.seats {
			m.recorder.Looked(now, m.seats[i].index, now, false)
		}
		return
	}
	for i := range m.seats {
		if s := &m.seats[i]; !s.left {
			l.syncs = append(l.syncs, lookSync{seat: s, ticket: s.channel.Sync(m.mono())})
		}
	}
	if len(l.syncs) > 0 {
		z.looks = append(z.looks, l)
	}
	m.settle()
}

// noteRead follows each entry that the app reads.
func (z *sleeper) noteRead(message *wire.Message) {
	if z == nil {
		return
	}
	for _, l := range z.looks {
		l.bytes += int64(len(message.Alone().Raw))
	}
}

// checkLooks follows each change of status, and each read.
func (z *sleeper) checkLooks() {
	if z == nil {
		return
	}
	m := z.m
	z.looks = slices.DeleteFunc(z.looks, func(l *look) bool {
		for i := range l.syncs {
			l.syncs[i].returned = l.syncs[i].returned || l.syncs[i].seat.channel.Synced(l.syncs[i].ticket)
		}
		l.syncs = slices.DeleteFunc(l.syncs, func(call lookSync) bool {
			done := call.returned && call.seat.position == call.seat.channel.End()
			if done {
				m.noteKeepersSync(call.seat, call.ticket, l.at)
				m.recorder.Looked(m.clock, call.seat.index, l.at, true)
			}
			return done
		})
		if len(l.syncs) == 0 && !l.pushed {
			m.recorder.LookCost(m.clock, l.at, max(0, m.uploaded+m.downloaded-l.bytes))
		}
		return len(l.syncs) == 0
	})
}

// dropLooks ends those that are under way, unfinished.
func (z *sleeper) dropLooks(now mono.Time) {
	if z == nil {
		return
	}
	for _, l := range z.looks {
		for _, call := range l.syncs {
			z.m.recorder.Looked(now, call.seat.index, l.at, false)
		}
	}
	z.looks = nil
}

// stopped follows a fault that has ended the process.
func (z *sleeper) stopped(now mono.Time) {
	if z != nil {
		z.Stop()
		z.fallAsleep(now, false)
		z.cold = false
		z.cue()
	}
}

// opened follows each start of the node.
func (z *sleeper) opened() {
	if z != nil && z.napping {
		z.m.node.Sleep(z.m.mono())
	}
}

func (z *sleeper) isCold() bool { return z != nil && z.cold }

// busy reports whether the phone has yet to wake for good, or to finish a look. A brief sleeper never does.
func (z *sleeper) busy() bool {
	return z != nil && !z.m.run.scenario.Sleep.Brief && (z.Next() != mono.Never || len(z.looks) > 0)
}

// sleptSince reports whether the phone has been asleep at any time since then.
func (z *sleeper) sleptSince(then mono.Time) bool {
	return z != nil && (z.out || z.wokeAt > max(then, 0))
}
