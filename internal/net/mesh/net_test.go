package mesh

import (
	"container/heap"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/link/linktest"
)

var seedCount = flag.Int("seeds", 1, "how many seeds each story of the mesh runs on")

// eachSeed runs a story in fresh worlds with so many introducers.
func eachSeed(t *testing.T, introducers int, story func(t *testing.T, w *world)) {
	t.Helper()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			story(t, newWorld(t, uint64(seed), introducers))
		})
	}
}

// world is a network in memory, with loss, delay, NATs and partitions.
type world struct {
	t           testing.TB
	now         mono.Time
	rng         *rand.Rand
	events      events
	order       uint64
	hosts       map[netip.Addr]*host
	phones      []*host
	introducers []*host
	loss        float64
	ipv6        bool
	// cut, if set, says which packets a partition drops.
	cut func(from, to *host) bool
	// tap, if set, sees every packet that is sent.
	tap func(from *host, to netip.AddrPort, data []byte)
}

type event struct {
	at    mono.Time
	order uint64
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

type machine interface {
	Receive(now mono.Time, from netip.AddrPort, data []byte)
	Tick(now mono.Time)
	Deadline() mono.Time
}

type mapping struct {
	port  uint16
	until mono.Time
}

// host is a phone or an introducer, with its NAT.
type host struct {
	w        *world
	index    int
	addr     netip.AddrPort
	nat      link.Reach
	mappings map[netip.AddrPort]mapping
	// hasty is by how much the NAT forgets a mapping sooner than in 30 s.
	hasty time.Duration
	// lax makes it admit all ports of a host that it knows, and forwarded is a port that it always admits.
	lax       bool
	forwarded uint16
	delay     time.Duration
	queue     time.Duration // on the way out
	machine   machine       // nil while down
	paused    bool
	tickAt    mono.Time

	key            wire.Key
	node           *Node
	members        []*member
	packets, bytes int
}

// member is a host's part in one channel, and its Handler.
type member struct {
	*Group
	host       *host
	channel    byte
	seeds      Seeds
	ups, downs int
	got        []string
	letters    []string
	check      func(p *Peer, payload string)
}

func (m *member) Up(mono.Time, *Peer)   { m.ups++ }
func (m *member) Down(mono.Time, *Peer) { m.downs++ }
func (m *member) Receive(_ mono.Time, p *Peer, payload []byte) {
	if m.check != nil {
		m.check(p, string(payload))
	}
	if len(payload) > 0 {
		m.got = append(m.got, string(payload))
	}
}

func (m *member) Letter(_ mono.Time, _ netip.AddrPort, payload []byte) {
	m.letters = append(m.letters, string(payload))
}

func newWorld(t testing.TB, seed uint64, introducers int) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 0)), hosts: map[netip.Addr]*host{}, loss: 0.15}
	w.addIntroducers(introducers)
	return w
}

func (w *world) addIntroducers(count int) {
	for range count {
		h := w.newHost(link.Public)
		h.serve()
		w.introducers = append(w.introducers, h)
	}
}

func (w *world) entropy() *rand.ChaCha8 {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], w.rng.Uint64())
	return rand.NewChaCha8(seed)
}

func (w *world) newHost(nat link.Reach) *host {
	h := &host{w: w, nat: nat, delay: time.Duration(10+w.rng.IntN(21)) * time.Millisecond, tickAt: mono.Never}
	h.move()
	return h
}

// move gives the host a new address.
func (h *host) move() {
	n := len(h.w.hosts) + 1
	ip := netip.AddrFrom4([4]byte{198, 18 + byte(n>>16), byte(n >> 8), byte(n)})
	if h.w.ipv6 {
		ip = netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 13: byte(n >> 16), byte(n >> 8), byte(n)})
	}
	h.addr, h.mappings, h.w.hosts[ip] = netip.AddrPortFrom(ip, 7000), map[netip.AddrPort]mapping{}, h
}

func (h *host) serve() {
	h.machine = introducer.New(h.w.now, h.w.entropy(), h)
	h.schedule()
}

// phone starts a phone that is in no channel.
func (w *world) phone(nat link.Reach) *host {
	h := w.newHost(nat)
	h.index = len(w.phones)
	binary.BigEndian.PutUint64(h.key[:], w.rng.Uint64())
	w.phones = append(w.phones, h)
	h.start()
	return h
}

// start runs a new node, which joins the host's channels again.
func (h *host) start() {
	entropy := h.w.entropy()
	h.node = NewNode(h.w.now, linktest.Private(h.key), rand.New(entropy), entropy, linktest.Unsigned{}, h)
	h.machine = h.node
	for _, m := range h.members {
		m.Group = h.node.Join(h.w.now, wire.Secret{m.channel}, m.seeds, m)
	}
	h.schedule()
}

func (h *host) kill() {
	for _, m := range h.members {
		m.seeds.Remembered, _ = m.Remembered()
	}
	h.machine = nil
}

func (h *host) resume() {
	h.paused = false
	h.schedule()
}

// join enters a channel through the world's introducers and the given members.
func (h *host) join(channel byte, through ...*host) *member {
	m := &member{host: h, channel: channel}
	for _, i := range h.w.introducers {
		m.seeds.Introducers = append(m.seeds.Introducers, i.addr)
	}
	for _, other := range through {
		m.seeds.Members = append(m.seeds.Members, other.addr)
	}
	m.Group = h.node.Join(h.w.now, wire.Secret{channel}, m.seeds, m)
	h.members = append(h.members, m)
	h.schedule()
	return m
}

// crowd starts so many phones in channel 0, with these shares behind cone and symmetric NATs.
func (w *world) crowd(count int, cone, symmetric float64) []*member {
	var members []*member
	for range count {
		nat := link.Public
		if draw := w.rng.Float64(); draw < symmetric {
			nat = link.Symmetric
		} else if draw < symmetric+cone {
			nat = link.Hidden
		}
		members = append(members, w.phone(nat).join(0))
	}
	return members
}

func (w *world) after(d time.Duration, do func()) {
	w.order++
	heap.Push(&w.events, event{w.now.Add(max(d, 0)), w.order, do})
}

func (h *host) running() bool { return h.machine != nil && !h.paused }

func (h *host) schedule() {
	if !h.running() || h.machine.Deadline() >= h.tickAt {
		return
	}
	at := h.machine.Deadline()
	h.tickAt = at
	h.w.after(at.Sub(h.w.now), func() {
		if h.tickAt != at {
			return
		}
		h.tickAt = mono.Never
		if h.running() {
			h.machine.Tick(h.w.now)
			h.schedule()
		}
	})
}

// Packet sends through the host's NAT and the network.
func (h *host) Packet(to netip.AddrPort, data []byte) {
	w := h.w
	if len(data) > link.MaxPacket {
		w.t.Fatalf("a packet of %d bytes", len(data))
	}
	h.packets++
	h.bytes += len(data) + 28
	if w.tap != nil {
		w.tap(h, to, data)
	}
	from := h.addr
	if h.nat != link.Public {
		m := h.mappings[to]
		if h.nat == link.Hidden {
			m.port = h.addr.Port()
		} else if m.until <= w.now {
			m.port = uint16(10000 + w.rng.IntN(50000))
		}
		h.mappings[to] = mapping{m.port, w.now.Add(30*time.Second - h.hasty)}
		from = netip.AddrPortFrom(from.Addr(), m.port)
	}
	target := w.hosts[to.Addr()]
	if target == nil || w.cut != nil && w.cut(h, target) || target.node != nil && w.rng.Float64() < w.loss {
		return
	}
	data = slices.Clone(data)
	w.after(h.queue+h.delay+target.delay+time.Duration(w.rng.Int64N(int64(10*time.Millisecond))), func() { target.deliver(from, to, data) })
}

func (h *host) deliver(from, to netip.AddrPort, data []byte) {
	m := h.mappings[from]
	if h.lax {
		for remote, other := range h.mappings {
			if remote.Addr() == from.Addr() && other.until > m.until {
				m = other
			}
		}
	}
	open := h.nat == link.Public || to.Port() == h.forwarded || m.until > h.w.now && m.port == to.Port()
	if !h.running() || to.Addr() != h.addr.Addr() || !open {
		return
	}
	if to.Port() == h.forwarded {
		h.mappings[from] = mapping{h.forwarded, h.w.now.Add(30 * time.Second)}
	}
	h.machine.Receive(h.w.now, from, data)
	h.schedule()
}

func (w *world) run(d time.Duration) {
	for _, h := range w.phones {
		h.schedule()
	}
	end := w.now.Add(d)
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}
