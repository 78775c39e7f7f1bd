package pace

import (
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link/linktest"
	"kestrel.example/skein/internal/net/mesh"
)

const (
	ms      = time.Millisecond
	megabit = 125_000.0 // bytes a second
)

// bottleneck is a queue that drops what would wait too long.
type bottleneck struct {
	rate    float64 // bytes a second
	longest time.Duration
	idleAt  mono.Time
	// waits holds how long each packet waited, and carried counts the bytes that it took.
	waits   []time.Duration
	carried int
}

func (b *bottleneck) pass(now mono.Time, bytes int) (mono.Time, bool) {
	wait := max(0, b.idleAt.Sub(now))
	if b.waits = append(b.waits, wait); wait > b.longest {
		return 0, false
	}
	b.carried += bytes
	b.idleAt = now.Add(wait + mono.Seconds(float64(bytes)/b.rate))
	return b.idleAt, true
}

func quantile(waits []time.Duration, q float64) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(waits))[int(q*float64(len(waits)-1))].Round(ms)
}

// rig is a network of real meshes and schedulers, in which senders are linked to receivers and to nobody else.
type rig struct {
	now    mono.Time
	rng    *rand.Rand
	events events
	serial int

	delay, jitter time.Duration
	loss          float64
	hosts         []*host
	// Once the hosts are linked their meshes' timers stop, so that they send nothing of their own.
	linked bool
}

type host struct {
	rig       *rig
	addr      netip.AddrPort
	sends     bool
	up, down  *bottleneck
	node      *mesh.Node
	group     *mesh.Group
	scheduler *Scheduler
	queue     *Queue
	due       mono.Time
	// Until pausedUntil it handles nothing. Its clock is behind the rig's by lag.
	pausedUntil mono.Time
	lag         time.Duration

	sent int
	// got counts the bytes of frames that came, and ages holds how old each was, by class.
	got  int
	ages [History + 1][]time.Duration
}

type event struct {
	at     mono.Time
	serial int
	do     func()
}

type events []event

func (e *events) Len() int      { return len(*e) }
func (e *events) Swap(i, j int) { (*e)[i], (*e)[j] = (*e)[j], (*e)[i] }
func (e *events) Push(x any)    { *e = append(*e, x.(event)) }

func (e *events) Less(i, j int) bool {
	a, b := (*e)[i], (*e)[j]
	return a.at < b.at || a.at == b.at && a.serial < b.serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// newRig returns senders that are each linked to the receivers, on a phone's network with fast lines.
func newRig(t *testing.T, seed uint64, senders, receivers int) *rig {
	t.Helper()
	r := &rig{now: mono.Time(time.Hour), rng: rand.New(rand.NewPCG(seed, 0)), delay: 40 * ms, jitter: 10 * ms}
	var seeds []netip.AddrPort
	for i := range senders + receivers {
		h := &host{
			rig: r, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(i), 0, 1}), 7447), sends: i < senders,
			up: &bottleneck{rate: 10 * megabit, longest: 200 * ms}, down: &bottleneck{rate: 30 * megabit, longest: 200 * ms},
			scheduler: New(false), due: mono.Never, lag: time.Duration(r.rng.Int64N(int64(time.Hour))),
		}
		entropy := rand.NewChaCha8([32]byte{byte(i), byte(seed)})
		h.node = mesh.NewNode(h.clock(), linktest.Private(wire.Key{byte(i)}), rand.New(entropy), entropy, linktest.Unsigned{}, h)
		h.node.SetGauge(h.scheduler)
		if h.sends {
			h.group, seeds = h.node.Join(h.clock(), wire.Secret{1}, mesh.Seeds{}, h), append(seeds, h.addr)
		} else {
			h.group = h.node.Join(h.clock(), wire.Secret{1}, mesh.Seeds{Members: seeds}, h)
			r.every(time.Second, h.answer)
		}
		h.queue, r.hosts = h.scheduler.Open(h.group), append(r.hosts, h)
		h.do(func(now mono.Time) { h.group.SetDemand(now, mesh.Ready) })
	}
	r.run(5 * time.Second)
	if links := len(r.hosts[0].group.Peers()); links != receivers {
		t.Fatalf("%d links of %d", links, receivers)
	}
	r.linked = true
	for _, h := range r.hosts[:senders] {
		for _, p := range h.group.Peers() { // as a channel greets a new neighbour
			h.do(func(now mono.Time) { h.send(now, p, Control, time.Second, 40) })
			r.run(10 * ms)
		}
	}
	r.run(2 * time.Second)
	for _, h := range r.hosts {
		h.scheduler.NetworkChanged(h.clock())
	}
	r.loss = 0.15
	return r
}

func (r *rig) at(at mono.Time, do func()) {
	r.serial++
	heap.Push(&r.events, event{max(at, r.now), r.serial, do})
}

func (r *rig) every(gap time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		r.at(r.now.Add(gap), again)
	}
	r.at(r.now.Add(time.Duration(r.rng.Int64N(int64(gap)))), again)
}

func (r *rig) run(d time.Duration) {
	end := r.now.Add(d)
	for len(r.events) > 0 && r.events[0].at <= end {
		e := heap.Pop(&r.events).(event)
		r.now = e.at
		e.do()
	}
	r.now = end
}

// until runs until something is true, for a minute at most, and returns how long that took.
func (r *rig) until(holds func() bool) (took time.Duration) {
	for ; took < time.Minute && !holds(); took += 50 * ms {
		r.run(50 * ms)
	}
	return took
}

// measure forgets all counts, and runs for a time.
func (r *rig) measure(d time.Duration) {
	for _, h := range r.hosts {
		h.sent, h.got, h.ages = 0, 0, [History + 1][]time.Duration{}
		h.up.waits, h.up.carried, h.down.waits, h.down.carried = nil, 0, nil, 0
	}
	r.run(d)
}

// ages returns how old the frames of a class were when they came to these hosts.
func ages(class Class, hosts []*host) (all []time.Duration) {
	for _, h := range hosts {
		all = append(all, h.ages[class]...)
	}
	return all
}

func (h *host) clock() mono.Time { return h.rig.now.Add(-h.lag) }

// do handles one input, as the engine does.
func (h *host) do(input func(now mono.Time)) {
	r := h.rig
	if r.now < h.pausedUntil {
		r.at(h.pausedUntil, func() { h.do(input) })
		return
	}
	input(h.clock())
	h.scheduler.Flush(h.clock())
	due, tick := h.scheduler.Deadline(), func(mono.Time) {}
	if !r.linked {
		due, tick = min(due, h.node.Deadline()), h.node.Tick
	}
	if due = min(due, h.clock().Add(time.Hour)).Add(h.lag); due < h.due {
		h.due = due
		r.at(due, func() {
			if h.due == due {
				h.due = mono.Never
				h.do(tick)
			}
		})
	}
}

func (h *host) Packet(to netip.AddrPort, data []byte) {
	const headers = 28
	r, other, bytes := h.rig, h.rig.hosts[to.Addr().As4()[1]], len(data)+headers
	if other.sends == h.sends {
		return
	}
	h.sent += bytes
	left, ok := h.up.pass(r.now, bytes)
	if !ok {
		return
	}
	data = slices.Clone(data)
	r.at(left.Add(r.delay+time.Duration(r.rng.Float64()*float64(r.jitter))), func() {
		if at, ok := other.down.pass(r.now, bytes); ok && r.rng.Float64() >= r.loss {
			r.at(at, func() { other.do(func(now mono.Time) { other.node.Receive(now, h.addr, data) }) })
		}
	})
}

func (h *host) Up(mono.Time, *mesh.Peer)                 {}
func (h *host) Down(_ mono.Time, p *mesh.Peer)           { h.queue.Down(p) }
func (h *host) Letter(mono.Time, netip.AddrPort, []byte) {}

// Receive takes frames that each begin with their size, their class and when they were queued.
func (h *host) Receive(_ mono.Time, _ *mesh.Peer, frames []byte) {
	for h.got += len(frames); len(frames) > 0; frames = frames[binary.BigEndian.Uint16(frames):] {
		h.ages[frames[2]] = append(h.ages[frames[2]], h.rig.now.Sub(mono.Time(binary.BigEndian.Uint64(frames[3:]))))
	}
}

func (h *host) send(now mono.Time, to *mesh.Peer, class Class, life time.Duration, bytes int) {
	data := append(binary.BigEndian.AppendUint16(nil, uint16(bytes)), byte(class))
	data = binary.BigEndian.AppendUint64(data, uint64(h.rig.now))
	h.queue.Send(now, to, Terms{Class: class, Life: life}, append(data, make([]byte, bytes-len(data))...))
}

// answer is all that a receiver sends of itself.
func (h *host) answer() {
	h.do(func(now mono.Time) {
		for _, p := range h.group.Peers() {
			h.send(now, p, Control, time.Second, 40)
		}
	})
}

// stream relays so many bytes a second, in a burst every 70 ms, to its neighbours in turn.
func (h *host) stream(rate float64) { h.streamAs(Relay, rate) }

func (h *host) streamAs(class Class, rate float64) {
	const gap, stripe = 70 * ms, 650
	owed, turn := 0.0, 0
	h.rig.every(gap, func() {
		if h.rig.now < h.pausedUntil {
			return
		}
		h.do(func(now mono.Time) {
			peers := h.group.Peers()
			for owed += rate * gap.Seconds(); owed > 0 && len(peers) > 0; owed -= stripe + mesh.PacketOverhead {
				turn++
				h.send(now, peers[turn%len(peers)], class, 400*ms, stripe)
			}
		})
	})
}

// serve keeps history queued for its first few neighbours.
func (h *host) serve(neighbours int) {
	h.rig.every(10*ms, func() {
		h.do(func(now mono.Time) {
			for _, p := range h.group.Peers()[:min(neighbours, len(h.group.Peers()))] {
				for waiting := max(4000, int(h.scheduler.pace().Rate/20)/neighbours); h.waiting(p) < waiting; {
					h.send(now, p, History, 10*time.Second, 1000)
				}
			}
		})
	})
}

func (h *host) waiting(p *mesh.Peer) int {
	if o := *h.queue.links.At(p); o != nil {
		return o.lists[History].bytes
	}
	return 0
}
