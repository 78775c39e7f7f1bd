package session

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/net/link/linktest"
)

// A crowd's server has one core that is 60 times slower than a real one, so that 1,000 phones load it as 60,000 would.
const (
	crowdSize, crowdSocket, slowness = 1000, 200, 60
	// The system takes systemCost for each packet in or out, and the server readCost for each that it reads.
	systemCost, readCost, handshakeCost = slowness * 10 * time.Microsecond, slowness * 2 * time.Microsecond, slowness * 300 * time.Microsecond
	// Time passes in steps of crowdStep, and a packet is on its way for crowdDelay steps.
	crowdStep, crowdDelay = 10 * time.Millisecond, 4
)

type posted struct {
	phone int
	data  []byte
	// cameAt is when it entered the server's socket.
	cameAt mono.Time
}

// crowd is phones that wake and stay awake. Each looks, and then has a call answered every 30 s, as a watch is.
// Arriving packets take up to three quarters of their server's core. Handshakes get at least a quarter of the rest.
type crowd struct {
	now    mono.Time
	rand   *rand.Rand
	phones []*Endpoint
	server *Endpoint
	// up and down hold the packets of the next steps.
	up, down [crowdDelay + 1][]posted
	socket   []posted
	jobs     offload.Queue
	line     []offload.Job
	// The server has so much time left for packets and for handshakes.
	forPackets, forHandshakes time.Duration
	watches                   []Request
	watchedAt                 []mono.Time
	// looked counts the phones whose look has ended.
	looked int
	// priority returns that of a phone's look. Waits holds how long each look took, or 0.
	priority func(phone int) Priority
	waits    [crowdSize]time.Duration
}

func crowdAddr(phone int) netip.AddrPort {
	return netip.AddrPortFrom(addrs[0].Addr(), uint16(phone+1))
}

func newCrowd(seed uint64) *crowd {
	c := &crowd{now: 1, priority: func(int) Priority { return Routine }, rand: rand.New(rand.NewPCG(seed, 0))}
	entropy := rand.NewChaCha8([32]byte{byte(seed)})
	post := func(way *[]posted, phone int, packet []byte) {
		if c.rand.Float64() >= 0.15 {
			*way = append(*way, posted{phone, slices.Clone(packet), c.now.Add(crowdDelay * crowdStep)})
		}
	}
	c.server = New(Config{Key: keyOf(server), Suite: linktest.Unsigned{}, Entropy: entropy, Jobs: &c.jobs, Shares: slowness, Send: func(to netip.AddrPort, packet []byte) {
		c.forPackets -= systemCost
		post(&c.down[crowdDelay], int(to.Port())-1, packet)
	}})
	c.server.Tickets = new(TicketKeys)
	c.server.Handler = func(now mono.Time, r Request) {
		if r.Body[0] == 'w' {
			c.watches, c.watchedAt = append(c.watches, r), append(c.watchedAt, now)
		} else {
			r.Answer(r.Body)
		}
	}
	for i := range crowdSize {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(i)))
		c.phones = append(c.phones, New(Config{Key: key, Suite: linktest.Unsigned{}, Entropy: entropy, Send: func(_ netip.AddrPort, packet []byte) {
			post(&c.up[crowdDelay], i, packet)
		}}))
	}
	return c
}

func (c *crowd) wake(index int) {
	phone, wokeAt := c.phones[index], c.now
	to := Server{c.server.self.key, addrs[server]}
	var watch func(mono.Time, []byte)
	watch = func(now mono.Time, _ []byte) { phone.Call(now, &Call{To: to, Request: []byte("watch"), Done: watch}) }
	phone.Call(c.now, &Call{To: to, Request: []byte("look"), Early: 40, Urgent: true, Priority: c.priority(index), Done: func(now mono.Time, _ []byte) {
		c.looked, c.waits[index] = c.looked+1, now.Sub(wokeAt)
		watch(now, nil)
	}})
}

func (c *crowd) step() {
	c.now = c.now.Add(crowdStep)
	for _, p := range c.down[0] {
		c.phones[p.phone].Receive(c.now, addrs[server], p.data)
		c.phones[p.phone].Flush(c.now)
	}
	for _, phone := range c.phones {
		if phone.Deadline() <= c.now {
			phone.Flush(c.now)
		}
	}
	c.serve(c.up[0])
	copy(c.up[:], c.up[1:])
	copy(c.down[:], c.down[1:])
	c.up[crowdDelay], c.down[crowdDelay] = nil, nil
}

func (c *crowd) serve(arrivals []posted) {
	taken := min(len(arrivals), crowdSocket-len(c.socket))
	c.socket = append(c.socket, arrivals[:taken]...)
	left := max(crowdStep/4, crowdStep-systemCost*time.Duration(len(arrivals)))
	c.forPackets, c.forHandshakes = c.forPackets+left*3/4, c.forHandshakes+left/4
	if len(c.line) == 0 {
		c.forPackets, c.forHandshakes = c.forPackets+c.forHandshakes, 0
	}
	for ; len(c.socket) > 0 && c.forPackets > 0; c.socket = c.socket[1:] {
		c.forPackets -= readCost
		p := c.socket[0]
		c.server.Waited(c.now, c.now.Sub(p.cameAt))
		c.server.Receive(c.now, crowdAddr(p.phone), p.data)
	}
	if c.line = append(c.line, c.jobs.Take()...); c.forPackets > 0 {
		c.forPackets, c.forHandshakes = 0, c.forHandshakes+c.forPackets
	}
	for ; len(c.line) > 0 && c.forHandshakes > 0; c.line = c.line[1:] {
		c.forHandshakes -= handshakeCost
		c.line[0].Run()
		c.line[0].Done(c.now)
	}
	c.forHandshakes = min(c.forHandshakes, 0)
	for ; len(c.watches) > 0 && c.now.Sub(c.watchedAt[0]) > 30*time.Second; c.watches, c.watchedAt = c.watches[1:], c.watchedAt[1:] {
		c.watches[0].Answer(nil)
	}
	c.server.Flush(c.now)
}

// runFor wakes the phones evenly within a time, and plays until another.
func (c *crowd) runFor(within, until time.Duration) {
	for woken := 0; time.Duration(c.now) < until; c.step() {
		for ; woken < crowdSize && within*time.Duration(woken)/crowdSize < time.Duration(c.now); woken++ {
			c.wake(woken)
		}
	}
}

// The handshakes and their packets take the server about 22 s.
func TestACrowdOfTenTimesTheServersCapacityGetsThrough(t *testing.T) {
	t.Parallel()
	var looked []int
	for seed := range uint64(3) {
		c := newCrowd(seed)
		c.runFor(2*time.Second, 30*time.Second)
		if looked = append(looked, c.looked); c.server.Load().Handshakes > uint64(c.looked)*5/4 {
			t.Errorf("seed %d: %d looks took %+v", seed, c.looked, c.server.Load())
		}
	}
	if slices.Sort(looked); looked[1] < 880 {
		t.Errorf("after 30 s, %v looks had ended", looked)
	}
}

func TestAnUrgentCallResumesAfterItsServerHasLongDroppedHellos(t *testing.T) {
	l, answered := resumable(t, linktest.Unsigned{}), false
	l.loss = 1
	l.ends[phone].Call(l.now, &Call{To: Server{l.ends[server].self.key, addrs[server]}, Urgent: true, Done: func(mono.Time, []byte) { answered = true }})
	l.run(15*time.Second, nil)
	l.loss = 0
	if l.run(rarestHello, nil); !answered || l.ends[server].Load().Resumed != 1 {
		t.Errorf("answered: %v, with %+v", answered, l.ends[server].Load())
	}
}

func TestAnUrgentCallReachesAServerThatIgnoresResumingHellos(t *testing.T) {
	l, answered := resumable(t, linktest.Unsigned{}), false
	send := l.ends[phone].config.Send
	l.ends[phone].config.Send = func(to netip.AddrPort, packet []byte) {
		if packet[0] != kindResume {
			send(to, packet)
		}
	}
	l.ends[phone].Call(l.now, &Call{To: Server{l.ends[server].self.key, addrs[server]}, Urgent: true, Done: func(mono.Time, []byte) { answered = true }})
	if l.run(helloLife+rarestIdleHello, nil); !answered {
		t.Error("it has no answer")
	}
}
