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
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

var wanted = wire.ID{Height: 7}

type member struct {
	*history.Searcher
	out    pacetest.Sender
	holds  bool
	stance frame.Stance
	peers  []*mesh.Peer
	// far holds, by slot, the member at the other end and its link back.
	far []end
}

type end struct {
	member *member
	back   *mesh.Peer
}

func (m *member) Serves(wire.ID) bool { return m.holds }

func (m *member) IsHead(wire.ID) bool { return false }

func (m *member) OnlySkipped(wire.ID) bool    { return false }
func (m *member) Stance(wire.ID) frame.Stance { return m.stance }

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
	a.Wake(n.now)
	b.Wake(n.now)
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
			m.Tick(n.now, m.peers)
			flying = append(flying, m.out.Take())
		}
		for i, frames := range flying {
			for _, f := range frames {
				to, r := n.members[i].far[f.To.Slot], wire.NewReader(f.Data[1:])
				if n.frames++; n.rng.Float64() >= n.loss {
					to.member.Receive(n.now, to.back, frame.ReadSearch(&r), len(to.member.peers))
				}
			}
		}
	}
}

func (n *network) finding() history.Finding {
	return n.members[0].Finding(n.now, wanted, n.members[0].peers)
}

func TestSearchWithNoHolderEndsAfterTheWaitAndThenDiesOut(t *testing.T) {
	n := line(3)
	n.members[1].stance, n.members[2].stance = frame.Forgot, frame.Insists
	n.members[0].Begin(n.now, wanted)
	if n.run(history.MissingAfter); n.finding().Ended {
		t.Fatal("it has ended early")
	}
	n.run(4 * time.Second)
	if f := n.finding(); !f.Ended || len(f.Forgetful) != 1 || f.Stances != [frame.Stances]int{frame.Forgot: 1} || f.Flags&frame.SearchInsists == 0 {
		t.Fatalf("found %+v", f)
	}
	n.members[0].End(wanted)
	n.run(35 * time.Second)
	for i, m := range n.members {
		if m.Deadline() != mono.Never {
			t.Errorf("member %d is still searching", i)
		}
	}
	if n.frames > 16 {
		t.Errorf("it took %d frames on two links", n.frames)
	}
}

func TestNeighbourThatHoldsItEndsTheSearchAtOnce(t *testing.T) {
	n := line(5)
	n.link(0, 4)
	n.members[4].holds = true
	n.members[0].Begin(n.now, wanted)
	n.run(5 * time.Second)
	if e := n.members[0].Leads; len(e.Offers) == 0 || e.Offers[0].From.Addr != addrOf(4) || len(e.Dials) > 0 || n.members[1].Deadline() != mono.Never {
		t.Errorf("the effects are %+v, and another member is due at %v", e, n.members[1].Deadline())
	}
}

func TestDistantHolderIsDialledDirectlyAndThenThroughOthers(t *testing.T) {
	n := line(6)
	n.members[5].holds = true
	n.members[0].Begin(n.now, wanted)
	n.run(8 * time.Second)
	var got []string
	for _, d := range n.members[0].Dials[:5] {
		got = append(got, fmt.Sprint(d.To.Addr.Port()-1, d.Via != nil))
	}
	if want := []string{"5 false", "5 false", "5 false", "5 true", "2 false"}; !slices.Equal(got, want) {
		t.Errorf("dialled %v, want %v", got, want)
	}
	n.members[5].holds = false
	if n.run(history.MissingAfter); n.finding().Ended {
		t.Error("the wait did not begin again when the holder went")
	}
	if n.run(16 * time.Second); !n.finding().Ended {
		t.Errorf("with the holder gone, it has found %+v", n.finding())
	}
}

// Members pass the claim on to each other, and back to the holder.
func TestClaimDoesNotOutliveItsHolder(t *testing.T) {
	for seed := range uint64(40) {
		n := newNetwork(5, seed)
		for i := 1; i < 5; i++ {
			for j := max(0, i-2); j < i; j++ {
				n.link(i, j)
			}
		}
		n.loss = 0.2
		for _, m := range n.members[:2] {
			m.Begin(n.now, wanted)
		}
		n.run(5 * time.Second)
		holder := n.members[2+seed%3]
		holder.holds = true
		n.run(5*time.Second + time.Duration(n.rng.Int64N(int64(time.Minute))))
		holder.holds = false
		if n.run(50 * time.Second); !n.finding().Ended || len(n.members[0].Offers)+len(n.members[0].Dials) == 0 {
			t.Errorf("seed %d: it has found %+v", seed, n.finding())
		}
	}
}

func TestMemberWithNoNeighboursOrOnlySilentOnesFindsNothing(t *testing.T) {
	for _, n := range []*network{line(1), line(2)} {
		n.loss = 1
		n.members[0].Begin(n.now, wanted)
		if n.run(time.Minute); n.finding().Spread {
			t.Errorf("it has found %+v", n.finding())
		}
	}
}

func TestMemberThatIsCutOffDuringTheWaitFindsNothingUntilItIsBack(t *testing.T) {
	n := line(2)
	n.members[0].Begin(n.now, wanted)
	n.run(20 * time.Second)
	n.loss, n.members[1].holds = 1, true
	for i := range 100 {
		if n.run(time.Second / 2); n.finding().Ended {
			t.Fatalf("it has ended after %d steps", i)
		}
		n.loss = float64(min(1, max(0, 60-i)))
	}
}

func TestSearchThatAMemberHasNoRoomForTakesLonger(t *testing.T) {
	n := line(4)
	for i := range uint64(1024) {
		n.members[2].Receive(n.now, n.members[2].peers[1], frame.Search{ID: wire.ID{Height: 100 + i}, Flags: frame.SearchWanted, Life: time.Minute}, 2)
	}
	n.members[3].holds = true
	n.members[0].Begin(n.now, wanted)
	for range 80 {
		if n.run(time.Second); n.finding().Ended {
			t.Fatal("nobody is said to hold it")
		}
	}
	if len(n.members[0].Dials) == 0 {
		t.Error("the holder was not found once there was room")
	}
}

// In any connected graph and under loss, the search ends exactly if nobody holds the ID.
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
		for range 450 {
			if n.run(100 * time.Millisecond); held && n.finding().Ended {
				t.Fatalf("seed %d: nobody is said to hold it", seed)
			}
		}
		if e := n.members[0].Leads; held == (len(e.Offers)+len(e.Dials) == 0) || !held && !n.finding().Ended {
			t.Errorf("seed %d: held is %v, the finding %+v and the leads %+v", seed, held, n.finding(), e)
		}
	}
}

func TestManySearchesRepeatLittleOverRelayedLinksAndAllGetTheirTurn(t *testing.T) {
	const searches, links = 300, 20
	n := newNetwork(1+links, 1)
	for i := range links {
		n.link(0, 1+i)
		n.members[0].peers[i].Relayed = true
	}
	seeker := n.members[0]
	for height := range uint64(searches) {
		seeker.Begin(n.now, wire.ID{Height: 1 + height})
	}
	n.loss = 1
	n.run(10 * time.Second)
	n.frames = 0
	if n.run(10 * time.Second); n.frames > 600 {
		t.Errorf("it sends %d frames in 10 s to a relay that passes none", n.frames)
	}
	n.loss, n.members[links].holds = 0, true
	found := map[wire.ID]bool{}
	for began := n.now; len(found) < searches; n.run(time.Second) {
		for height := range uint64(searches) {
			id := wire.ID{Height: 1 + height}
			f := seeker.Finding(n.now, id, seeker.peers)
			if f.Ended || n.now.Sub(began) > 5*time.Minute {
				t.Fatalf("after %v, with %d found, the search for %v is %+v", n.now.Sub(began), len(found), id, f)
			}
			if f.Claimed {
				found[id] = true
			}
		}
	}
}
