package broadcast_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/broadcast"
	"kestrel.example/skein/internal/proto/shared/pace"
)

func (r *rig) arrive(b *wire.Bundle, hop frame.Hop, holders ...*mesh.Peer) {
	r.Arrived(r.now, broadcast.Arrival{Bundle: b, Hop: hop, Holders: holders})
}

// passed returns the pushes and the offers that one more bundle causes.
func (r *rig) passed(b *wire.Bundle, hop frame.Hop, holders ...*mesh.Peer) [2]int {
	r.reset()
	r.arrive(b, hop, holders...)
	return [2]int{r.sum(r.peers, pushes), r.sum(r.peers, offers)}
}

func (r *rig) expectPassed(what string, got [2]int, pushes, offers int) {
	r.t.Helper()
	r.expect(what+", pushes", got[0], pushes, pushes)
	r.expect(what+", offers", got[1], offers, offers)
}

func TestQuietChannelFloodsEveryLink(t *testing.T) {
	r := quiet(t)
	for colour := range 6 {
		r.link(colour)
	}
	r.wait(time.Second)
	r.expectPassed("a short message", r.passed(r.solo(100), 3, r.peers[0]), 5, 0)
	r.expectPassed("one that was fetched", r.passed(r.solo(100), frame.FarHop, r.peers[0]), 0, 5)
	r.expectPassed("a long one", r.passed(r.solo(20_000), 3, r.peers[0]), 0, 5)
	r.out.Waits[pace.Relay] = 2 * rtt
	r.expectPassed("behind a queue", r.passed(r.solo(100), 3, r.peers[0]), 0, 5)
	r.expectDemand("after four messages", mesh.Idle)
}

func TestBundlesTravelWholeUntilTheLinksForStripesStand(t *testing.T) {
	r := quiet(t)
	r.Set(r.now, broadcast.Setting{Members: 2000, Crewed: true})
	for colour := range piece.Stripes {
		r.link(colour)
	}
	publish := func(after time.Duration) (stripes int) {
		r.wait(after)
		r.reset()
		r.Publish(r.now, r.packed(600))
		return r.sum(r.peers, signed)
	}
	r.expect("stripes at first", publish(gap), 0, 0)
	r.expect("pushes at first", r.sum(r.peers, pushes), 4, len(r.peers))
	r.expect("stripes later", publish(5*time.Second), 4, 15)
}

func TestBundleThatWasSlowToComeIsOfferedOverTies(t *testing.T) {
	r := ready(t)
	r.reset()
	r.Arrived(r.now, broadcast.Arrival{Bundle: r.packed(4000), Hop: frame.FarHop, Striped: true, Age: 2 * time.Second})
	r.expectPassed("a slow bundle", [2]int{r.sum(r.peers, pushes), r.sum(r.peers, offers)}, 0, 4)
}

func TestLongMessagesMakeAChannelReadyForAWhile(t *testing.T) {
	r := quiet(t)
	for colour := range 4 {
		r.link(colour)
	}
	for range 15 {
		r.arrive(r.solo(100), 9)
	}
	r.wait(gap)
	r.expectDemand("after some short messages", mesh.Idle)
	r.arrive(r.solo(40_000), 9)
	r.wait(gap)
	r.expectDemand("after a long one", mesh.Ready)
	r.wait(2 * time.Minute)
	r.expectDemand("long after", mesh.Idle)
}

func TestLivelyChannelKeepsAsManyTiesAsItsLossCallsFor(t *testing.T) {
	for loss, pushes := range map[float64]int{0.02: 3, 0.15: 3, 0.3: 4, 0.45: 7} {
		r := quiet(t)
		r.loss = loss
		r.Set(r.now, broadcast.Setting{Members: 100})
		for colour := range 8 {
			r.say(r.link(colour), func(o *frame.Order) { o.Tie = frame.TieNone })
		}
		for range 15 {
			r.arrive(r.solo(100), 9)
			r.wait(300 * time.Millisecond)
		}
		r.expectPassed("at three a second", r.passed(r.solo(100), 9), pushes, 0)
		r.wait(time.Minute)
		r.arrive(r.solo(100), 9)
		r.wait(gap)
		r.expectPassed("after a silence", r.passed(r.solo(100), 9), 8, 0)
	}
}

func TestLinksAreFoundAheadOnJoiningGrowthAndExpiryButNotOnARestart(t *testing.T) {
	r := quiet(t)
	rehearses := func(when string, after time.Duration, setting broadcast.Setting, want mesh.Demand) {
		setting.Plans = true
		r.Set(r.now, setting)
		r.wait(after)
		r.expectDemand(when, want)
		r.wait(time.Minute)
		r.expectDemand("a minute later", mesh.Idle)
	}
	rehearses("on joining", time.Second, broadcast.Setting{Members: 20}, mesh.Ready)
	rehearses("with a few more members", time.Second, broadcast.Setting{Members: 30}, mesh.Idle)
	rehearses("with twice as many", time.Second, broadcast.Setting{Members: 50}, mesh.Ready)
	r = quiet(t)
	rehearses("after a restart", time.Second, broadcast.Setting{Members: 50, Restarted: true}, mesh.Idle)
	rehearses("20 hours on", 20*time.Hour-time.Minute, broadcast.Setting{Members: 50, Restarted: true}, mesh.Ready)
}

func TestTiesThatOthersChoseReplaceAMembersOwn(t *testing.T) {
	r := ready(t)
	for _, p := range r.peers {
		r.say(p, func(o *frame.Order) { o.Tie = frame.TieNone })
	}
	r.wait(time.Second)
	r.expectPassed("by its own choice", r.passed(r.solo(100), 9), 4, 0)
	for _, p := range r.children(3, 0, leaf) {
		r.say(p, func(o *frame.Order) { o.Tie = frame.TiePush })
	}
	r.wait(time.Second)
	r.expectPassed("with three chosen by others", r.passed(r.solo(100), 9), 4, 0)
	r.expectPassed("in its first hops", r.passed(r.solo(100), 0), len(r.peers), 0)
}

func TestVeryLargeChannelPushesFewerCopiesOfSteadyTraffic(t *testing.T) {
	r := ready(t)
	r.Set(r.now, broadcast.Setting{Members: 20_000, Crewed: true})
	for range 100 {
		r.arrive(r.solo(150), 9)
		r.wait(100 * time.Millisecond)
	}
	r.expectPassed("at ten a second", r.passed(r.solo(100), 9), 2, 1)
}

func TestMemberWithOnlyPoorLinksStillHasTies(t *testing.T) {
	r := quiet(t)
	r.Set(r.now, broadcast.Setting{Members: 3, Crewed: true})
	r.wait(time.Second)
	relayed := r.link(1, func(p *mesh.Peer) { p.Relayed = true })
	r.wait(5 * time.Second)
	r.expectPassed("through an introducer", r.passed(r.solo(100), 9), 1, 0)
	r.say(r.link(2), func(o *frame.Order) { o.Flags = frame.OrderSpent })
	r.wait(time.Second)
	r.expectPassed("with a direct link to a spent member", r.passed(r.solo(100), 9), 1, 0)
	r.expect("pushes through the introducer", r.neighbours[relayed].pushes, 0, 0)
}

func TestEphemeralMessageIsFloodedOnceAndWithinItsLimit(t *testing.T) {
	author, r := ready(t), ready(t)
	author.SendEphemeral(author.now, []byte("typing"))
	in := wire.NewReader(author.out.Frames[0].Data[1:])
	for i := range 2 {
		copied := in
		if m := frame.ReadEphemeral(&copied); r.Ephemeral(r.now, r.peers[0], &m) != (i == 0) {
			t.Errorf("copy %d is wrongly taken or refused", i)
		}
	}
	r.expect("copies passed on", len(r.out.Frames), 4, 4)
	sent := 0
	for author.SendEphemeral(author.now, make([]byte, 944)) != nil {
		sent++
	}
	r.expect("long ones sent at once", sent, 19, 20)
}
