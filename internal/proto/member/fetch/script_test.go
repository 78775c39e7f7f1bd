package fetch_test

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

const roundTrip = 100 * time.Millisecond

var author = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// chain returns count messages of a size, each of which cites the one before.
func chain(count, size int) (bundles []*wire.Bundle) {
	var deps []wire.ID
	for range count {
		b := wire.NewSolo(wire.ChannelID{}, author, wire.Nonce{}, deps, make([]byte, size))
		bundles, deps = append(bundles, b), []wire.ID{b.ID}
	}
	return bundles
}

func idsOf(bundles []*wire.Bundle) (ids []wire.ID) {
	for _, b := range bundles {
		ids = append(ids, b.ID)
	}
	return ids
}

// bundleStore is a neighbour's bundles, and the packed bundle of each message that has one.
type bundleStore struct {
	bundles map[wire.ID]*wire.Bundle
	inside  map[wire.ID]wire.ID
}

func bundleStoreOf(bundles ...*wire.Bundle) *bundleStore {
	s := &bundleStore{map[wire.ID]*wire.Bundle{}, map[wire.ID]wire.ID{}}
	for _, b := range bundles {
		s.bundles[b.ID] = b
	}
	return s
}

func (s *bundleStore) Servable(id wire.ID) *wire.Bundle { return s.bundles[id] }

func (s *bundleStore) Enclosing(id wire.ID) (wire.ID, bool) {
	bundle, ok := s.inside[id]
	return bundle, ok
}

// neighbour is a real Server behind a line with a fixed delay.
type neighbour struct {
	*mesh.Peer
	*bundleStore
	server *fetch.Server
	out    pacetest.Sender
	// rate is the bytes a second of its line, or 0 for no limit, and idleAt when that has sent all.
	rate        float64
	idleAt      mono.Time
	mute, spent bool
	wants       []frame.Want
	offered     []wire.ID
	pieces      int
	longest     time.Duration // that a frame has queued on the line
	// busyFor delays every frame, and cutTo, unless 0, is how many frames of a burst the line takes.
	busyFor time.Duration
	cutTo   int
}

type event struct {
	at mono.Time
	do func()
}

// member is a Fetcher, its view and its neighbours.
type member struct {
	t *testing.T
	*fetch.Fetcher
	now        mono.Time
	rng        *rand.Rand
	out        pacetest.Sender
	neighbours []*neighbour
	peers      []*mesh.Peer
	events     []event
	loss       float64

	needs     map[wire.ID]bool
	enclosed  map[wire.ID]bool
	parked    wire.ID
	has       map[wire.ID]fetch.Arrival
	order     []wire.ID
	ceiling   uint64
	farAbove  uint64
	lateUnder uint64
	cutter    piece.Cutter
}

func newMember(t *testing.T, seed uint64, shelves ...*bundleStore) *member {
	m := &member{
		t: t, now: mono.Time(time.Hour), rng: rand.New(rand.NewPCG(seed, 0)), needs: map[wire.ID]bool{}, has: map[wire.ID]fetch.Arrival{},
		ceiling: math.MaxUint64, farAbove: math.MaxUint64,
	}
	m.Fetcher = fetch.New(fetch.Config{Node: new(fetch.Node), Jobs: new(offload.Queue), Codec: wire.Direct{}, Rand: m.rng, Out: &m.out, View: view{m}})
	for slot, s := range shelves {
		n := &neighbour{Peer: mesh.NewPeer(slot, roundTrip), bundleStore: s}
		n.Key[0] = byte(slot)
		n.server = fetch.NewServer(&n.out, s, &m.cutter)
		m.neighbours, m.peers = append(m.neighbours, n), append(m.peers, n.Peer)
		m.Claimed(m.now, n.Peer, 0, nil)
	}
	return m
}

type view struct{ m *member }

func (v view) Delivered(id wire.ID) bool { return v.Holds(id) && id != v.m.parked }
func (v view) Holds(id wire.ID) bool     { return v.m.has[id].Bundle != nil }
func (v view) Needs(id wire.ID) bool     { return v.m.needs[id] && !v.Holds(id) }
func (v view) Encloses(id wire.ID) bool  { return v.m.enclosed[id] }
func (v view) Enclosed(id wire.ID) bool  { return v.m.enclosed[id] }
func (v view) Ceiling() uint64           { return v.m.ceiling }
func (v view) Far(height uint64) bool    { return height > v.m.farAbove }
func (v view) Late(height uint64) bool   { return height < v.m.lateUnder }
func (v view) Peers() []*mesh.Peer       { return v.m.peers }
func (v view) Resume() bool              { return true }
func (v view) Top() uint64               { return 0 }
func (v view) Comparing() bool           { return false }
func (v view) Lacking() int              { return v.m.Behind() }
func (v view) Loss() float64             { return v.m.loss }
func (v view) Spent(p *mesh.Peer) bool   { return v.m.neighbours[p.Slot].spent }

func (m *member) need(id wire.ID) {
	m.needs[id] = true
	m.Need(m.now, id, fetch.Own, nil)
}

// stripes gives the member some stripes of b, unasked.
func (m *member) stripes(from *neighbour, b *wire.Bundle, first, end int) {
	for index := first; index < end; index++ {
		m.Piece(m.now, from.Peer, frame.Cut(&m.cutter, b, true, index))
	}
}

// run lets so much time pass.
func (m *member) run(d time.Duration) {
	for end := m.now.Add(d); ; {
		m.flush()
		next, at := -1, min(max(m.Deadline(), m.now), end)
		for i, e := range m.events {
			if e.at < at || e.at == at && next < 0 {
				next, at = i, e.at
			}
		}
		switch m.now = at; {
		case next >= 0:
			do := m.events[next].do
			m.events = append(m.events[:next], m.events[next+1:]...)
			do()
		case m.Deadline() <= m.now:
			m.Tick(m.now)
			m.Node.Serve(m.now)
		default:
			return
		}
	}
}

// until runs until the member holds all of some bundles, and returns how long that took.
func (m *member) until(limit time.Duration, bundles ...*wire.Bundle) time.Duration {
	m.t.Helper()
	began := m.now
	for _, b := range bundles {
		for m.run(0); m.has[b.ID].Bundle == nil; m.run(time.Millisecond) {
			if m.now.Sub(began) > limit {
				m.t.Fatalf("%v has not come within %v", b.ID, limit)
			}
		}
	}
	return m.now.Sub(began)
}

func (m *member) flush() {
	for _, job := range m.Jobs.Take() { // they end out of order
		m.events = append(m.events, event{m.now.Add(time.Duration(m.rng.IntN(20)) * time.Millisecond), func() {
			job.Run()
			job.Done(m.now)
			m.Release(m.now)
		}})
	}
	for _, a := range m.Arrivals {
		m.has[a.Bundle.ID], m.order = a, append(m.order, a.Bundle.ID)
	}
	m.Arrivals = nil
	for _, f := range m.out.Take() {
		m.carry(m.now, func() { m.serve(m.neighbours[f.To.Slot], f.Data) })
	}
	for _, n := range m.neighbours {
		frames := n.out.Take()
		if n.cutTo > 0 {
			frames = frames[:min(len(frames), n.cutTo)]
		}
		for _, f := range frames {
			if n.idleAt = max(n.idleAt, m.now); n.rate > 0 {
				n.longest, n.idleAt = max(n.longest, n.idleAt.Sub(m.now)), n.idleAt.Add(time.Duration(float64(len(f.Data))/n.rate*float64(time.Second)))
			}
			n.pieces += min(f.Cargo.Bytes, 1)
			m.carry(n.idleAt.Add(n.busyFor), func() { m.receive(n, f.Data) })
		}
	}
}

func (m *member) carry(from mono.Time, do func()) {
	if m.rng.Float64() >= m.loss {
		m.events = append(m.events, event{from.Add(roundTrip / 2), do})
	}
}

func (m *member) serve(n *neighbour, data []byte) {
	r := wire.NewReader(data)
	if frame.Kind(r.Byte()) == frame.KindOffer {
		n.offered = append(n.offered, frame.ReadOffer(&r).IDs...)
	} else if n.wants = append(n.wants, frame.ReadWant(&r)); !n.mute {
		n.server.Want(m.now, n.Peer, n.wants[len(n.wants)-1])
	}
}

func (m *member) receive(n *neighbour, data []byte) {
	switch r := wire.NewReader(data); frame.Kind(r.Byte()) {
	case frame.KindAnswer:
		m.Answer(m.now, n.Peer, frame.ReadAnswer(&r))
	case frame.KindDecline:
		m.Decline(m.now, n.Peer, frame.ReadDecline(&r))
	default:
		m.Inside(m.now, n.Peer, frame.ReadInside(&r))
	}
}

// catchUp has every neighbour claim the last of some bundles, and the first list them.
func (m *member) catchUp(bundles []*wire.Bundle) {
	m.farAbove = 0
	for _, n := range m.neighbours {
		m.Claimed(m.now, n.Peer, 0, idsOf(bundles[len(bundles)-1:]))
	}
	m.Listed(m.now, m.peers[0], idsOf(bundles))
}

func (m *member) expect(holds bool, format string, args ...any) {
	m.t.Helper()
	if !holds {
		m.t.Fatalf("it is not true that "+format, args...)
	}
}
