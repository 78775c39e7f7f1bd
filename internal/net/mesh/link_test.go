package mesh

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
)

// record returns the packets that the hosts send from now on.
func (w *world) record() *[][]byte {
	var packets [][]byte
	w.tap = func(_ *host, _ netip.AddrPort, data []byte) { packets = append(packets, bytes.Clone(data)) }
	return &packets
}

func TestPayloadsArriveOnceAndLettersArrive(t *testing.T) {
	w := newWorld(t, 1, 0)
	w.loss = 0
	a, b := w.pair()
	packets := w.record()
	a.Send(w.now, a.Peers()[0], []byte("payload"))
	a.Post(w.now, b.host.addr, bytes.Repeat([]byte("l"), MaxLetter))
	b.node.Receive(w.now, a.host.addr, (*packets)[0])
	w.run(time.Second)
	if !slices.Equal(b.got, []string{"payload"}) || len(b.letters) != 1 || len(b.letters[0]) != MaxLetter {
		t.Errorf("got %q and %d letters", b.got, len(b.letters))
	}
}

func TestAStrangerGetsNoAnswer(t *testing.T) {
	w := newWorld(t, 1, 0)
	insider := w.phone(link.Public).join(0)
	w.phone(link.Public).join(1, insider.host)
	w.run(10 * time.Second)
	if insider.host.packets != 0 {
		t.Errorf("%d packets to somebody with another secret", insider.host.packets)
	}
}

func TestReplaysAmplifyNothingAndBreakNothing(t *testing.T) {
	w := newWorld(t, 1, 0)
	w.loss = 0
	packets := w.record()
	a, b := w.pair()
	for range 2 * maxAnswered {
		b.host.start()
		w.run(time.Second)
	}
	w.tap = nil
	before, replayed := a.downs, 0
	a.host.bytes = 0
	for port := range uint16(20) {
		for _, packet := range *packets {
			a.node.Receive(w.now, netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), 1+port), bytes.Clone(packet))
			if link.Kind(packet[0]) == link.KindHello {
				replayed += len(packet) + 28
			}
		}
	}
	if len(a.pending) > maxAnswered {
		t.Errorf("%d handshakes under way", len(a.pending))
	}
	w.run(time.Minute)
	if a.host.bytes > replayed || a.downs != before || !connected([]*member{a, b})() {
		t.Errorf("%d bytes for %d, and %d links down", a.host.bytes, replayed, a.downs-before)
	}
}

func TestAFloodOfWalksAimsLittleAtAThirdParty(t *testing.T) {
	w := newWorld(t, 1, 0)
	a, b := w.pair()
	b.host.packets = 0
	for i := range 10_000 {
		origin := link.Contact{ID: link.MemberID(1 + i), Addr: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(1+i)), Reach: link.Public}
		a.control(w.now, a.Peers()[0], (&walk{nonce: uint32(i) << 8, origin: origin, colours: 1 << anyColour}).encode()...)
		w.run(time.Millisecond)
	}
	if b.host.packets > 1000 {
		t.Errorf("%d packets in 10 s", b.host.packets)
	}
}

func TestLossAndRoundTripAreMeasured(t *testing.T) {
	w := newWorld(t, 1, 0)
	a, b := w.pair()
	for range 2000 {
		a.Send(w.now, a.Peers()[0], nil)
		b.Send(w.now, b.Peers()[0], nil)
		w.run(5 * time.Millisecond)
	}
	least := 2 * (a.host.delay + b.host.delay)
	for _, m := range []*member{a, b} {
		p := m.Peers()[0]
		if loss := m.LossIn(); loss < 0.10 || loss > 0.20 || p.MinRTT() < least || p.RTT() > least+20*time.Millisecond {
			t.Errorf("loss %.2f; round trip %v, least %v, against %v", loss, p.RTT(), p.MinRTT(), least)
		}
	}
}

// queues is a gauge that collects the queues that echoes show.
type queues struct {
	noGauge
	seen []time.Duration
}

func (q *queues) Echoed(_ mono.Time, _ *Peer, s link.Sample) bool {
	q.seen = append(q.seen, s.Queue)
	return false
}

func (q *queues) median() time.Duration { return slices.Sorted(slices.Values(q.seen))[len(q.seen)/2] }

func TestAQueueOnTheUplinkShowsOnlyAtItsOwner(t *testing.T) {
	w := newWorld(t, 1, 3)
	members := w.settled(12, Busy, 0, 0)
	w.run(10 * time.Second)
	members[0].host.queue = 100 * time.Millisecond
	w.run(2 * time.Second)
	var atOwner, elsewhere queues
	members[0].node.SetGauge(&atOwner)
	members[1].node.SetGauge(&elsewhere)
	w.run(3 * time.Second)
	own, other := atOwner.median(), elsewhere.median()
	if own < 90*time.Millisecond || own > 115*time.Millisecond || other > 10*time.Millisecond {
		t.Errorf("%v at the owner, %v elsewhere", own, other)
	}
}

// direct hands a node's packets straight to another.
type direct struct {
	to     *Node
	from   netip.AddrPort
	w      *world
	buffer []byte
}

func (d *direct) Packet(_ netip.AddrPort, data []byte) {
	d.buffer = append(d.buffer[:0], data...)
	d.to.Receive(d.w.now, d.from, d.buffer)
}

func TestAPacketAllocatesNothing(t *testing.T) {
	w := newWorld(t, 1, 0)
	a, b := w.pair()
	w.run(5 * time.Second)
	a.node.out = &direct{to: b.node, from: a.host.addr, w: w}
	if allocations := testing.AllocsPerRun(100, func() { a.Send(w.now, a.Peers()[0], nil) }); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

// FuzzMember gives a member's bytes to every parser: as a packet, as a control payload, as a
// letter and as remembered state.
func FuzzMember(f *testing.F) {
	c := link.Contact{ID: 5, Addr: netip.MustParseAddrPort("198.18.9.9:1")}
	f.Add((&walk{origin: c, colours: 1 << anyColour, path: []byte{0, 1, 2, 3}}).encode())
	f.Add(append(link.AppendContact([]byte{controlFound, 0, 0, 0, 1}, c), 0))
	f.Add(wire.AppendAddr([]byte{controlPong}, c.Addr))
	f.Add(link.AppendContact(nil, c))
	f.Add(link.AppendContacts([]byte{rememberedVersion, 0}, []link.Contact{c}))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), MaxLetter)]
		w := newWorld(t, 1, 1)
		w.loss = 0
		a, b := w.pair()
		a.control(w.now, a.Peers()[0], data...)
		a.post(route{addr: b.host.addr}, 0, link.KindCall, data)
		a.post(route{addr: b.host.addr}, 0, link.KindReferral, data)
		b.node.Receive(w.now, w.introducers[0].addr, bytes.Clone(data))
		b.recall(w.now, data)
		w.run(time.Second)
		w.within(time.Minute, "still linked", connected([]*member{a, b}))
	})
}
