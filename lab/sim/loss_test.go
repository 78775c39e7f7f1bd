package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/internal/unmet"
	"kestrel.example/skein/lab/impair"
)

func TestMemberThatWasAwayGetsEverythingOnceAndInOrder(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	carol.kill()
	for i := range 25 {
		bob.hears(time.Minute, alice.say(fmt.Sprint("question ", i)))
		alice.hears(time.Minute, bob.say(fmt.Sprint("answer ", i)))
	}
	s.wait(10 * time.Minute)

	carol.restart()
	s.allArrive(10 * time.Second)
	s.expect(slices.Equal(carol.log, s.saved), "Carol read the 50 messages as they were said")
}

func TestMessageStaysSavedUntilAnotherMemberHasIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, carol := s.trio()
	s.cut(alice) // Wi-Fi with no internet: nothing tells her
	hello := alice.say("hello")
	for range 3 {
		s.throughout(time.Minute, "it is saved, and not confirmed", func() bool { return alice.state(hello) == engine.StateSaved })
		alice.losePower()
		alice.restart()
	}

	s.heal()
	s.within(2*time.Minute, "it is confirmed", func() bool { return alice.state(hello) == engine.StateConfirmed })
	s.expect(bob.channel.Holds(hello) || carol.channel.Holds(hello), "another member has it on disk")
	s.allArrive(10 * time.Second)
}

func TestLostLastMessageArrivesThoughNothingFollowsIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(8)
	alice, bob := people[0], people[7]
	lift := s.blackhole(bob)
	last := alice.say("good night")
	s.throughout(2*time.Second, "Bob lacks it", func() bool { return !bob.has(last) })

	lift()
	bob.hears(2*time.Second, last)
}

func TestLastMessageArrivesAfterAnOutageThatHidItWholly(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{time.Second, 20 * time.Second, 5 * time.Minute} {
		s := newStory(t, setting{})
		people := s.gather(8)
		alice, bob := people[0], people[7]
		s.cut(bob)
		last := alice.say("good night")
		s.wait(outage)

		s.heal()
		bob.hears(time.Minute, last)
	}
}

func TestAppThatStopsReadingLosesNothingAndSlowsNobody(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(5)
	slow, others := people[0], people[1:]
	slow.stall(true)
	s.chatter(500, others...)
	s.wait(20 * time.Second)
	s.hush()

	s.within(2*time.Second, "the others have all 10,000", func() bool {
		return every(others, func(p *person) bool { return len(p.log) == 10_000 })
	})
	s.expect(others[0].slowestWait() < 2*time.Second, "nobody waited for the slow app: %v", others[0].slowestWait())
	s.expect(len(slow.log) == 0, "the slow app has read nothing")
	slow.stall(false)
	s.allArrive(time.Second)
}

func TestLiveStreamAndHistoryAgreeAfterALossyRun(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	people := s.gather(6)
	s.chatter(40, people...)
	for _, p := range people {
		s.wait(time.Second)
		p.losePower()
		s.wait(time.Second)
		p.restart()
	}
	s.hush()
	s.allArrive(10 * time.Second)

	for _, p := range people {
		var history []wire.ID
		err := follow(p.channel, new(store.Position), func(e store.Entry) { history = append(history, e.Message.ID) })
		s.expect(err == nil && slices.Equal(history, p.log), "phone %d lists what it streamed: %v", p.index, err)
	}
}

func TestAuthorAndReaderWhoAreNeverUpTogetherAreServedByAThird(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob, mailbox := s.trio()
	bob.kill()
	question := alice.say("are you there?")
	mailbox.hears(10*time.Second, question)
	alice.kill()
	s.wait(time.Hour)

	bob.restart()
	bob.hears(10*time.Second, question)
	answer := bob.say("I am now")
	mailbox.hears(10*time.Second, answer)
	bob.kill()
	s.wait(time.Hour)

	alice.restart()
	alice.hears(10*time.Second, answer)
}

func TestMessageThatOnlyAMeteredPhoneHoldsIsFetchedFromIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 30})
	people := s.gather(30)
	alice, others := people[0], people[1:]
	alice.do(func() { alice.node.SetMetered(alice.clock, true) })
	s.cut(alice)
	alice.say("written in a tunnel")
	s.chatter(5, others...)
	s.wait(5 * time.Second)
	s.hush()

	s.heal()
	s.allArrive(10 * time.Second)
}

func TestBytesPerDeliveryStayWithinABudget(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rate   float64
		noLoss bool
		budget float64 // bytes sent by all, with headers, for each delivery of a short message
	}{{2, true, 2000}, {2, false, 2500}, {200, true, 600}, {200, false, 650}} {
		s := newStory(t, setting{phones: 30, noLoss: c.noLoss})
		people := s.gather(30)
		s.chatter(c.rate, people...)
		s.wait(5 * time.Second)
		bytes, messages := s.uploaded(), len(s.saved)
		s.wait(10 * time.Second)
		cost := float64(s.uploaded()-bytes) / float64((len(s.saved)-messages)*(len(people)-1))
		s.hush()
		s.allArrive(5 * time.Second)
		t.Logf("%+v: %.0f bytes a delivery", c, cost)
		if cost > c.budget {
			t.Errorf("%+v: a delivery costs %.0f bytes", c, cost)
		}
	}
}

func TestMemberIsUpToDateSoonAfterAnOutageInAStream(t *testing.T) {
	t.Parallel()
	const outage = 700 * time.Millisecond // too few bundles to count as falling behind
	s := newStory(t, setting{phones: 40, noLoss: true})
	people := s.gather(40)
	s.chatter(100, people...)
	s.wait(4 * time.Second)
	var took []time.Duration
	for _, p := range except(people, s.soleCarrier(people))[:9] {
		s.reaches = func(_, to int) bool { return to != p.index }
		missed := len(s.saved)
		s.wait(outage)
		s.reaches = nil
		took = append(took, p.hears(2*time.Second, s.saved[missed]))
	}
	slices.Sort(took)
	s.expect(took[len(took)/2] <= 300*time.Millisecond, "it usually takes two round trips: %v", took)
}

// 100 KB is 25 s of that line with no loss and no headers. About one seed in four takes longer than the bound.
func TestSlowLineGetsItsHistoryAndALargeMessage(t *testing.T) {
	t.Parallel()
	measure := func(seed int64) time.Duration {
		s := newStory(t, setting{noLoss: true, seed: seed})
		alice := s.join()
		for i := range 200 {
			alice.say(fmt.Sprintf("%0200d", i))
		}
		alice.say(strings.Repeat("x", 60_000))
		bob := s.newcomer()
		connect(func(p *impair.Profile) { p.Uplink, p.Downlink = 0.032*megabit, 0.032*megabit }, bob)
		bob.restart()
		return bob.hears(5*time.Minute, s.saved...)
	}
	first := firstAndMedianOf(measure)
	unmet.Bound(t, first <= 100*time.Second, "on the first seed, or the median of three, it takes %v, want at most 100 s", first)
	var took []time.Duration
	for seed := range int64(61) {
		took = append(took, measure(seed))
	}
	if slices.Sort(took); took[len(took)/2] > 100*time.Second {
		t.Errorf("it takes %v", took)
	}
}

func TestLargestMessageComesThroughLossInAFewRoundTrips(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{})
	alice, bob := s.pair()
	var slowest time.Duration
	for i := range 10 {
		lift := s.blackhole(bob)
		id := alice.say(strings.Repeat(fmt.Sprint(i), wire.MaxText))
		s.wait(time.Second)
		lift()
		slowest = max(slowest, bob.hears(3*time.Second, id))
	}
	t.Log(slowest)
}
