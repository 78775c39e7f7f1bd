package handover_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/member/handover"
	"kestrel.example/skein/internal/proto/shared/pace"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

const trip = 100 * time.Millisecond

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

type log map[wire.ID]bool

func (l log) Has(id wire.ID) bool     { return l[id] }
func (l log) Settled(id wire.ID) bool { return l[id] }

// author drives a queue, and records what it hands to each rank and publishes alone.
type author struct {
	*handover.Queue
	now     mono.Time
	out     pacetest.Sender
	log     log
	view    handover.View
	last    []wire.ID
	handed  [frame.CrewSize][]uint64
	alone   [][]*wire.Bundle
	silent  bool
	answers func(prefix uint64) // called for each copy that the carrier gets
}

func newAuthor() *author {
	a := &author{now: mono.Time(time.Hour), log: log{}}
	var crew [frame.CrewSize]election.Route
	for rank := range crew {
		crew[rank].Addr = netip.AddrPortFrom(netip.IPv6Loopback(), uint16(rank))
	}
	a.view = handover.View{Crew: &crew, Copies: 3, Trip: trip, Writers: 1, Busy: true, Packs: true}
	a.Queue = handover.New(&a.out, a.log, rand.New(rand.NewPCG(1, 2)))
	return a
}

func (a *author) write(size int) *wire.Bundle {
	b := wire.NewSolo(wire.ChannelID{}, key, wire.Nonce{}, a.last, make([]byte, size))
	a.last = []wire.ID{b.ID}
	a.Add(a.now, b)
	return b
}

func (a *author) run(d time.Duration) {
	end := a.now.Add(d)
	for a.Deadline() <= end {
		a.now = max(a.now, a.Deadline())
		fx := a.Tick(a.now, &a.view)
		if a.silent = a.silent || fx.Silent; len(fx.Alone) > 0 {
			a.alone = append(a.alone, fx.Alone)
			a.deliver(fx.Alone...)
		}
		for _, f := range a.out.Take() {
			r := wire.NewReader(f.Data[1:])
			prefix, rank := frame.ReadHand(&r).Prefix, f.Addr.Port()
			if a.handed[rank] = append(a.handed[rank], prefix); rank == 0 && a.answers != nil {
				a.answers(prefix)
			}
		}
	}
	a.now = end
}

func (a *author) deliver(messages ...*wire.Bundle) {
	for _, b := range messages {
		a.log[b.ID] = true
	}
	a.Committed(a.now)
}

// answerAll has the carrier answer every copy alike.
func (a *author) answerAll(outcome frame.Outcome, credit frame.Credit) {
	a.answers = func(prefix uint64) { a.Answer(a.now, frame.Ack{Prefix: prefix, Outcome: outcome, Credit: credit}) }
}

func (a *author) copies() [frame.CrewSize]int {
	return [...]int{len(a.handed[0]), len(a.handed[1]), len(a.handed[2])}
}

func distinct(prefixes []uint64) int {
	return len(slices.Compact(slices.Sorted(slices.Values(prefixes))))
}

func TestMessageGoesInCopiesAndAgainUntilItIsAnswered(t *testing.T) {
	a := newAuthor()
	b := a.write(10)
	if a.run(trip); a.copies() != [...]int{3, 2, 0} {
		t.Fatalf("the first copies: %v", a.copies())
	}
	if a.run(3 * trip); a.copies() != [...]int{7, 4, 2} {
		t.Fatalf("after two timeouts: %v", a.copies())
	}
	a.Answer(a.now, frame.Ack{Prefix: b.ID.Prefix(), Credit: frame.Credit{Window: 1000, Wait: time.Second}})
	if a.run(time.Second); a.copies() != [...]int{7, 4, 2} || a.alone != nil {
		t.Fatalf("it does not wait while it is queued: %v", a.copies())
	}
	if a.deliver(b); a.Deadline() != mono.Never {
		t.Error("an empty queue has work")
	}
}

func TestCreditBoundsWhatIsWithTheCarrier(t *testing.T) {
	a := newAuthor()
	a.answerAll(frame.Queued, frame.Credit{Window: 2000, Wait: 5 * time.Second})
	written := []*wire.Bundle{a.write(380)}
	a.run(0)
	for range 20 {
		written = append(written, a.write(380))
	}
	if a.run(time.Second); distinct(a.handed[0]) != 4 {
		t.Fatalf("%d messages of 500 bytes are out", distinct(a.handed[0]))
	}
	a.Returned(a.now, wire.NewPacked(wire.ChannelID{}, key, nil, []*wire.Message{&written[0].Messages[0], &written[1].Messages[0]}))
	if a.run(0); distinct(a.handed[0]) != 6 {
		t.Errorf("two came back, and %d are out in all", distinct(a.handed[0]))
	}
}

func TestLackedMessageIsSentAgainAtOnce(t *testing.T) {
	a := newAuthor()
	first, second := a.write(10), a.write(10)
	a.run(trip)
	credit := frame.Credit{Window: 9000, Wait: time.Second}
	a.Answer(a.now, frame.Ack{Prefix: first.ID.Prefix(), Credit: credit}) // by a standby that covered for a moment
	a.Answer(a.now, frame.Ack{Prefix: second.ID.Prefix(), Outcome: frame.Lacks, Dep: first.ID, Credit: credit})
	a.handed[0] = nil
	if a.run(trip / 2); !slices.Contains(a.handed[0], first.ID.Prefix()) || distinct(a.handed[0]) != 1 {
		t.Errorf("it sent %x", a.handed[0])
	}
}

func TestEveryWaitForACrewIsBounded(t *testing.T) {
	promise := frame.Credit{Window: 9000, Wait: frame.MaxDelay}
	for name, c := range map[string]struct {
		prepare     func(*author)
		least, most time.Duration
		bundles     int
	}{
		"silent":       {func(*author) {}, time.Second, 1500 * time.Millisecond, 1},
		"queues":       {func(a *author) { a.answerAll(frame.Queued, promise) }, 29 * time.Second, 31 * time.Second, 1},
		"refuses":      {func(a *author) { a.answerAll(frame.Refused, promise) }, 29 * time.Second, 31 * time.Second, 1},
		"says it has":  {func(a *author) { a.answerAll(frame.Published, frame.Credit{Window: 9000}) }, 4 * time.Second, 5 * time.Second, 2},
		"while behind": {func(a *author) { a.answerAll(frame.Published, promise); a.view.Behind = true }, 9 * time.Minute, 11 * time.Minute, 2},
	} {
		a := newAuthor()
		c.prepare(a)
		a.write(10)
		a.write(10)
		if a.run(c.least); a.alone != nil {
			t.Errorf("%s: it gave up within %v", name, c.least)
		}
		if a.run(c.most - c.least); len(a.alone) != c.bundles || len(a.alone[0]) != 2/c.bundles || a.Fallbacks != 2 {
			t.Errorf("%s: after %v, both messages have not gone in %d bundles: %v", name, c.most, c.bundles, a.alone)
		}
	}
}

func TestFallbackWaitsWhileOthersFloodTheChannel(t *testing.T) {
	a := newAuthor()
	other := wire.NewSolo(wire.ChannelID{}, key, wire.Nonce{1}, nil, make([]byte, 200))
	a.write(10)
	for range 500 {
		a.Observe(a.now, other)
		a.run(20 * time.Millisecond)
	}
	if a.alone != nil || !a.silent {
		t.Fatal("it should have reported the crew, and kept its message")
	}
	if a.run(2 * time.Second); len(a.alone) != 1 {
		t.Error("it kept its message after the flood")
	}
}

func TestLargeMessageGoesAloneInItsTurn(t *testing.T) {
	a := newAuthor()
	small, large, next := a.write(10), a.write(frame.MaxHanded), a.write(10)
	if a.run(trip); a.alone != nil || distinct(a.handed[0]) != 1 {
		t.Fatal("a message overtook the first")
	}
	a.Answer(a.now, frame.Ack{Prefix: small.ID.Prefix(), Credit: frame.Credit{Window: 9000}})
	if a.run(trip); len(a.alone) != 1 || !slices.Equal(a.alone[0], []*wire.Bundle{large}) || !slices.Contains(a.handed[0], next.ID.Prefix()) {
		t.Errorf("alone: %v; handed: %x", a.alone, a.handed[0])
	}
}

func TestOnlyAQueueThatKeepsGrowingInAFullStreamIsOverloaded(t *testing.T) {
	full := frame.Credit{Window: 1000, Wait: trip, Full: true}
	for name, c := range map[string]struct {
		credit      *frame.Credit
		paste, each int // messages at the start, and for each that is published
		overloaded  bool
	}{
		"over its share":         {&full, 0, 2, true},
		"within its share":       {&full, 5, 1, false},
		"a paste":                {&full, 500, 0, false},
		"the stream is not full": {&frame.Credit{Window: 1000, Wait: trip}, 0, 2, false},
		"offline":                {nil, 0, 2, false},
	} {
		a := newAuthor()
		if a.view.Held = c.credit == nil; !a.view.Held {
			a.answerAll(frame.Queued, *c.credit)
		}
		var written []*wire.Bundle
		for range c.paste {
			written = append(written, a.write(10))
		}
		overloaded := false
		for step := range 150 {
			for range c.each {
				written = append(written, a.write(10))
			}
			if a.run(trip); a.Overloaded(a.now) {
				if overloaded = true; step < 99 {
					t.Errorf("%s: overloaded after only %v", name, time.Duration(step)*trip)
				}
			}
			if c.credit != nil {
				a.deliver(written[step])
			}
		}
		if overloaded != c.overloaded {
			t.Errorf("%s: overloaded is %v", name, overloaded)
		}
	}
}

func TestBackoffEndsWithTheFirstAnswer(t *testing.T) {
	a := newAuthor()
	a.view.Held = true
	first, second := a.write(10), a.write(10)
	if a.run(time.Minute); len(a.handed[0]) > 80 {
		t.Errorf("%d copies in a minute offline", len(a.handed[0]))
	}
	a.Answer(a.now, frame.Ack{Prefix: first.ID.Prefix(), Credit: frame.Credit{Window: 9000, Wait: time.Second}})
	a.handed[0] = nil
	if a.run(2 * trip); !slices.Contains(a.handed[0], second.ID.Prefix()) || len(a.handed[0]) < 4 {
		t.Errorf("the other message went %d times", len(a.handed[0]))
	}
}

func TestAuthorWaitsForACrewWhileFloodsDieOut(t *testing.T) {
	a := newAuthor()
	a.view.Crew, a.view.Lossy = nil, true
	a.write(10)
	if a.run(10 * time.Second); a.alone != nil {
		t.Fatal("it added to a flood that reaches few")
	}
	if a.run(21 * time.Second); len(a.alone) != 1 {
		t.Error("its wait is not bounded")
	}
}

func TestAuthorThatReturnsGivesTheCrewTimeToAnswer(t *testing.T) {
	a := newAuthor()
	crew := a.view.Crew
	a.write(10)
	a.run(trip)
	a.view.Crew, a.view.Held = nil, true // the channel seems calm to a member that hears nothing
	a.run(time.Minute)
	a.view.Crew, a.view.Held, a.handed[0] = crew, false, nil
	a.Wake(a.now)
	if a.run(3 * trip); a.alone != nil || len(a.handed[0]) == 0 {
		t.Errorf("it published %d bundles alone, and handed over %d copies", len(a.alone), len(a.handed[0]))
	}
}

func TestMessagesThatWaitOnlyForACatchUpAreNoOverload(t *testing.T) {
	a := newAuthor()
	a.view.Behind = true
	a.answerAll(frame.Queued, frame.Credit{Window: 9000, Wait: time.Second, Full: true})
	for range 100 {
		b := a.write(10)
		a.run(2 * trip)
		a.Returned(a.now, wire.NewPacked(wire.ChannelID{}, key, nil, []*wire.Message{&b.Messages[0]}))
		if a.Overloaded(a.now) {
			t.Fatal("it refuses sends although the carrier has published them all")
		}
	}
}

func TestAuthorTakesTurnsBehindAQueueUnlessItsMessageIsExempt(t *testing.T) {
	for _, exempt := range []bool{false, true} {
		a := newAuthor()
		a.view.Crew, a.out.Waits[pace.Relay], a.out.Link = nil, 2*trip, pace.Uplink{Rate: pace.Allowance, Exempt: exempt}
		a.write(10)
		if a.run(0); (len(a.alone) == 1) != exempt {
			t.Errorf("exempt is %v, and it has published %d bundles", exempt, len(a.alone))
		}
	}
}
