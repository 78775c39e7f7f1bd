package batch_test

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/batch"
	"kestrel.example/skein/internal/proto/member/election"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// carrier drives a pool, and is its log.
type carrier struct {
	*batch.Pool
	now     mono.Time
	trip    time.Duration
	has     map[wire.ID]bool
	heads   []wire.ID
	bundles []*wire.Bundle
	times   []mono.Time
	parked  uint64          // what authors report
	away    int             // the authors under this one are returning
	last    map[int]wire.ID // by author
}

func (c *carrier) Has(id wire.ID) bool     { return c.has[id] }
func (c *carrier) Late() int               { return 0 }
func (c *carrier) Citable(id wire.ID) bool { return c.has[id] }
func (c *carrier) Heads() []wire.ID        { return c.heads }

func newCarrier() *carrier {
	c := &carrier{now: mono.Time(time.Hour), trip: 100 * time.Millisecond, has: map[wire.ID]bool{}, last: map[int]wire.ID{}}
	c.Pool = batch.New(batch.Config{Codec: wire.Direct{}, Out: &pacetest.Sender{}, Log: c})
	return c
}

func route(author int) election.Route {
	return election.Route{Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(author))}
}

// write returns an author's next message.
func (c *carrier) write(author, size int) *wire.Bundle {
	var deps []wire.ID
	if last, ok := c.last[author]; ok {
		deps = append(deps, last)
	}
	b := wire.NewSolo(wire.ChannelID{}, key, wire.Nonce{byte(author), byte(author >> 8)}, deps, make([]byte, size))
	c.last[author] = b.ID
	return b
}

func (c *carrier) hand(author int, b *wire.Bundle, top uint64) (ack frame.Ack, owed bool) {
	for index := range frame.Fragments(len(b.Raw)) {
		ack, owed = c.Hand(c.now, route(author), frame.HandOf(b, index, frame.Progress{Top: top, Parked: c.parked, Stuck: top == 0 && c.parked > 0, Returning: author < c.away}), c.trip)
	}
	return ack, owed
}

func (c *carrier) run(d time.Duration) {
	end := c.now.Add(d)
	for c.Deadline() <= end {
		c.now = max(c.now, c.Deadline())
		draft := c.Gather(c.now, true, false)
		if len(draft.Messages) == 0 {
			continue
		}
		var messages []*wire.Message
		for _, b := range draft.Messages {
			messages, c.has[b.ID] = append(messages, &b.Messages[0]), true
		}
		if len(c.bundles) > 0 {
			draft.Parents = append(draft.Parents, c.bundles[len(c.bundles)-1].ID)
		}
		b := wire.NewPacked(wire.ChannelID{}, key, draft.Parents, messages)
		c.bundles, c.times = append(c.bundles, b), append(c.times, c.now)
		c.Published(c.now, &draft, b)
	}
	c.now = end
}

func TestEachHandOverGetsOneAnswer(t *testing.T) {
	c := newCarrier()
	first, second := c.write(1, 3000), c.write(1, 10)
	if ack, owed := c.hand(1, second, 0); !owed || ack.Outcome != frame.Lacks || ack.Dep != first.ID {
		t.Errorf("a message before its dep: %+v", ack)
	}
	if ack, owed := c.hand(1, first, 0); !owed || ack.Outcome != frame.Queued || ack.Credit.Window == 0 {
		t.Errorf("a message in fragments: %+v", ack)
	}
	if _, owed := c.hand(1, second, 0); owed {
		t.Error("a copy is answered too")
	}
	c.now = c.now.Add(c.trip)
	if ack, owed := c.hand(1, second, 0); !owed || ack.Outcome != frame.Queued {
		t.Errorf("a resend: %+v", ack)
	}
	c.run(time.Second)
	if ack, _ := c.hand(1, second, 0); ack.Outcome != frame.Published || len(c.bundles) != 1 {
		t.Errorf("after %d bundles: %+v", len(c.bundles), ack)
	}
}

func TestStandbyLeavesOutWhatTheCarrierHasPublished(t *testing.T) {
	c := newCarrier()
	old, recent := c.write(1, 10), c.write(2, 10)
	c.hand(1, old, 0)
	c.now = c.now.Add(2 * c.trip)
	c.hand(2, recent, 0)
	c.now = c.now.Add(c.trip)
	if pending := c.Pending(c.now); pending != 3*c.trip {
		t.Errorf("messages have been pending for %v", pending)
	}
	c.Overtaken(c.now, c.trip)
	c.run(time.Second)
	if c.has[old.ID] || !c.has[recent.ID] || c.Pending(c.now) != 0 {
		t.Errorf("published: the old message %v, and the recent one %v", c.has[old.ID], c.has[recent.ID])
	}
	c.hand(1, old, 0)
	if c.run(time.Second); !c.has[old.ID] {
		t.Error("a message that is handed over again is not published")
	}
}

func TestBundleCitesTheLastFewOfItsStream(t *testing.T) {
	c := newCarrier()
	for author := range 200 {
		c.hand(author, c.write(author, 200), 0)
		c.run(4 * time.Millisecond)
		for _, b := range c.bundles {
			c.has[b.ID] = true
		}
	}
	last := len(c.bundles) - 1
	if want := []wire.ID{c.bundles[last-3].ID, c.bundles[last-2].ID, c.bundles[last-1].ID}; !slices.Equal(c.bundles[last].Parents, want) {
		t.Errorf("its parents are %v, want %v", c.bundles[last].Parents, want)
	}
}

func TestRefusedAuthorDoesNotWaitForACrowdThatIsFarBehind(t *testing.T) {
	c := newCarrier()
	for author := range 100 {
		c.hand(2+author, c.write(2+author, 10), 0)
		c.run(200 * time.Millisecond)
	}
	var ack, queued frame.Ack
	for i := 0; i < 400 && ack.Outcome != frame.Refused; i++ {
		queued = ack
		ack, _ = c.hand(1, c.write(1, 800), 0)
	}
	if ack.Outcome != frame.Refused || queued.Credit.Wait-ack.Credit.Wait < 15*time.Second {
		t.Errorf("a message in the pool hears %+v, and the next %+v", queued, ack)
	}
}

func TestBacklogNeitherDelaysNorCrowdsOutOthers(t *testing.T) {
	c := newCarrier()
	var ack frame.Ack
	for range 400 {
		ack, _ = c.hand(1, c.write(1, 800), 0)
	}
	if ack.Outcome != frame.Refused {
		t.Errorf("far past its credit, it hears %+v", ack)
	}
	hello := c.write(2, 10)
	c.hand(2, hello, 0)
	if c.run(0); c.bundles[0].Find(hello.ID) == nil {
		t.Error("the other author's message is not in the first bundle")
	}
	if ack, _ = c.hand(2, c.write(2, 10), 0); ack.Credit.Full {
		t.Error("one author's paste makes the stream full")
	}
}

func TestReturningAuthorsComeLastAndDoNotFillTheStream(t *testing.T) {
	c := newCarrier()
	c.away = 200
	for author := range 2 * c.away {
		c.hand(author/2, c.write(author/2, 800), 0)
	}
	var fresh []*wire.Bundle
	for range 3 {
		fresh = append(fresh, c.write(c.away, 10))
		c.hand(c.away, fresh[len(fresh)-1], 0)
	}
	if c.run(0); slices.ContainsFunc(fresh, func(b *wire.Bundle) bool { return c.bundles[0].Find(b.ID) == nil }) {
		t.Error("a new message is not in the first bundle")
	}
	if ack, _ := c.hand(c.away, c.write(c.away, 10), 0); ack.Credit.Full {
		t.Error("their backlog makes the stream full, so that Send would be refused")
	}
}

func TestStreamIsFullOnlyOnceSeveralBundlesHaveBeen(t *testing.T) {
	for messages, want := range map[int]bool{50: false, 500: true} {
		c := newCarrier()
		c.hand(0, c.write(0, 10), 0)
		c.run(c.trip)
		for i := range messages {
			c.hand(i%25, c.write(i%25, 800), 0)
		}
		c.run(time.Second)
		if ack, _ := c.hand(0, c.write(0, 10), 0); ack.Credit.Full != want {
			t.Errorf("after a burst of %d messages, Full is %v", messages, ack.Credit.Full)
		}
	}
}

func TestMessageIsKeptForTheWaitThatItsAuthorWasTold(t *testing.T) {
	c := newCarrier()
	for author := range 600 {
		c.hand(1+author/20, c.write(1+author/20, 800), 0)
	}
	first, second := c.write(0, 10), c.write(0, 10)
	for range 20 {
		c.hand(0, c.write(0, 800), 0)
	}
	ack, _ := c.hand(0, second, 0)
	if c.run(3 * ack.Credit.Wait / 2); ack.Credit.Wait < 2*time.Second {
		t.Fatalf("the wait is only %v", ack.Credit.Wait)
	}
	c.hand(0, first, 0)
	if c.run(time.Second); !c.has[second.ID] {
		t.Error("it was dropped before its author was due to ask again")
	}
}

func TestGapFollowsTheRoundTripAndIsLongerInASlowStream(t *testing.T) {
	const ms = time.Millisecond
	for _, want := range []struct{ trip, every, gap time.Duration }{
		{90 * ms, 3 * ms, 75 * ms}, {300 * ms, 3 * ms, 150 * ms}, {time.Second, 3 * ms, 200 * ms},
		{8 * ms, 25 * ms, 60 * ms}, {8 * ms, 1 * ms, 25 * ms}, {90 * ms, 25 * ms, 150 * ms}, {180 * ms, 25 * ms, 90 * ms},
	} {
		c := newCarrier()
		for c.trip = want.trip; len(c.bundles) < 50; c.run(want.every) {
			c.hand(1, c.write(1, 10), wire.MaxHeight)
		}
		if got := c.times[49].Sub(c.times[48]); got != want.gap {
			t.Errorf("with round trips of %v and a message every %v, bundles are %v apart", want.trip, want.every, got)
		}
	}
}

func TestHeadIsCitedOnlyOnceItHasHadTimeToSpread(t *testing.T) {
	c := newCarrier()
	stranger := c.write(9, 10).ID
	c.heads, c.has[stranger] = []wire.ID{stranger}, true
	for range 20 {
		c.hand(1, c.write(1, 10), wire.MaxHeight)
		c.run(c.trip)
	}
	if at := slices.IndexFunc(c.bundles, func(b *wire.Bundle) bool { return b.Covers(stranger) }); at < 5 {
		t.Errorf("bundle %d cites it", at)
	}
}

func TestForgedMessageIsDroppedAlone(t *testing.T) {
	c := newCarrier()
	good, raw := c.write(1, 10), slices.Clone(c.write(2, 10).Raw)
	raw[len(raw)-1]++
	forged, _ := wire.Parse(wire.ChannelID{}, raw)
	c.hand(1, good, 0)
	c.hand(2, forged, 0)
	if draft := c.Gather(c.now, true, false); !c.Forged(&draft) || c.TakeRejected() != 1 {
		t.Fatal("the forgery is not found")
	}
	if c.run(time.Second); len(c.bundles) != 1 || len(c.bundles[0].Messages) != 1 || c.bundles[0].Find(good.ID) == nil {
		t.Errorf("published: %v", c.bundles)
	}
}

// Twelve authors always have more to send. The channel delivers so many bytes a second to some of them, and at once to the rest.
func TestStreamFollowsTheRateAtWhichMostDeliverIt(t *testing.T) {
	const capacity, authors, step = 40_000, 12, 50 * time.Millisecond
	for name, want := range map[string]struct{ slow, least, most int }{
		"all are slow":         {authors, capacity * 6 / 10, capacity * 12 / 10},
		"all wait for one gap": {-1, 3 * capacity, 100 * capacity},
		"a minority is slow":   {authors / 2, 3 * capacity, 100 * capacity},
	} {
		c := newCarrier()
		delivered, room, top, halfway := 0, 0.0, uint64(0), 0
		for tick := range 400 {
			for room += capacity * step.Seconds(); delivered < len(c.bundles) && room >= float64(len(c.bundles[delivered].Raw)); delivered++ {
				room, top = room-float64(len(c.bundles[delivered].Raw)), c.bundles[delivered].ID.Height
			}
			if delivered == len(c.bundles) {
				room = 0
			}
			for author := range authors {
				seen := top
				if want.slow < 0 {
					// Nobody ever gets the first bundle.
					seen, c.parked = 0, 0
					for _, b := range c.bundles[min(1, len(c.bundles)):] {
						c.parked += uint64(len(b.Messages))
					}
				} else if author >= want.slow {
					seen = wire.MaxHeight
				}
				b := wire.NewSolo(wire.ChannelID{}, key, wire.Nonce{byte(author), byte(tick), byte(tick >> 8)}, nil, make([]byte, 800))
				c.hand(author, b, seen)
			}
			if c.run(step); tick == 200 {
				halfway = len(c.bundles)
			}
		}
		bytes := 0
		for _, b := range c.bundles[halfway:] {
			bytes += len(b.Raw)
		}
		if rate := bytes / 10; rate < want.least || rate > want.most {
			t.Errorf("%s: %d bytes a second", name, rate)
		}
		if c.Stalled() != (want.slow < 0) {
			t.Errorf("%s: stalled is %v", name, c.Stalled())
		}
	}
}

func TestEveryMessageIsPublishedOnceAndAfterItsDeps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCarrier()
		type handed struct {
			author int
			*wire.Bundle
		}
		var all []handed
		for _, author := range rapid.SliceOfN(rapid.IntRange(1, 4), 1, 30).Draw(t, "authors") {
			all = append(all, handed{author, c.write(author, rapid.IntRange(0, 4000).Draw(t, "size"))})
		}
		for _, h := range rapid.Permutation(slices.Concat(all, all)).Draw(t, "order") {
			c.hand(h.author, h.Bundle, wire.MaxHeight)
			c.run(time.Duration(rapid.IntRange(0, 20).Draw(t, "pause")) * time.Millisecond)
		}
		c.run(2 * time.Second)
		published := map[wire.ID]bool{}
		for _, b := range c.bundles {
			for _, m := range b.Messages {
				if published[m.ID] || len(m.Deps) > 0 && !published[m.Deps[0]] {
					t.Fatalf("%v is repeated or early", m.ID)
				}
				published[m.ID] = true
			}
		}
		if len(published) != len(all) {
			t.Fatalf("%d of %d are published", len(published), len(all))
		}
	})
}
