package sim

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

// This file drives a keeper that has an illness. A slow read or sync holds up whatever makes it: a commit, a job or the engine.
// A step of the engine that is held up runs at once, but what it says leaves only when it would have ended, and no other begins before.

// patient is the program of such a keeper. The methods that a phone calls may be called on nil.
type patient struct {
	illness
	phone *phone
	// front is nil until the process has started.
	front *front
	// The engine is held up until freeAt. owed is how long the present step takes.
	freeAt mono.Time
	owed   time.Duration
	// in holds the packets that wait for the engine, and out those that wait for the end of its step.
	in, out []heldPacket
	// jobs holds those that have run, in the order in which they end. running is the one that is being run, or nil.
	jobs    []slowJob
	running *slowJob
}

type heldPacket struct {
	peer  netip.AddrPort
	data  []byte
	cargo []engine.Cargo
}

type slowJob struct {
	offload.Job
	endsAt mono.Time
}

// becomePatient must come before the first start. Like a real keeper, the node then opens its channels in jobs.
func (p *phone) becomePatient(i illness) {
	p.patient = &patient{illness: i, phone: p}
	p.config.OnDemand, p.config.Offload, p.config.Syncs = true, p.patient.offload, p.patient.syncs
}

// started follows each start of the process.
func (t *patient) started() {
	if t != nil {
		t.front, t.phone.program = newFront(t.phone), t
	}
}

// stopped follows its end.
func (t *patient) stopped() {
	if t != nil {
		*t = patient{illness: t.illness, phone: t.phone}
	}
}

func (t *patient) offload(job offload.Job) {
	t.running = &slowJob{job, t.phone.clock}
	job.Run()
	t.jobs, t.running = append(t.jobs, *t.running), nil
	slices.SortStableFunc(t.jobs, func(a, b slowJob) int { return cmp.Compare(a.endsAt, b.endsAt) })
}

// hasJobs reports whether any has yet to end, as one does that opens a channel.
func (t *patient) hasJobs() bool { return t != nil && len(t.jobs) > 0 }

// syncs stands for the count of those that have ended. It moves as often as one could.
func (t *patient) syncs() uint64 {
	now := t.phone.clock
	if t.ailment != slowSyncs || !t.lasts(now) {
		return uint64(now)
	}
	return uint64(now.Sub(t.from) / t.each)
}

// afterSyncs returns when so many syncs of a commit end, which would otherwise end at a time.
func (t *patient) afterSyncs(at mono.Time, syncs int) mono.Time {
	for i := 0; t != nil && i < syncs; i++ {
		at = at.Add(t.delay(slowSyncs, at))
	}
	return at
}

// noteDiskOp takes each operation outside a commit. A start is spared, since a process that has yet to listen is simply down.
func (t *patient) noteDiskOp(op memdisk.Op) {
	ailment := slowReads
	if isSync(op) {
		ailment = slowSyncs
	}
	switch {
	case t == nil || op != memdisk.OpRead && !isSync(op):
	case t.running != nil:
		t.running.endsAt = t.running.endsAt.Add(t.delay(ailment, t.running.endsAt))
	case t.front != nil:
		t.owed += t.delay(ailment, t.phone.clock.Add(t.owed))
	}
}

// heldUp reports whether the engine is.
func (t *patient) heldUp(now mono.Time) bool { return t != nil && now < t.freeAt }

// holdsBack takes a packet of the engine's, unless the keeper is a sound one.
func (t *patient) holdsBack(to netip.AddrPort, data []byte, cargo []engine.Cargo) bool {
	if t != nil {
		t.out = append(t.out, heldPacket{to, slices.Clone(data), slices.Clone(cargo)})
	}
	return t != nil
}

// endStep follows each call into the node.
func (t *patient) endStep() {
	if t == nil || t.front == nil || t.heldUp(t.phone.clock) {
		return
	}
	p := t.phone
	if p.commit != nil {
		p.node.BeginCommit(p.mono()) // it begins none, and brings the board up to date
	}
	if t.freeAt, t.owed = p.clock.Add(t.owed), 0; !t.heldUp(p.clock) {
		t.release()
	}
}

func (t *patient) release() {
	for _, packet := range t.out {
		t.phone.send(packet.peer, packet.data, packet.cargo)
	}
	t.out = nil
	t.front.release()
}

func (t *patient) frontDeadline() mono.Time { return t.phone.onWorldClock(t.front.endpoint.Deadline()) }

func (t *patient) deadline() mono.Time {
	engine := t.phone.due
	if len(t.jobs) > 0 {
		engine = min(engine, t.jobs[0].endsAt)
	}
	if len(t.in)+len(t.out)+len(t.front.held) > 0 || t.front.hasWork() {
		engine = 0
	}
	return min(max(engine, t.freeAt), t.frontDeadline())
}

func (t *patient) receive(a arrival) {
	p, data := t.phone, a.data[:a.size]
	if t.front.silent() {
		return
	}
	p.keeperCPU.received(a.at, data)
	if from := hostIndex(a.from.Addr()); from < p.world.phones && session.ForServer(data) {
		t.front.endpoint.Receive(p.mono(), a.from, data)
		t.front.flush()
	} else if len(t.in) < socketPackets {
		t.in = append(t.in, heldPacket{peer: a.from, data: slices.Clone(data)})
	}
}

// step has the front do what is due, or else the engine all that waits for it.
func (t *patient) step() {
	p := t.phone
	if t.frontDeadline() <= p.clock {
		t.front.flush()
		return
	}
	t.release()
	t.owed += t.delay(slowEngine, p.clock)
	for len(t.jobs) > 0 && t.jobs[0].endsAt <= p.clock {
		job := t.jobs[0].Job
		t.jobs = t.jobs[1:]
		p.node.FinishJob(p.mono(), job)
	}
	if t.front.hasWork() {
		t.front.feedEngine()
	}
	for _, packet := range t.in {
		p.node.Receive(p.mono(), packet.peer, packet.data)
	}
	t.in = nil
	if p.commit != nil && p.nodeDeadline() <= p.clock { // or a busy disk would leave a slow engine no time for its ticks
		p.node.Tick(p.mono())
	}
	p.step()
}
