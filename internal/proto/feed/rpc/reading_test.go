package rpc

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed"
)

func (w *world) keepersSent() (bytes int) {
	for _, k := range w.keepers {
		bytes += k.bytes
	}
	return bytes
}

// Authors who sleep write low messages, each keeper logs those in its own order, and Bob reads from another keeper each time.
func TestAPositionServesAtAnyKeeperWhateverItsOrder(t *testing.T) {
	const seeds = 30
	var mean, worst float64
	for seed := range uint64(seeds) {
		ratio := readFromEachKeeperInTurn(newWorld(t, seed))
		mean, worst = mean+ratio/seeds, max(worst, ratio)
	}
	if mean > 1.235 || worst > 1.28 {
		t.Errorf("Bob was sent %.3f bytes for each that he has logged, and %.3f on the worst seed", mean, worst)
	}
}

// readFromEachKeeperInTurn returns the bytes that the keepers have sent for each that Bob has logged.
func readFromEachKeeperInTurn(w *world) float64 {
	bob, sleepers := w.phone(), []*node{w.sleeper(nil), w.sleeper(nil), w.sleeper(nil), w.sleeper(nil)}
	var all []*wire.Bundle
	for round := range 30 {
		var runs [][]*wire.Bundle
		for _, s := range sleepers {
			if w.rand.IntN(5) == 0 {
				give(all, s)
			}
			run := s.chain(w.rand.IntN(3), 2000)
			give(run, s)
			runs = append(runs, run)
		}
		all = append(all, slices.Concat(runs...)...)
		for seat, k := range w.keepers {
			w.rand.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
			give(slices.Concat(runs...), k)
			k.dead = seat == round%fleet.Seats
		}
		bob.client.Wake(w.now)
		w.within(4, "the look", bob.look())
		bob.client.Sleep(w.now)
		bob.endpoint.HangUp(w.now)
		w.run(time.Minute, nil)
	}
	if len(bob.log) != len(all) {
		w.Errorf("Bob has %d of %d messages", len(bob.log), len(all))
	}
	return float64(w.keepersSent()) / float64(bob.logged)
}

// His own message is the last in the keepers' logs, and the backlog before it is no higher.
func TestAReadersOwnMessagesNeitherHideTheBacklogNorComeBack(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	give(w.keepers[0].chain(20, 100), w.nodes...)
	backlog := w.keepers[0].chain(40, 100)
	give(backlog, w.keepers...)
	own := bob.chain(50, 20_000)
	give(own, w.nodes...)
	if w.within(2, "the look", bob.look()); !bob.Has(backlog[39].ID) || w.keepersSent() > 20_000 {
		t.Errorf("Bob has %d messages, and was sent %d bytes", len(bob.log), w.keepersSent())
	}
}

func TestShortWakesAddUpByteForByte(t *testing.T) {
	for _, size := range []int{100, 5000, 60_000} {
		w := newWorld(t, 1)
		bob := w.phone()
		backlog := bob.chain(600_000/(size+130), size)
		give(backlog, w.keepers...)
		bob.downlink = 16_000
		wakes := 0
		for ; len(bob.log) < len(backlog) && wakes < 100; wakes++ {
			bob.wakeCold(2 * time.Second)
		}
		// The line carries it in 19 wakes, and each spends four of its twenty round trips on starting.
		if wakes > 28 {
			t.Errorf("messages of %d bytes take %d wakes", size, wakes)
		}
	}
}

func TestAStandingReadEndsOnceItsReaderMayNotBeServed(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	w.within(1, "the look", bob.look())
	w.run(time.Second, nil)
	if w.keepers[0].readers()+w.keepers[1].readers()+w.keepers[2].readers() != 1 {
		t.Fatal("Bob does not follow one keeper")
	}
	for _, k := range w.keepers {
		k.bars = true
	}
	give(w.keepers[0].chain(1, 100), w.keepers...)
	if w.run(time.Minute, nil); len(bob.log) > 0 || w.keepers[0].readers()+w.keepers[1].readers()+w.keepers[2].readers() > 0 {
		t.Errorf("Bob has %d messages, or still has a stream", len(bob.log))
	}
}

func (n *node) readers() int {
	if n.handler.reads == nil {
		return 0
	}
	return n.handler.reads.Streams()
}

// A failed commit takes bundles back that the read has already passed, and so all that follows them is parked.
func TestBundlesThatWereDroppedComeAgainInOneRead(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	w.within(1, "the look", bob.look())
	w.run(time.Second, nil)
	news := w.keepers[0].chain(300, 100)
	bob.drops = true
	give(news[:200], w.keepers...)
	w.run(5*trip, nil)
	bob.drops = false
	give(news[200:], w.keepers...)
	w.within(5, "all", func() bool { return len(bob.log) == len(news) })
}

// countingSink notes that a stream has had bytes, or has ended.
type countingSink struct{ calls int }

func (s *countingSink) Write(mono.Time, []byte) { s.calls++ }
func (s *countingSink) End(mono.Time, error)    { s.calls++ }

// FuzzRead has a member ask a keeper for any read.
func FuzzRead(f *testing.F) {
	ids := []wire.ID{{Height: 1}, {Height: wire.MaxHeight}}
	f.Add(new(feed.Request).Append(nil))
	f.Add((&feed.Request{Recent: ids, Top: wire.MaxHeight, Floor: 2, After: ids[0], Wanted: ids, Landmarks: ids, Ancestors: 9, Once: true}).Append(nil))
	f.Fuzz(func(t *testing.T, request []byte) {
		w := newWorld(t, 1)
		bob, sink := w.phone(), new(countingSink)
		give(bob.chain(3, 10), w.keepers...)
		bob.client.callToRead(w.now, bob.client.keepers[0], request, sink, func(mono.Time, feed.Refusal) { sink.calls++ })
		w.within(700, "the answer", func() bool { return sink.calls > 0 })
	})
}

// Bob got one branch from his neighbours and then the other. The keepers logged them the other way round, so a read from
// his last bundles begins with more of what he has than a wake brings.
func TestShortWakesGetThroughWhatTheReaderHasInAnotherOrder(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	first, second := w.sleeper(nil).chain(200, 200), w.sleeper(nil).chain(300, 200)
	give(first, bob)
	own := bob.chain(1, 100) // so the first branch has no head that a request would name
	give(slices.Concat(own, second), bob)
	give(slices.Concat(second, first, own), w.keepers...)
	news := w.keepers[0].chain(1, 100)
	give(news, w.keepers...)
	bob.downlink = 4000
	for wakes := 0; !bob.Has(news[0].ID); wakes++ {
		if wakes == 60 {
			t.Fatalf("the wakes do not add up, although the keepers have sent %d bytes", w.keepersSent())
		}
		bob.wakeCold(2 * time.Second)
	}
}
