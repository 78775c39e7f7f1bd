package history_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/history"
	"kestrel.example/skein/internal/proto/pace/pacetest"
)

var wanted = wire.ID{Height: 7}

type member struct {
	*history.Searcher
	out    pacetest.Sender
	holds  bool
	stance frame.Stance
	peers  []*mesh.Peer
	// far holds, by slot, the member at the other end and its link back.
	far     []end
	effects history.Leads
}

type end struct {
	member *member
	back   *mesh.Peer
}

func (m *member) Serves(wire.ID) bool { return m.holds }

func (m *member) Stance(wire.ID) frame.Stance { return m.stance }

func (m *member) note(e history.Leads) {
	m.effects.Offers, m.effects.Dials = append(m.effects.Offers, e.Offers...), append(m.effects.Dials, e.Dials...)
}

// network passes frames between members every 25 ms, and loses a share of them.
type network struct {
	members []*member
	now     mono.Time
	rng     *rand.Rand
	loss    float64
	frames  int
}

func newNetwork(size int, seed uint64) *network {
	n := &network{now: mono.Time(time.Second), rng: rand.New(rand.NewPCG(seed, 0))}
	for range size {
		m := &member{}
		m.Searcher = history.NewSearcher(&m.out, m)
		n.members = append(n.members, m)
	}
	return n
}

func (n *network) link(i, j int) {
	a, b := n.members[i], n.members[j]
	there, back := mesh.NewPeer(len(a.peers), 50*time.Millisecond), mesh.NewPeer(len(b.peers), 50*time.Millisecond)
	there.Addr, back.Addr = addrOf(j), addrOf(i)
	a.peers, a.far = append(a.peers, there), append(a.far, end{b, back})
	b.peers, b.far = append(b.peers, back), append(b.far, end{a, there})
}

func addrOf(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1+i))
}

func line(size int) *network {
	n := newNetwork(size, 1)
	for i := 1; i < size; i++ {
		n.link(i-1, i)
	}
	return n
}

func (n *network) run(d time.Duration) {
	for end := n.now.Add(d); n.now < end; n.now = n.now.Add(25 * time.Millisecond) {
		var flying [][]pacetest.Frame
		for _, m := range n.members {
			m.note(m.Tick(n.now, m.peers))
			flying = append(flying, m.out.Take())
		}
		for i, frames := range flying {
			for _, f := range frames {
				to, r := n.members[i].far[f.To.Slot], wire.NewReader(f.Data)
				switch n.frames++; {
				case n.rng.Float64() < n.loss:
				case frame.Kind(r.Byte()) == frame.KindSearch:
					to.member.Report(n.now, to.back, frame.ReadSearch(&r))
				default:
					to.member.note(to.member.Holder(n.now, to.back, frame.ReadHolder(&r), to.member.peers))
				}
			}
		}
	}
}

func (n *network) radius() int { return n.members[0].Finding(n.now, wanted, n.members[0].peers).Radius }

func TestSearchWithNoHolderCoversTheChannelAndThenDiesOut(t *testing.T) {
	n := line(3)
	n.members[1].stance = frame.Forgot
	n.members[0].Begin(n.now, wanted)
	n.run(6 * time.Second)
	if f := n.members[0].Finding(n.now, wanted, n.members[0].peers); f.Radius != history.Everywhere || len(f.Forgetful) != 1 || f.Stances != [frame.Stances]int{frame.Forgot: 1} {
		t.Fatalf("found %+v", f)
	}
	n.members[0].End(wanted)
	n.run(15 * time.Second)
	for i, m := range n.members {
		if m.Deadline() != mono.Never {
			t.Errorf("member %d is still searching", i)
		}
	}
}

func TestNeighbourThatHoldsItEndsTheSearchAtOnce(t *testing.T) {
	n := line(5)
	n.link(0, 4)
	n.members[4].holds = true
	n.members[0].Begin(n.now, wanted)
	n.run(5 * time.Second)
	if e := n.members[0].effects; len(e.Offers) == 0 || e.Offers[0].From.Addr != addrOf(4) || len(e.Dials) > 0 || n.members[1].Deadline() != mono.Never {
		t.Errorf("the effects are %+v, and another member is due at %v", e, n.members[1].Deadline())
	}
}

func TestDistantHolderIsDialledDirectlyAndThenThroughOthers(t *testing.T) {
	n := line(6)
	n.members[5].holds = true
	n.members[0].Begin(n.now, wanted)
	n.run(8 * time.Second)
	var got []string
	for _, d := range n.members[0].effects.Dials[:5] {
		got = append(got, fmt.Sprint(d.To.Addr.Port()-1, d.Via != nil))
	}
	if want := []string{"5 false", "5 false", "5 false", "5 true", "2 false"}; !slices.Equal(got, want) {
		t.Errorf("dialled %v, want %v", got, want)
	}
	n.members[5].holds = false
	if n.run(15 * time.Second); n.radius() != history.Everywhere {
		t.Errorf("with the holder gone, the radius is %d", n.radius())
	}
}

func TestMemberWithNoNeighboursOrOnlySilentOnesFindsNothing(t *testing.T) {
	for _, n := range []*network{line(1), line(2)} {
		n.loss = 1
		n.members[0].Begin(n.now, wanted)
		if n.run(time.Minute); n.radius() != 0 {
			t.Errorf("the radius is %d", n.radius())
		}
	}
}

// In any connected graph and under loss, the search covers the channel exactly if nobody holds the ID.
func TestFindingIsTrueInRandomGraphs(t *testing.T) {
	for seed := range uint64(60) {
		n := newNetwork(2+int(seed)%19, seed)
		size := len(n.members)
		for i := 1; i < size; i++ {
			n.link(i, max(0, i-1-n.rng.IntN(3)))
		}
		held := seed%2 == 0
		n.loss, n.members[size-1].holds = 0.3, held
		n.members[0].Begin(n.now, wanted)
		for range 300 {
			if n.run(100 * time.Millisecond); held && n.radius() == history.Everywhere {
				t.Fatalf("seed %d: nobody is said to hold it", seed)
			}
		}
		if e := n.members[0].effects; held == (len(e.Offers)+len(e.Dials) == 0) || !held && n.radius() != history.Everywhere {
			t.Errorf("seed %d: held is %v, the radius %d and the effects %+v", seed, held, n.radius(), e)
		}
	}
}

func TestMemberBeginsWithFewSearchesAndRunsMoreAsTheyFindNobodyNearby(t *testing.T) {
	n := newNetwork(2, 1)
	n.link(0, 1)
	m := n.members[0]
	searched := func() int {
		for height := range uint64(20) {
			m.Begin(n.now, wire.ID{Height: 1 + height})
		}
		n.now = n.now.Add(time.Second)
		m.Tick(n.now, m.peers)
		return len(m.out.Take())
	}
	if first, unanswered := searched(), searched(); first != 3 || unanswered != 3 {
		t.Errorf("it runs %d searches, and %d while none is answered", first, unanswered)
	}
	for height := range uint64(3) {
		m.Report(n.now, m.peers[0], frame.Search{ID: wire.ID{Height: 1 + height}})
	}
	if searched(); searched() != 9 {
		t.Error("three searches that got past the neighbour did not let it begin six more")
	}
}

func TestLowerSearchesAreNeverKeptOutByHigherOnes(t *testing.T) {
	n := newNetwork(1, 1)
	m := n.members[0]
	for height := uint64(200); height > 100; height-- {
		id := wire.ID{Height: height}
		if m.Begin(n.now, id); !m.Finding(n.now, id, nil).Running {
			t.Fatalf("the search for %v does not run", id)
		}
	}
	if m.Finding(n.now, wire.ID{Height: 200}, nil).Running {
		t.Error("the highest has not made room")
	}
}
