package sim

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/lab/impair"
)

// Each of 30 authors writes more than its share of what thin uplinks carry, and the outboxes have ample room.
func TestSendIsRefusedEarlyOnlyWhileTheLoadDoesNotFit(t *testing.T) {
	t.Parallel()
	const offered = 600
	s := newStory(t, setting{phones: 30})
	people := s.gather(30)
	connect(func(p *impair.Profile) { p.Uplink = 1.5 * megabit }, people...)
	var firstRefusal time.Duration
	for tick := time.Duration(0); tick < 20*time.Second; tick += time.Second * 30 / offered {
		for _, p := range people {
			if _, err := p.begin("", fmt.Sprint(tick, strings.Repeat(".", 200))); err != nil {
				s.expect(errors.Is(err, engine.ErrBusy), "Send says that the channel is busy: %v", err)
				firstRefusal = cmp.Or(firstRefusal, tick)
			}
		}
		s.wait(time.Second * 30 / offered)
	}
	s.expect(firstRefusal >= 10*time.Second, "Send is refused, and not for a mere burst: first after %v", firstRefusal)
	s.allArrive(time.Minute)
	people[1].hears(3*time.Second, people[0].say("it is over"))
}

func TestPasteIsNeverRefusedAndHoldsNobodyUp(t *testing.T) {
	s, people := busyChannel(t)
	paster := except(people, s.soleCarrier(people))[0]
	others := except(people, paster)
	s.chatter(busyRate, others...)
	for i := range 1500 { // for 15 s, as fast as any author may publish
		_, err := paster.begin("", fmt.Sprint(i, strings.Repeat(".", 4000)))
		s.expect(err == nil, "the paste is taken: %v", err)
		s.wait(10 * time.Millisecond)
	}
	s.hush()
	s.allArrive(time.Minute)
	s.expect(others[1].slowestWait(paster) < 3*time.Second, "the others waited %v at most", others[1].slowestWait(paster))
}

func TestBacklogOfAReturningAuthorGoesThroughTheCarrier(t *testing.T) {
	s, people := busyChannel(t)
	away := except(people, s.soleCarrier(people))[0]
	s.cut(away)
	s.wait(time.Second)
	before := away.status().Counters.Published
	for i := range 1000 {
		away.post(fmt.Sprint("from the tunnel ", i))
		s.wait(15 * time.Millisecond)
	}
	s.heal()
	s.within(15*time.Second, "its outbox has drained", func() bool { return away.status().Outbox < 10 })
	s.hush()
	s.allArrive(5 * time.Second)
	s.expect(away.status().Counters.Published == before, "it made no branch of its own")
	for _, p := range except(people, away) {
		s.expect(p.slowestWait(away) < 2*time.Second, "phone %d waited %v at most for the others", p.index, p.slowestWait(away))
	}
}

// It cannot tell whether it has lost the network, or is the last member left.
func TestAuthorThatIsCutOffInAStreamReadsItsOwnMessages(t *testing.T) {
	s, people := busyChannel(t)
	away := except(people, s.soleCarrier(people))[:2]
	for _, p := range away {
		s.cut(p)
	}
	s.wait(time.Second)
	for _, p := range away {
		p.hears(5*time.Second, p.say("is anybody there?"))
		p.hears(2*time.Second, p.say("hello?"))
	}
	s.hush()
	away[0].kill()
	away[0].restart()
	s.heal()
	s.allArrive(30 * time.Second)
}

func TestChannelWithNoPublicMemberGetsACarrier(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{phones: 60, nat: 1})
	people := s.gather(60)
	s.chatter(busyRate, people...)
	carrier := s.soleCarrier(people)
	s.wait(3 * time.Second)
	s.wait(4 * time.Second)
	last := s.saved[len(s.saved)-1]
	s.within(3*time.Second, "all have come", func() bool { return every(people, func(p *person) bool { return p.has(last) }) })
	for _, p := range people {
		s.expect(p.status().Counters.Fallbacks == 0, "phone %d got its messages to the carrier along links", p.index)
	}

	carrier.kill()
	s.soleCarrier(except(people, carrier))
	carrier.restart()
	s.hush()
	s.allArrive(10 * time.Second)
}

func TestNearAndStrongMemberComesToCarry(t *testing.T) {
	s, people := busyChannel(t)
	s.soleCarrier(people)
	server := people[slices.IndexFunc(people, func(p *person) bool { return !p.status().Carrying })]
	connect(func(p *impair.Profile) {
		p.Delay, p.Jitter, p.LossIn, p.Uplink, p.Downlink = 2*time.Millisecond, 0, 0, 1000*megabit, 1000*megabit
	}, server)
	s.within(40*time.Second, "the server carries", func() bool { return server.status().Carrying })
	s.throughout(5*time.Second, "it keeps its place", func() bool { return server.status().Carrying })
}

func TestHeadsStayBoundedWhenEachMessageHasAFreshKey(t *testing.T) {
	t.Parallel()
	s := newStory(t, setting{noLoss: true, noCarriers: true})
	people := s.gather(3)
	r := s.rogue()
	r.act = func() {
		r.push(wire.NewSolo(storySecret.Channel(), ed25519.NewKeyFromSeed(r.noise(ed25519.SeedSize)), wire.Nonce{}, nil, nil), r.tellAll)
	}
	s.throughout(20*time.Second, "the heads are bounded", func() bool { return people[0].status().Heads < 500 })
	s.expect(len(people[0].log) > 1500, "although %d siblings have come", len(people[0].log))
}
