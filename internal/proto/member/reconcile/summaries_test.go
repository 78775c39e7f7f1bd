package reconcile_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/reconcile"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

// teller is a member's summaries. Its link to another has that one's index as its slot.
type teller struct {
	*reconcile.Syncer
	out   pacetest.Sender
	peers []*mesh.Peer
	heads []wire.ID
	// packed holds the last messages of those heads that are packed bundles.
	packed map[wire.ID][]wire.ID
	// had holds what it has delivered beside its heads, and heard the heads that it has been told of.
	had, heard               map[wire.ID]bool
	unreached, crowd, public bool
	// unsent is what it has saved and yet to publish.
	unsent []wire.ID
}

func (t *teller) Report(_, _ uint64) ([]wire.ID, frame.SummaryFlags) { return t.unsent, 0 }

func (t *teller) RollCall(mono.Time, time.Duration) {}

func (t *teller) AskNotices(mono.Time) bool { return true }

func (t *teller) Noting(*mesh.Peer) bool { return false }

func (t *teller) LastMessages(id wire.ID) []wire.ID { return t.packed[id] }

func (t *teller) DurableHeads() []wire.ID                    { return t.heads }
func (t *teller) Floor() uint64                              { return 0 }
func (t *teller) Delivered(id wire.ID) bool                  { return t.had[id] || slices.Contains(t.heads, id) }
func (t *teller) Settled(id wire.ID) bool                    { return t.Delivered(id) }
func (t *teller) Unreached() bool                            { return t.unreached }
func (t *teller) KeptMembers() int                           { return 0 }
func (t *teller) AskIntroducers()                            {}
func (t *teller) Everyone() (all, sure bool)                 { return !t.unreached && !t.crowd, true }
func (t *teller) Public() bool                               { return t.public }
func (t *teller) MissesServer() bool                         { return false }
func (t *teller) AbsentAmong([]*mesh.Peer) (all, known bool) { return false, false }

func (t *teller) CutOffAt() (at, until mono.Time) { return 0, 0 }
func (t *teller) ToAsk() []*mesh.Peer             { return t.peers }
func (t *teller) Peers() []*mesh.Peer             { return t.peers }

// circle is members that are all linked, with no delay.
type circle struct {
	now     mono.Time
	members []*teller
	links   []*mesh.Peer
	lose    func() bool
	height  uint64 // of the last bundle that flowed
}

func newCircle(count int, heads ...wire.ID) *circle {
	c := &circle{now: mono.Time(time.Hour), lose: func() bool { return false }}
	for i := range count {
		t := &teller{heads: heads, had: map[wire.ID]bool{}, heard: map[wire.ID]bool{}}
		t.Syncer = reconcile.NewSyncer(&t.out, t, seeded(uint64(i)))
		c.members, c.links = append(c.members, t), append(c.links, mesh.NewPeer(i, roundTrip))
	}
	for i, t := range c.members {
		for _, j := range seeded(uint64(i)).Perm(count) {
			if j != i {
				t.peers = append(t.peers, c.links[j])
				t.Up(c.now, c.links[j])
			}
		}
	}
	return c
}

// run lets time pass, and returns how many summaries were sent.
func (c *circle) run(d time.Duration) (sent int) {
	for end := c.now.Add(d); c.now < end; c.now = c.now.Add(10 * time.Millisecond) {
		for i, t := range c.members {
			t.Tick(c.now)
			for _, f := range t.out.Take() {
				if sent++; !c.lose() {
					r, to := wire.NewReader(f.Data[1:]), c.members[f.To.Slot]
					summary := frame.ReadSummary(&r, nil)
					to.Receive(c.now, c.links[i], &summary)
					for _, id := range summary.Heads {
						to.heard[id] = true
					}
				}
			}
		}
	}
	return sent
}

func (c *circle) deliver(id wire.ID, members ...*teller) {
	for _, t := range members {
		t.heads = []wire.ID{id}
		t.HeadsChanged(c.now)
	}
}

func (c *circle) atRest() bool {
	return !slices.ContainsFunc(c.members, func(t *teller) bool { return t.Deadline() != mono.Never })
}

func TestLinkWithNothingNewCostsOneSummaryEachWay(t *testing.T) {
	c := newCircle(2, wire.ID{Height: 1})
	if sent := c.run(time.Minute); sent != 4 || !c.atRest() || !c.members[0].Synced() {
		t.Errorf("%d summaries at the start, for a question and an answer each way", sent)
	}
	for i, member := range c.members {
		member.Down(c.now, c.links[1-i])
		member.Up(c.now, c.links[1-i])
	}
	if sent := c.run(time.Minute); sent != 2 || !c.atRest() {
		t.Errorf("%d summaries between members that are synced", sent)
	}
}

func TestLostLastMessageIsToldOfThroughLoss(t *testing.T) {
	c, rng, last := newCircle(3), seeded(1), wire.ID{Height: 1}
	c.run(time.Second)
	c.lose = func() bool { return rng.IntN(2) == 0 }
	c.deliver(last, c.members[1:]...)
	if c.run(2 * time.Second); !c.members[0].heard[last] {
		t.Fatal("it was not told")
	}
	if sent := c.run(10 * time.Minute); sent > 80 {
		t.Errorf("%d summaries to a member that cannot get it", sent)
	}
	c.deliver(last, c.members[0])
	if c.run(10 * time.Minute); !c.atRest() {
		t.Error("they should come to rest once it has it")
	}
}

func TestHeadsThatDifferForGoodCostNothingOnceAcked(t *testing.T) {
	c, a, b := newCircle(2), wire.ID{Height: 1}, wire.ID{Height: 2}
	c.members[0].had[b], c.members[1].had[a] = true, true // each has given up the other's
	c.deliver(a, c.members[0])
	c.deliver(b, c.members[1])
	if sent := c.run(time.Minute); sent > 10 || !c.atRest() {
		t.Errorf("%d summaries", sent)
	}
}

func TestStreamCostsAFewSummariesASecondHoweverManyTheLinks(t *testing.T) {
	c, sent := newCircle(40), 0
	c.run(time.Second)
	for i := range uint64(400) {
		id := wire.ID{Height: i + 1}
		for _, t := range c.members {
			t.had[id] = true
		}
		c.deliver(id, c.members[1:]...)
		if count := c.run(50 * time.Millisecond); i >= 200 {
			sent += count
		}
	}
	if each := sent / 10 / len(c.members); each > 6 || len(c.members[0].heard) < 15 {
		t.Errorf("%d summaries a second from each, and one that was stuck heard of %d heads", each, len(c.members[0].heard))
	}
}

// flow has every member get a bundle unasked after each gap, but for those that it misses. It returns the summaries sent.
func (c *circle) flow(bundles int, gap time.Duration, misses ...*teller) (sent int) {
	for range bundles {
		c.height++
		id := wire.ID{Height: c.height}
		for _, t := range c.members {
			if !slices.Contains(misses, t) {
				t.had[id] = true
				t.Arrived(c.now, false)
				c.deliver(id, t)
			}
		}
		sent += c.run(gap)
	}
	return sent
}

func TestFollowersOfAStreamTellEachLinkOnlyRarely(t *testing.T) {
	for _, gap := range []time.Duration{70 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		c := newCircle(6)
		c.flow(40, gap)
		const linkEnds = 6 * 5
		if sent := c.flow(int(time.Minute/gap), gap); sent > 3*linkEnds {
			t.Errorf("%d summaries in a minute, with a bundle every %v", sent, gap)
		}
	}
}

func TestLossInAFastStreamCostsNoSummaries(t *testing.T) {
	const gap, linkEnds = 120 * time.Millisecond, 6 * 5
	c, sent := newCircle(6), 0
	c.flow(40, gap)
	for range 25 {
		for _, m := range c.members {
			m.Arrived(c.now, true)
		}
		sent += c.flow(20, gap)
	}
	if sent > 3*linkEnds {
		t.Errorf("%d summaries in a minute", sent)
	}
}

func TestFollowerHearsOfTheLastBundleThatItMissed(t *testing.T) {
	for gap, within := range map[time.Duration]time.Duration{70 * time.Millisecond: time.Second, time.Second: 5 * time.Second} {
		c := newCircle(6)
		c.flow(20, gap)
		c.flow(1, gap, c.members[0])
		if c.run(within); !c.members[0].heard[wire.ID{Height: c.height}] {
			t.Errorf("it was not told within %v, with a bundle every %v", within, gap)
		}
	}
}

func TestMemberThatLosesBundlesOrHasFewLinksIsToldPromptly(t *testing.T) {
	for name, members := range map[string]int{"after a loss": 6, "few links": 3} {
		c := newCircle(members)
		c.flow(20, time.Second)
		if name == "after a loss" {
			c.members[0].Arrived(c.now, true)
		}
		c.flow(20, time.Second)
		if c.flow(1, time.Second, c.members[0]); !c.members[0].heard[wire.ID{Height: c.height}] {
			t.Errorf("%s: it was not told before the next bundle", name)
		}
	}
}

func TestManyHeadsAreAllToldInTurn(t *testing.T) {
	c := newCircle(2)
	c.run(time.Second)
	c.members[0].heads = chain(seeded(1), 0, 1, 100)
	c.members[0].HeadsChanged(c.now)
	if c.run(2 * time.Second); len(c.members[1].heard) != 100 {
		t.Errorf("it heard of %d", len(c.members[1].heard))
	}
}

func TestItTakesTwoClaimsToSetTheTop(t *testing.T) {
	var claims reconcile.Claims
	liar, honest := mesh.NewPeer(0, roundTrip), mesh.NewPeer(1, roundTrip)
	claims.Take(honest, 10)
	for range 20 {
		claims.Take(liar, 1<<50)
	}
	if claims.Agreed() != 10 {
		t.Errorf("one liar set it to %d", claims.Agreed())
	}
	stuck := []*mesh.Peer{mesh.NewPeer(2, roundTrip), mesh.NewPeer(3, roundTrip), mesh.NewPeer(4, roundTrip)}
	for _, p := range stuck {
		claims.Take(p, 3)
	}
	if claims.Agreed() != 10 {
		t.Errorf("a majority that is behind set it to %d", claims.Agreed())
	}
	for _, p := range append(stuck, liar, honest) {
		claims.Down(p)
	}
	if claims.Any() || claims.Agreed() != 0 {
		t.Error("claims should go with their links")
	}
}

func TestAServerWithNoLinkSetsNoTimerAndGreetsAsAnyMemberWould(t *testing.T) {
	var sent [2]int
	for i, server := range []bool{false, true} {
		c := newCircle(2, wire.ID{Height: 1})
		c.run(time.Minute)
		alone := c.members[0]
		for j, member := range c.members {
			member.peers = nil
			member.Down(c.now, c.links[1-j])
		}
		alone.Server = server
		c.run(time.Minute)
		if c.deliver(wire.ID{Height: 2}, alone); c.atRest() != server {
			t.Errorf("with Server %v, its deadline is %v", server, alone.Deadline())
		}
		c.run(time.Minute)
		for j, member := range c.members {
			member.peers = []*mesh.Peer{c.links[1-j]}
			member.Up(c.now, c.links[1-j])
		}
		if sent[i] = c.run(time.Second); !c.members[1].heard[wire.ID{Height: 2}] {
			t.Errorf("with Server %v, its neighbour has not heard of the new head", server)
		}
	}
	if sent[0] != sent[1] {
		t.Errorf("a phone's link has had %d summaries, and a server's %d", sent[0], sent[1])
	}
}
