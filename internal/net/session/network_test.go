package session

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/link/linktest"
	"kestrel.example/skein/internal/net/transfer"
)

const ms = time.Millisecond

// access describes the line that the phones of a network share. The servers' own lines are perfect.
type access struct {
	mbit float64
	// trip defaults to 90 ms, and queue, the longest wait before a packet is dropped, to 200 ms.
	trip, queue time.Duration
	// loss applies in each direction. A lost packet has used the line, unless lossFirst is set.
	loss      float64
	lossFirst bool
	// outage, unless zero, makes losses come in outages of that mean length.
	outage time.Duration
	// Each packet is delayed by up to jitter, which reorders packets unless ordered is set.
	jitter  time.Duration
	ordered bool
	// batch, unless zero, has packets delivered together at that interval, as a radio does.
	batch time.Duration
	// policer, unless zero, replaces the queue with a token bucket that holds that long a burst.
	policer time.Duration
	// tunnel repairs losses and keeps order, as TCP does, so that a loss holds up all later packets.
	tunnel bool
}

// way is one direction of the line.
type way struct {
	freeAt, deliveredAt, weatherAt mono.Time
	out                            bool
	// bytes counts all that was offered, with IP and UDP headers, and waits holds each packet's time in the queue.
	bytes int
	waits []time.Duration
}

type event struct {
	at     mono.Time
	serial int
	run    func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(e[i].at, e[j].at), cmp.Compare(e[i].serial, e[j].serial)) < 0
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// network simulates phones behind one line, and servers. A request of 16 bytes reads the stream with the ID and length
// in it. A request of 4 bytes gets an answer of the length in it.
type network struct {
	access
	t        testing.TB
	now      mono.Time
	rand     *rand.Rand
	suite    link.Suite
	events   events
	serial   int
	jobs     offload.Queue
	phones   int
	nodes    []*Endpoint
	up, down way
	// sources holds each stream's latest source, by ID, and open counts those that were not closed.
	sources map[uint64]*source
	open    int
	room    func() int
	// drop, unless nil, sees each packet, and loses those for which it returns true.
	drop func(from int, packet []byte) bool
}

func newNetwork(t testing.TB, seed uint64, a access, phones, servers int) *network {
	a.trip, a.queue = cmp.Or(a.trip, 90*ms), cmp.Or(a.queue, 200*ms)
	n := &network{
		access: a, t: t, now: mono.Time(time.Hour), rand: rand.New(rand.NewPCG(seed, 1)), suite: linktest.Unsigned{},
		phones: phones, nodes: make([]*Endpoint, phones+servers), sources: map[uint64]*source{},
	}
	for i := range n.nodes {
		n.start(i)
	}
	return n
}

func addrOf(node int) netip.AddrPort { return netip.AddrPortFrom(addrs[0].Addr(), uint16(node)) }

func (n *network) server(i int) Server {
	return Server{wire.KeyOf(keyOf(byte(n.phones + i))), addrOf(n.phones + i)}
}

// start replaces a node with one that remembers nothing.
func (n *network) start(node int) {
	e := New(Config{
		Key: keyOf(byte(node)), Suite: n.suite, Entropy: rand.NewChaCha8([32]byte{byte(n.rand.Uint32()), byte(n.rand.Uint32()), byte(node)}), Jobs: &n.jobs,
		Send: func(to netip.AddrPort, packet []byte) { n.send(node, int(to.Port()), slices.Clone(packet)) },
		Room: func() int {
			if n.room == nil {
				return 1 << 30
			}
			return n.room()
		},
	})
	if node >= n.phones {
		e.Handler = n.serve
	}
	n.nodes[node] = e
}

func (n *network) serve(now mono.Time, r Request) {
	if len(r.Body) == 4 {
		r.Answer(make([]byte, binary.BigEndian.Uint32(r.Body)))
		return
	}
	if r.Busy(now, Claim{}) {
		r.Answer([]byte("busy"))
		return
	}
	s := &source{n: n, request: r, id: binary.BigEndian.Uint64(r.Body), length: int64(binary.BigEndian.Uint64(r.Body[8:])), err: io.EOF}
	if s.length < 0 {
		s.length, s.err = -s.length, nil
	}
	n.sources[s.id] = s
	n.open++
	s.stream = r.Stream(s)
}

func (n *network) send(from, to int, packet []byte) {
	if len(packet) > link.UsualPacket {
		n.t.Fatalf("a packet has %d bytes", len(packet))
	}
	w := &n.down
	if from < n.phones {
		w = &n.up
	}
	if n.drop == nil || !n.drop(from, packet) {
		n.carry(w, len(packet), func() { n.nodes[to].Receive(n.now, addrOf(from), packet) })
	}
}

// carry sends a packet of a size one way, and calls arrive if and when it arrives.
func (n *network) carry(w *way, size int, arrive func()) {
	w.bytes += size + 28
	takes := mono.Seconds(float64(size+28) * 8e-6 / n.mbit)
	wait := max(w.freeAt.Sub(n.now), 0)
	if n.lossFirst && n.lost(w) || wait > cmp.Or(n.policer, n.queue) {
		return
	}
	w.freeAt = n.now.Add(wait + takes)
	at := w.freeAt
	if n.policer > 0 {
		at, wait = n.now, 0
	}
	w.waits = append(w.waits, wait)
	for try := 0; !n.lossFirst && try < 5 && n.lost(w); try++ {
		if !n.tunnel {
			return
		}
		w.freeAt, at = w.freeAt.Add(takes), at.Add(n.trip+takes+200*ms<<try/2*time.Duration(min(try, 1)))
	}
	at = at.Add(n.trip/2 + time.Duration(n.rand.Float64()*float64(n.jitter)))
	if n.batch > 0 {
		at = at.Add(n.batch - time.Duration(at)%n.batch)
	}
	if n.ordered || n.tunnel {
		at = max(at, w.deliveredAt)
	}
	w.deliveredAt = at
	n.after(at.Sub(n.now), arrive)
}

func (n *network) lost(w *way) bool {
	if n.outage == 0 || n.loss == 0 {
		return n.rand.Float64() < n.loss
	}
	for w.weatherAt = max(w.weatherAt, n.now.Add(-time.Second)); w.weatherAt <= n.now; {
		mean := float64(n.outage)
		if w.out = !w.out; !w.out {
			mean *= (1 - n.loss) / n.loss
		}
		w.weatherAt = w.weatherAt.Add(1 + time.Duration(mean*n.rand.ExpFloat64()))
	}
	return w.out
}

func (n *network) after(d time.Duration, run func()) {
	n.serial++
	heap.Push(&n.events, event{n.now.Add(d), n.serial, run})
}

func (n *network) every(d time.Duration, run func()) {
	n.after(d, func() {
		run()
		n.every(d, run)
	})
}

// run plays until done is true, or for at most a time, and returns how long it has played.
func (n *network) run(limit time.Duration, done func() bool) time.Duration {
	began := n.now
	for spins := 0; ; spins++ {
		for _, job := range n.jobs.Take() {
			job.Run()
			job.Done(n.now)
		}
		next := mono.Never
		for _, e := range n.nodes {
			e.Flush(n.now)
			if next = min(next, e.Deadline()); next <= n.now && spins > 1e6 {
				n.t.Fatal("an endpoint is always due")
			}
		}
		if done != nil && done() {
			return n.now.Sub(began)
		}
		if len(n.events) > 0 {
			next = min(next, n.events[0].at)
		}
		if next > began.Add(limit) {
			n.now = began.Add(limit)
			return limit
		}
		if next > n.now {
			n.now, spins = next, 0
		}
		if len(n.events) > 0 && n.events[0].at <= n.now {
			heap.Pop(&n.events).(event).run()
		}
	}
}

// pattern is what all streams repeat. Its length is prime, and each stream starts at another place in it.
var pattern = func() []byte {
	b := make([]byte, 65521)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func patternAt(id uint64, offset int64) []byte {
	return pattern[(id*977+uint64(offset))%uint64(len(pattern)):]
}

// source checks that it is used as transfer.Source says.
type source struct {
	n       *network
	request Request
	stream  *transfer.Stream
	id      uint64
	// It returns err once it has given length bytes, and failure at any offset.
	length, released int64
	err, failure     error
	// read counts the bytes that it has given. While it is unloaded it gives none.
	read             int64
	closed, unloaded bool
	// reading, unless nil, is called at the end of each ReadAt.
	reading func()
}

func (s *source) ReadAt(p []byte, offset int64) (int, error) {
	if s.closed || offset < s.released || offset > s.length {
		s.n.t.Fatalf("stream %d is read at %d, of %d to %d; closed: %v", s.id, offset, s.released, s.length, s.closed)
	}
	if s.reading != nil {
		defer s.reading()
	}
	if s.failure != nil || s.unloaded {
		return 0, s.failure
	}
	size := int(min(int64(len(p)), s.length-offset))
	for at := 0; at < size; {
		at += copy(p[at:size], patternAt(s.id, offset+int64(at)))
	}
	s.read += int64(size)
	if size < len(p) {
		return size, s.err
	}
	return size, nil
}

func (s *source) Release(offset int64) { s.released = max(s.released, offset) }

func (s *source) Close() {
	if s.closed {
		s.n.t.Fatalf("stream %d is closed twice", s.id)
	}
	s.closed = true
	s.n.open--
}

func (s *source) grow(bytes int) {
	s.length += int64(bytes)
	s.stream.Wake()
}

// sink checks each byte that it gets.
type sink struct {
	n    *network
	call *Call
	id   uint64
	got  int64
	// It has ended with err, or with a plain answer.
	ended   bool
	err     error
	answer  []byte
	written func()
}

func (s *sink) Write(_ mono.Time, p []byte) {
	for len(p) > 0 {
		want := patternAt(s.id, s.got)
		size := min(len(p), len(want))
		if s.ended || string(p[:size]) != string(want[:size]) {
			s.n.t.Fatalf("stream %d has wrong bytes at %d; ended: %v", s.id, s.got, s.ended)
		}
		p, s.got = p[size:], s.got+int64(size)
	}
	if s.written != nil {
		s.written()
	}
}

func (s *sink) End(_ mono.Time, err error) {
	if s.ended {
		s.n.t.Fatalf("stream %d ends twice", s.id)
	}
	s.ended, s.err = true, err
}

// read has a phone read a stream of a length from a server. With a negative length, the stream stands after so many bytes.
func (n *network) read(phone, server int, length int64) *sink {
	n.serial++
	s := &sink{n: n, id: uint64(n.serial)}
	request := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.id), uint64(length))
	s.call = &Call{To: n.server(server), Request: request, Early: 1, Urgent: true, Sink: s, Done: func(now mono.Time, answer []byte) {
		s.End(now, nil)
		s.answer = answer
	}}
	n.nodes[phone].Call(n.now, s.call)
	return s
}

// ask has the first phone make a plain call, for an answer of a length.
func (n *network) ask(server, length int, done func(took time.Duration)) *Call {
	began := n.now
	call := &Call{To: n.server(server), Request: binary.BigEndian.AppendUint32(nil, uint32(length)), Early: 1, Urgent: true}
	call.Done = func(now mono.Time, _ []byte) { done(now.Sub(began)) }
	n.nodes[0].Call(n.now, call)
	return call
}

// deliverable returns the bytes a second that the line can deliver, with all headers.
func (n *network) deliverable() float64 {
	if n.lossFirst {
		return n.mbit * 1e6 / 8
	}
	return n.mbit * 1e6 / 8 * (1 - n.loss)
}

func total(sinks []*sink) (got int64) {
	for _, s := range sinks {
		got += s.got
	}
	return got
}

func allEnded(sinks []*sink) func() bool {
	return func() bool { return !slices.ContainsFunc(sinks, func(s *sink) bool { return !s.ended }) }
}

func quantile[T cmp.Ordered](values []T, q float64) (value T) {
	if len(values) > 0 {
		value = slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1))]
	}
	return value
}
