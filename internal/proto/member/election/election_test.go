package election_test

import (
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/census"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

const trip, gap = 90 * time.Millisecond, 75 * time.Millisecond

// Members are numbered. The one under test is me, and its neighbours are 1 to 3.
const me = 100

func private(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-2), byte(n), byte(n>>8)))
}

func key(n int) wire.Key        { return wire.KeyOf(private(n)) }
func addr(n int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(n)) }

type member struct {
	*election.Election
	now    mono.Time
	out    pacetest.Sender
	peers  []*mesh.Peer
	hidden bool
	loss   float64
	// near is the round trip that each neighbour reports, if not the usual.
	near map[*mesh.Peer]time.Duration
	// uplink is the same for its uplink.
	uplink            map[*mesh.Peer]float64
	stalled, rivalled bool
	outclassed        bool
	outrun            *mesh.Peer
}

func (m *member) Peers() []*mesh.Peer             { return m.peers }
func (m *member) Address() (netip.AddrPort, bool) { return addr(me), !m.hidden }
func (m *member) Able() bool                      { return true }
func (m *member) Top() uint64                     { return 0 }
func (m *member) Loss() float64                   { return m.loss }

func (m *member) Pending() time.Duration { return 0 }

func (m *member) Outclassed() bool { return m.outclassed }

func (m *member) Stalled() bool { return m.stalled }

func (m *member) Rivalled() bool { return m.rivalled }

func (m *member) Outrun(p *mesh.Peer) bool { return p == m.outrun }

func (m *member) Standing(p *mesh.Peer) frame.Standing {
	return frame.Standing{Uplink: cmp.Or(m.uplink[p], 1e6), Near: cmp.Or(m.near[p], trip)}
}

// newMember returns a member of a channel of about so many.
func newMember(size int) *member {
	m := &member{now: mono.Time(time.Hour), loss: 0.15}
	m.Election = election.New(m.now, election.Config{Key: private(me), Codec: wire.Direct{}, Rand: rand.New(rand.NewPCG(1, 2)), Out: &m.out, Member: m})
	m.SetAwake(true)
	all := census.Of(wire.ChannelID{}, key(me))
	for n := range size {
		all = all.Merge(census.Of(wire.ChannelID{}, wire.Key{byte(n), byte(n >> 8)}))
	}
	for n := 1; n <= 3; n++ {
		p := mesh.NewPeer(n, trip)
		p.Key, p.Addr, p.Public = key(n), addr(n), true
		m.peers = append(m.peers, p)
		m.Up(m.now, p)
		m.Notice(m.now, p, &frame.Notice{Census: all, Hops: frame.MaxHops})
	}
	return m
}

func (m *member) run(d time.Duration) {
	end := m.now.Add(d)
	for m.Deadline() <= end {
		m.now = max(m.now, m.Deadline())
		m.Tick(m.now)
	}
	m.now = end
}

func signed(issuer int, r frame.Roster) *frame.Roster {
	r.Issuer = key(issuer)
	r.Signature = wire.Signature(ed25519.Sign(private(issuer), r.Signed(wire.ChannelID{})))
	return &r
}

// roster returns one that its carrier has issued.
func roster(term, since uint64, crew ...int) *frame.Roster {
	r := frame.Roster{Term: term, Since: since, Carrier: key(crew[0])}
	for rank, n := range crew {
		r.Crew[rank] = addr(n)
	}
	return signed(crew[0], r)
}

func (m *member) hear(r *frame.Roster) {
	m.Notice(m.now, m.peers[0], &frame.Notice{Mark: r.Mark(), Hops: frame.MaxHops, Roster: r})
}

// stream has each publisher send bundles of so many messages for a while.
func (m *member) stream(d time.Duration, sizes map[int]int) {
	for end := m.now.Add(d); m.now < end; m.run(gap) {
		for publisher := range me {
			if size := sizes[publisher]; size > 0 {
				b := &wire.Bundle{Publisher: key(publisher), Messages: make([]wire.Message, size), Raw: []byte{4}}
				m.Arrived(m.now, b)
				m.Observe(m.now, b)
			}
		}
	}
}

func (m *member) follows(t *testing.T, carrier int, why string) {
	t.Helper()
	if m.Roster().Carrier != key(carrier) {
		t.Fatalf("it does not follow %d, although %s", carrier, why)
	}
}

func TestSmallChannelGetsACrewOnlyOnceItIsBusy(t *testing.T) {
	m := newMember(6)
	if m.run(time.Hour); m.Roster().Staffed() || m.Deadline() != mono.Never {
		t.Fatal("a silent channel has a crew, or a timer")
	}
	for range 200 {
		m.Observe(m.now, &wire.Bundle{Messages: make([]wire.Message, 1), Raw: []byte{3}})
		m.run(10 * time.Millisecond)
	}
	if m.follows(t, me, "the channel is busy"); !m.Roster().Crew[2].IsValid() || !m.Working(m.now) {
		t.Error("it has recruited no reserve, or the crew does not work")
	}
	if m.run(15 * time.Second); m.Working(m.now) || !m.Roster().Staffed() {
		t.Error("the crew works on after the traffic, or its roster is gone")
	}
}

func TestLargerChannelNamesACrewBeforehandThatSendsNothing(t *testing.T) {
	m := newMember(300)
	m.run(10 * time.Second)
	m.follows(t, me, "the channel could become busy")
	m.SetAwake(false)
	m.run(time.Minute)
	m.out.Take()
	if m.run(time.Hour); m.Working(m.now) || len(m.out.Take()) > 0 {
		t.Error("the crew works, or sends something")
	}
	if m.Notice(m.now, m.peers[0], &frame.Notice{Busy: true}); !m.Working(m.now) {
		t.Error("a neighbour says that the channel is busy")
	}

	m = newMember(5000)
	m.hidden = true
	m.run(10 * time.Second)
	if m.follows(t, 1, "strangers cannot reach this member"); !m.Working(m.now) {
		t.Error("a very large channel's crew rests")
	}
}

func TestStandbyOnlyCoversWhileTheCarriersBundlesArrive(t *testing.T) {
	m := newMember(50)
	m.hear(roster(5, 5, 1, me, 2))
	for range 30 {
		m.Handed(m.now, 200)
		m.stream(gap, map[int]int{1: 10})
	}
	if !m.Publishing() || m.Carrying() {
		t.Error("it should cover for lost beats, but not take the place")
	}
}

func TestFewMessagesMakeAChannelBusyIfMostPacketsAreLost(t *testing.T) {
	for _, rate := range []time.Duration{16, 19, 22} {
		for loss, busy := range map[float64]bool{0.3: false, 0.6: true} {
			m := newMember(60)
			m.loss = loss
			for range 100 {
				m.Observe(m.now, &wire.Bundle{Messages: make([]wire.Message, 1), Raw: []byte{3}})
				m.run(time.Second / rate)
			}
			if m.Busy(m.now) != busy {
				t.Errorf("at %d messages a second and a loss of %v, busy is %v", rate, loss, !busy)
			}
		}
	}
}

func TestHeavyStreamMakesAChannelBusyWithinADozenMessages(t *testing.T) {
	m := newMember(60)
	for range 12 {
		m.Observe(m.now, &wire.Bundle{Messages: make([]wire.Message, 1), Raw: []byte{3}})
		m.run(3 * time.Millisecond)
	}
	if !m.Busy(m.now) {
		t.Error("it is not busy")
	}
}

func TestRosterDisplacesAWorkingOneOnlyOnceItsBundlesArrive(t *testing.T) {
	m := newMember(50)
	m.hear(roster(5, 5, 1))
	m.stream(3*time.Second, map[int]int{1: 10})
	m.hear(roster(9, 9, 2))
	m.stream(3*time.Second, map[int]int{1: 10})
	m.follows(t, 1, "the other has published nothing")
	m.stream(3*time.Second, map[int]int{1: 10, 2: 15})
	m.follows(t, 1, "it is the senior, and the other is not far busier")
	m.stream(time.Second, map[int]int{2: 15})
	m.follows(t, 2, "the first has stopped")

	m.stream(2*time.Second, map[int]int{2: 15})
	m.hear(signed(2, frame.Roster{Term: 10, Since: 9, Carrier: key(3)}))
	m.follows(t, 3, "the carrier has named it")
}

func TestForgedAndUnbeatableRostersAreIgnored(t *testing.T) {
	m := newMember(50)
	m.hear(roster(5, 5, 1))
	forged := roster(6, 5, 1)
	forged.Carrier = key(2)
	m.hear(forged)
	m.hear(roster(wire.MaxHeight, 1, 2))
	m.follows(t, 1, "one roster is altered, and the other's term has no next")
}

func TestStandbyCoversWithin150Milliseconds(t *testing.T) {
	const period = 15 * time.Millisecond
	m := newMember(50)
	m.hear(roster(5, 5, 1, me, 2))
	step := func(beats bool) {
		if m.Handed(m.now, 200); beats {
			m.Beat(m.now, frame.Beat{Period: period})
		}
		m.run(period)
	}
	for i := range 100 {
		if step(i%5 == 0); m.Publishing() {
			t.Fatal("it covers after four lost beats")
		}
	}
	m.run(time.Second)
	if step(true); m.Publishing() {
		t.Fatal("it covers after an outage of its own")
	}
	for range 10 {
		step(false)
	}
	if !m.Publishing() || m.Carrying() {
		t.Fatal("it does not cover")
	}
	m.run(300 * time.Millisecond)
	if m.follows(t, me, "the silence has lasted"); m.Roster().Crew[1] != addr(2) {
		t.Error("the reserve is not its standby")
	}
}

func TestCarrierMakesWayOnlyForAClearlyBetterNeighbour(t *testing.T) {
	for near, carrier := range map[time.Duration]int{80 * time.Millisecond: me, 45 * time.Millisecond: 3} {
		m := newMember(5000)
		m.near = map[*mesh.Peer]time.Duration{m.peers[2]: near}
		m.hear(roster(5, 5, me, 1, 2))
		m.run(8 * time.Second)
		m.follows(t, carrier, "its own round trip is 90 ms, and the neighbour's "+near.String())
	}
}

func TestAnOutclassedCarrierNamesASuccessorAtOnce(t *testing.T) {
	m := newMember(5000)
	m.hear(roster(5, 5, me, 1, 2))
	m.run(3 * time.Second)
	m.follows(t, me, "its uplink has not shrunk yet")
	m.outclassed = true
	m.run(time.Second)
	m.follows(t, 1, "its uplink is too thin for the stream")
}

func TestCarrierKeepsItsCrewWhileAnotherStreamRivalsItsOwn(t *testing.T) {
	m := newMember(5000)
	m.near, m.rivalled = map[*mesh.Peer]time.Duration{m.peers[2]: trip / 2}, true
	m.hear(roster(5, 5, me, 1, 2))
	if m.run(8 * time.Second); m.Roster().Term != 5 {
		t.Errorf("it has named %v", m.Roster().Crew)
	}
}

func TestMemberThatLosesItsPlaceInTheCrewIsToldAtOnce(t *testing.T) {
	m := newMember(5000)
	m.hear(roster(5, 5, me, 9, 2))
	for m.Roster().Crew[1] == addr(9) {
		m.out.Take()
		m.run(time.Millisecond)
	}
	if !slices.ContainsFunc(m.out.Take(), func(f pacetest.Frame) bool { return f.Addr == addr(9) && frame.Kind(f.Data[0]) == frame.KindNotice }) {
		t.Error("it gets no more beats, and does not know why")
	}
}

func TestNearCarrierOnAThinUplinkMakesWayBeforeABurst(t *testing.T) {
	m := newMember(300)
	m.near, m.uplink = map[*mesh.Peer]time.Duration{nil: trip * 3 / 4}, map[*mesh.Peer]float64{nil: 170_000}
	m.stream(2*time.Second, map[int]int{1: 6})
	m.hear(signed(me, frame.Roster{Term: 50, Since: 1, Carrier: key(me), Crew: [...]netip.AddrPort{addr(me), addr(2), addr(3)}}))
	if m.stream(8*time.Second, map[int]int{1: 6}); m.Carrying() {
		t.Error("it carries on, though three times the stream would fill its uplink")
	}
}

func TestStalledCarrierMakesWay(t *testing.T) {
	m := newMember(5000)
	m.hear(roster(5, 5, me, 1))
	m.run(5 * time.Second)
	m.stalled = true
	m.run(time.Second)
	if m.Carrying() {
		t.Error("it carries on, although nobody can deliver its bundles")
	}
}

func TestCarrierThatWasReplacedIsPassedOverForAWhile(t *testing.T) {
	m := newMember(5000)
	m.near = map[*mesh.Peer]time.Duration{m.peers[0]: trip / 4}
	m.hear(roster(5, 5, 1))
	m.hear(roster(6, 6, me, 2))
	m.run(5 * time.Minute)
	m.follows(t, me, "the better member has failed as carrier")
	m.run(30 * time.Minute)
	m.follows(t, 1, "that is long ago")
}

func TestStandbyThatIsNoLongerANeighbourIsReplaced(t *testing.T) {
	m := newMember(5000)
	m.hear(roster(5, 5, me, 1, 2))
	gone := m.peers[0]
	m.peers = m.peers[1:]
	m.Down(m.now, gone)
	m.run(3 * time.Second)
	if crew := m.Roster().Crew; crew[1] != addr(2) || crew[2] != addr(3) {
		t.Errorf("the crew is %v", crew)
	}
}

func TestFramesGoAlongLinksToAHiddenCarrierAndBack(t *testing.T) {
	m := newMember(50)
	r := signed(7, frame.Roster{Term: 5, Carrier: key(7)})
	for i, hops := range []int{3, 1, 2} {
		m.Notice(m.now, m.peers[i], &frame.Notice{Mark: r.Mark(), Hops: hops, Roster: r})
	}
	forward := func(from *mesh.Peer, along frame.Along) (*mesh.Peer, frame.Along) {
		m.out.Take()
		m.Forward(m.now, from, along)
		f := m.out.Take()[0]
		in := wire.NewReader(f.Data[1:])
		return f.To, frame.ReadAlong(&in)
	}
	to, along := forward(m.peers[0], frame.Along{Frame: []byte{1}})
	if to != m.peers[1] {
		t.Fatal("it did not go by the nearest neighbour")
	}
	along.Back = true
	if to, along = forward(m.peers[1], along); to != m.peers[0] || along.Path.Len != 0 {
		t.Error("the answer did not go back the same way")
	}
}

func TestMemberIsCutOffUntilANeighbourAnswers(t *testing.T) {
	m := newMember(50)
	m.hear(roster(5, 5, 1))
	m.stream(time.Second, map[int]int{1: 10})
	if m.run(time.Minute); !m.CutOff(m.now) {
		t.Fatal("the stream stopped, and nobody has answered")
	}
	if m.hear(m.Roster()); m.CutOff(m.now) {
		t.Error("a neighbour has answered")
	}
}

func TestMemberAsksForTheRosterWhenAnotherMembersStreamFlows(t *testing.T) {
	m := newMember(50)
	r := roster(5, 5, 1)
	for _, p := range m.peers {
		m.Notice(m.now, p, &frame.Notice{Mark: r.Mark(), Hops: frame.MaxHops, Roster: r})
	}
	m.stream(2*time.Minute, map[int]int{1: 10})
	m.out.Take()
	if m.stream(2*time.Second, map[int]int{2: 10}); len(m.out.Take()) == 0 {
		t.Error("it asks nobody")
	}
}

func TestNobodyIsElectedOnHearsayOrAfterABurstIsOver(t *testing.T) {
	m := newMember(6)
	m.Notice(m.now, m.peers[0], &frame.Notice{Busy: true})
	if m.run(time.Second); m.Roster().Staffed() {
		t.Error("a neighbour's word has started an election")
	}
	m = newMember(6)
	m.Backlogged(m.now)
	m.Observe(m.now, &wire.Bundle{Messages: make([]wire.Message, 1), Raw: []byte{3}})
	if m.run(4 * time.Second); m.Roster().Staffed() {
		t.Error("one message after a burst has started an election")
	}
}

func TestMessagesTooLargeToCarryDoNotMakeAChannelBusy(t *testing.T) {
	for size, busy := range map[int]bool{frame.MaxHanded: true, frame.MaxHanded + 1: false} {
		m, raw := newMember(9), make([]byte, size)
		raw[0] = 3
		for range 200 {
			m.Observe(m.now, &wire.Bundle{Messages: make([]wire.Message, 1), Raw: raw})
			m.run(10 * time.Millisecond)
		}
		if m.Busy(m.now) != busy {
			t.Errorf("with messages of %d bytes, busy is %v", size, !busy)
		}
	}
}
