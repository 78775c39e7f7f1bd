package sim

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/consent"
	"kestrel.example/skein/lab/impair"
	"kestrel.example/skein/lab/scenario"
)

// A phone whose UDP is blocked sends through a stream that loses nothing and keeps order, to a port that is new at each opening.
// The port's gate is the real one. The search for a server is not run, and the server never fails.

const (
	// streamBytes is how much may wait for a stream, and streamStall what a real node is told of its pauses.
	streamBytes, streamStall = 128 << 10, 500 * time.Millisecond
	// A segment that is lost again waits streamTimeout, and twice as long each time, up to streamTries.
	streamTimeout, streamTries = 200 * time.Millisecond, 4
	// longestSearch is the most that a phone's first opening takes, besides its round trips. Later ones go straight to that server.
	longestSearch = 1500 * time.Millisecond
)

// tunnels blocks UDP at some phones. Those are among the ones behind NAT, on which the judge does not count as public.
func (d dice) tunnels(s *scenario.Scenario, chaos *Chaos) {
	s.Network.NAT, chaos.Tunnels = max(s.Network.NAT, min(1, d.scale(0.4, 1.5))), min(1, d.scale(0.3, 1.5))
}

type tunnel struct {
	m   *member
	rng *rand.Rand
	// gate is nil while the tunnel is closed.
	gate     *consent.Gate
	opening  bool
	search   time.Duration
	up, down stream
}

// stream is one way of a TCP connection.
type stream struct {
	// sentAt is when the line is free, and doneAt when the last packet is through.
	sentAt, doneAt mono.Time
}

func (c *chaos) planTunnel() {
	if c.Tunnels == 0 || c.m.link.NAT == impair.Public {
		return
	}
	if rng := rand.New(rand.NewPCG(uint64(c.m.run.scenario.Seed), uint64(c.m.index)<<8|'t')); rng.Float64() < c.Tunnels {
		c.m.tunnel = &tunnel{m: c.m, rng: rng, search: time.Duration(rng.Int64N(int64(longestSearch)))}
	}
}

func (t *tunnel) close() {
	if t != nil {
		t.gate = nil
	}
}

func (t *tunnel) trip() time.Duration { return 2 * t.m.link.Delay }

func (t *tunnel) open(mono.Time) {
	m := t.m
	if t.opening = false; m.node == nil || m.frozen || m.muted {
		return
	}
	t.search = 0
	m.readdress()
	m.nat = (&impair.Profile{NAT: impair.Public}).NewNAT(listenPort) // the gate does that job
	t.gate, t.up, t.down = consent.NewGate([32]byte{byte(m.index), byte(m.index >> 8), byte(m.moves), byte(m.moves >> 8)}), stream{}, stream{}
	m.reach("a tunnel opened")
	m.node.SetStall(streamStall)
	m.node.SetMetered(m.mono(), true)
	m.node.NetworkChanged(m.mono())
	m.settle()
}

// pass returns when a packet is through a stream, unless too much waits.
func (t *tunnel) pass(s *stream, now mono.Time, size int, bitsPerSecond, loss float64) (mono.Time, bool) {
	takes := func(bytes int) time.Duration { return time.Duration(float64(bytes) * 8e9 / bitsPerSecond) }
	if s.sentAt.Sub(now) > takes(streamBytes) {
		return 0, false
	}
	var repair time.Duration
	s.sentAt = max(s.sentAt, now).Add(takes(size + impair.HeaderBytes))
	for try := 0; try < streamTries && t.rng.Float64() < loss; try++ {
		s.sentAt = s.sentAt.Add(takes(size + impair.HeaderBytes))
		if repair += t.trip(); try > 0 {
			repair += streamTimeout << (try - 1)
		}
	}
	s.doneAt = max(s.doneAt, s.sentAt.Add(repair))
	return s.doneAt, true
}

// envelop returns the datagram for a packet, or nil. A closed tunnel begins to open.
func (h *host) envelop(to netip.AddrPort, packet []byte) []byte {
	switch t := h.tunnel; {
	case t == nil:
		return h.consent.Out(to, packet)
	case t.gate != nil:
		return t.gate.Out(h.clock, to, packet)
	case !t.opening:
		t.opening = true
		h.at(h.clock.Add(3*t.trip()+t.search), t.open)
	}
	return nil
}

// unwrap leaves only the packet in a datagram, and reports whether the program may see that.
func (h *host) unwrap(a *arrival) bool {
	var packet []byte
	if t := h.tunnel; t == nil {
		packet = h.consent.In(a.from, a.data[:a.size])
	} else if t.gate != nil {
		packet = t.gate.In(a.at, a.from, a.data[:a.size])
	}
	if len(packet) < int(a.size) {
		a.size = int32(copy(a.data, packet))
	}
	return packet != nil
}

// uplink is [impair.Link.Send], and downlink [impair.Link.Receive], for a host that may be in a tunnel.
func (h *host) uplink(size int) (at [2]mono.Time, copies int) {
	if h.tunnel == nil {
		return h.link.Send(h.clock, size)
	}
	if left, ok := h.tunnel.pass(&h.tunnel.up, h.clock, size, h.link.Uplink, h.link.LossOut); ok {
		at[0], copies = left.Add(h.link.Delay), 1
	}
	return at, copies
}

func (h *host) downlink(now mono.Time, size int) (mono.Time, bool) {
	if h.tunnel == nil {
		return h.link.Receive(now, size)
	}
	return h.tunnel.pass(&h.tunnel.down, now, size, h.link.Downlink, h.link.LossIn)
}
