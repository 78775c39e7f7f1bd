package session

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/transfer"
)

func drawAccess(r *rand.Rand) access {
	return access{
		mbit: 0.2 + 20*r.Float64()*r.Float64(), trip: time.Duration(1+r.IntN(300)) * ms, queue: time.Duration(5+r.IntN(500)) * ms,
		loss: 0.35 * r.Float64(), outage: time.Duration(r.IntN(2)*r.IntN(100)) * ms, jitter: time.Duration(r.IntN(2)*r.IntN(80)) * ms,
	}
}

// The sinks and sources of the network check every byte and every call.
func TestStreamsArriveWholeAndInOrderOnAnyLine(t *testing.T) {
	for seed := range uint64(long.Seeds(300)) {
		r := rand.New(rand.NewPCG(seed, 2))
		n := newNetwork(t, seed, drawAccess(r), 1, 1+r.IntN(4))
		lengths, sinks := map[*sink]int64{}, []*sink{}
		for range 1 + r.IntN(40) {
			length := []int64{0, 1, r.Int64N(300), 1000 + r.Int64N(100), r.Int64N(5000), r.Int64N(200_000)}[r.IntN(6)]
			s := n.read(0, r.IntN(len(n.nodes)-1), length)
			lengths[s], sinks = length, append(sinks, s)
			n.run(time.Duration(r.IntN(50))*ms, nil)
		}
		n.every(70*ms, func() { // sources are sometimes not ready, as when their bytes are on disk
			if s := n.sources[sinks[r.IntN(len(sinks))].id]; s != nil && !s.unloaded {
				s.unloaded = true
				n.after(30*ms, func() { s.unloaded = false; s.stream.Wake() })
			}
		})
		n.run(10*time.Minute, allEnded(sinks))
		for s, length := range lengths {
			if !s.ended || !errors.Is(s.err, transfer.ErrBroken) && (s.err != nil || s.got != length) {
				t.Fatalf("seed %d, %+v: got %d of %d bytes; ended: %v, %v", seed, n.access, s.got, length, s.ended, s.err)
			}
		}
		if n.run(time.Minute, nil); n.open > 0 || n.nodes[1].Served().Streams > 0 {
			t.Fatalf("seed %d: %d sources are still open", seed, n.open)
		}
	}
}

func TestAReadBeginsAfterTwoRoundTripsWithRealKeys(t *testing.T) {
	n := newNetwork(t, 1, access{mbit: 30}, 1, 1)
	n.suite = link.Secure{}
	n.start(0)
	n.start(1)
	s := n.read(0, 0, 5000)
	if took := n.run(time.Second, func() bool { return s.ended }); took > 190*ms || s.got != 5000 || s.err != nil {
		t.Errorf("after %v it has %d bytes, and the error %v", took, s.got, s.err)
	}
	if n.run(100*ms, nil); n.open > 0 {
		t.Error("the source is still open")
	}
}

func TestAnAddressGetsNoCellUntilItIsProved(t *testing.T) {
	n := newNetwork(t, 1, access{mbit: 30}, 1, 1)
	n.drop = func(from int, packet []byte) bool {
		if packet[0] == kindCell {
			t.Fatal("a cell was sent")
		}
		return from == 0 && !IsHello(packet)
	}
	n.read(0, 0, 1<<20)
	if n.run(time.Second, nil); n.open == 0 {
		t.Error("the hello opened no stream")
	}
}

func TestEachWayToEndAStreamReachesBothEnds(t *testing.T) {
	for name, c := range map[string]struct {
		end    func(n *network, s *sink)
		ended  bool
		err    error
		answer string
	}{
		"cancel": {end: func(n *network, s *sink) { n.nodes[0].Cancel(s.call) }},
		"answer": {end: func(n *network, s *sink) { n.sources[s.id].request.Answer([]byte("banned")) }, ended: true, answer: "banned"},
		"failure": {end: func(n *network, s *sink) {
			n.sources[s.id].failure = errors.New("trimmed")
			n.sources[s.id].stream.Wake()
		}, ended: true, err: transfer.ErrAborted},
		"hang up": {end: func(n *network, _ *sink) { n.nodes[0].HangUp(n.now) }, ended: true, err: transfer.ErrBroken},
		"hang up, then cancel": {end: func(n *network, s *sink) {
			n.nodes[0].HangUp(n.now)
			n.nodes[0].Cancel(s.call)
		}},
		"restart": {end: func(n *network, _ *sink) {
			n.start(1)
			n.open = 0
		}, ended: true, err: transfer.ErrBroken},
	} {
		for _, length := range []int64{-10, 1 << 30} {
			n := newNetwork(t, 1, access{mbit: 5}, 1, 1)
			s := n.read(0, 0, length)
			n.run(time.Second, nil)
			c.end(n, s)
			n.run(4*time.Second, nil)
			if s.got == 0 || s.ended != c.ended || !errors.Is(s.err, c.err) || string(s.answer) != c.answer || n.open > 0 {
				t.Errorf("%s, %d bytes: got %d; ended: %v, %v, %q; %d open", name, length, s.got, s.ended, s.err, s.answer, n.open)
			}
		}
	}
}

func TestAReadWithNoBytesYetGoesOnInTheNextSession(t *testing.T) {
	n := newNetwork(t, 1, access{mbit: 5}, 1, 1)
	s := n.read(0, 0, 100_000)
	n.run(100*ms, nil)
	n.start(1)
	if n.run(5*time.Second, nil); !s.ended || s.err != nil || s.got != 100_000 {
		t.Errorf("got %d bytes; ended: %v, %v", s.got, s.ended, s.err)
	}
}

func TestSilenceRepeatsNoData(t *testing.T) {
	n := newNetwork(t, 1, access{mbit: 30}, 1, 1)
	n.read(0, 0, 1<<30)
	n.run(2*time.Second, nil)
	n.drop = func(from int, _ []byte) bool { return from == 0 }
	n.run(300*ms, nil)
	before := n.down.bytes
	if n.run(time.Minute, nil); n.down.bytes-before > 1500 || n.nodes[1].Served().Repeated > 0 || n.open > 0 {
		t.Errorf("a server that heard nothing sent %d more bytes: %+v", n.down.bytes-before, n.nodes[1].Served())
	}
}

func TestFullSinksStopTheServerUntilTheyHaveRoom(t *testing.T) {
	for seed := range uint64(10) {
		n := newNetwork(t, seed, access{mbit: 30, loss: 0.15}, 1, 1)
		s, limit := n.read(0, 0, 4<<20), int64(1<<20)
		n.room = func() int { return int(limit - s.got) }
		if n.run(30*time.Second, nil); s.got < limit || s.got > limit+64<<10 {
			t.Errorf("seed %d: with room for %d bytes it got %d", seed, limit, s.got)
		}
		limit = 5 << 20
		if n.run(5*time.Second, nil); s.got != 4<<20 {
			t.Errorf("seed %d: with room again it got %d: %v", seed, s.got, s.err)
		}
	}
}

func TestCellsLeaveInRunsOfEqualSize(t *testing.T) {
	n := newNetwork(t, 1, access{mbit: 300}, 1, 1)
	var sizes []int
	runs, last := 0, n.now
	n.drop = func(_ int, packet []byte) bool {
		if packet[0] == kindCell {
			if sizes = append(sizes, len(packet)); n.now != last {
				runs, last = runs+1, n.now
			}
		}
		return false
	}
	n.read(0, 0, 1<<30)
	n.run(2*time.Second, nil)
	if full := len(slices.DeleteFunc(slices.Clone(sizes), func(size int) bool { return size != link.UsualPacket })); full < len(sizes)*99/100 || len(sizes) < 20*runs {
		t.Errorf("%d of %d cells are full, in %d runs", full, len(sizes), runs)
	}
}

func TestABudgetIsSharedEquallyAndCallsGoFirst(t *testing.T) {
	const budget = 1 << 20
	n := newNetwork(t, 1, access{mbit: 1000, loss: 0.05}, 8, 1)
	n.nodes[8].SetBudget(budget)
	var sinks []*sink
	for phone := range n.phones {
		for range 1 + phone { // more streams earn no larger share
			sinks = append(sinks, n.read(phone, 0, 1<<30))
		}
	}
	var calls []time.Duration
	n.every(100*ms, func() { n.ask(0, 3000, func(took time.Duration) { calls = append(calls, took) }) })
	n.run(20*time.Second, nil)
	if rate := float64(n.down.bytes) / 20; rate < 0.95*budget || rate > 1.06*budget {
		t.Errorf("it sent %.0f bytes a second", rate)
	}
	for phone := range n.phones {
		if share := float64(n.nodes[phone].Line(n.now).Bytes) / float64(total(sinks)) * 8; share < 0.85 || share > 1.15 {
			t.Errorf("phone %d got %.2f of an equal share", phone, share)
		}
	}
	if median := quantile(calls, 0.5); median > 120*ms {
		t.Errorf("a call took %v", median)
	}
}

func TestAServerRefusesReadersThatItCannotAffordAndFollowersGoFirst(t *testing.T) {
	n := newNetwork(t, 1, access{mbit: 1000}, 30, 1)
	n.nodes[30].SetBudget(8 * 512 << 10)
	follower := n.read(0, 0, -1)
	var sinks []*sink
	for phone := 1; phone < n.phones; phone++ {
		sinks = append(sinks, n.read(phone, 0, 1<<30))
		n.run(500*ms, nil)
	}
	if admitted := len(slices.DeleteFunc(sinks, func(s *sink) bool { return string(s.answer) == "busy" && s.got == 0 })); admitted < 8 || admitted > 12 {
		t.Errorf("%d readers were admitted", admitted)
	}
	n.sources[follower.id].grow(3000)
	if took := n.run(time.Second, func() bool { return follower.got == 3001 }); took > 45*ms+25*ms {
		t.Errorf("the follower waited %v", took)
	}
}

func TestASlowOrDeadServerDoesNotHoldTheWindow(t *testing.T) {
	n := newNetwork(t, 1, access{mbit: 30, loss: 0.15}, 1, 3)
	n.nodes[2].SetBudget(20_000)
	fast, slow, _ := n.read(0, 0, 1<<30), n.read(0, 1, 1<<30), n.read(0, 2, 1<<30)
	n.run(2*time.Second, nil)
	n.drop = func(from int, _ []byte) bool { return from == 3 }
	before := fast.got
	if n.run(5*time.Second, nil); float64(fast.got-before) < 0.75*5*n.deliverable() || slow.got < 60_000 {
		t.Errorf("the fast server gave %.2f of the line, and the slow one %d bytes", float64(fast.got-before)/5/n.deliverable(), slow.got)
	}
}

func TestASourceMayWakeOrStopItsStreamWhileItIsRead(t *testing.T) {
	n := newNetwork(t, 1, access{mbit: 30}, 1, 1)
	s := n.read(0, 0, -1)
	n.run(time.Second, nil)
	source := n.sources[s.id]
	source.reading = func() {
		source.reading = nil
		source.grow(500)
	}
	source.grow(100)
	if n.run(time.Second, nil); s.got != 601 {
		t.Errorf("it got %d bytes", s.got)
	}
	source.reading = func() { source.request.Answer([]byte("banned")) }
	source.grow(100)
	if n.run(time.Second, nil); s.got != 601 || string(s.answer) != "banned" || n.open > 0 {
		t.Errorf("it got %d bytes and the answer %q", s.got, s.answer)
	}
}

func TestTheWindowFollowsALineThatChanges(t *testing.T) {
	for name, change := range map[string]func(*access){
		"ten times as fast": func(a *access) { a.mbit *= 10 },
		"a tenth as fast":   func(a *access) { a.mbit /= 10 },
		"longer":            func(a *access) { a.trip += 200 * ms },
		"lossy":             func(a *access) { a.loss = 0.3 },
	} {
		n := newNetwork(t, 1, access{mbit: 5, queue: time.Second}, 1, 1)
		s := n.read(0, 0, 1<<40)
		n.run(5*time.Second, nil)
		change(&n.access)
		n.run(15*time.Second, nil) // a longer route looks like a queue for about ten seconds
		before := s.got
		n.down.waits = nil
		n.run(10*time.Second, nil)
		if share, queue := float64(s.got-before)/10/n.deliverable(), quantile(n.down.waits, 0.5); share < 0.8 || queue > 100*ms {
			t.Errorf("%s: it gets %.2f of the line, with a queue of %v", name, share, queue)
		}
	}
}

// These bounds are looser than the targets, which BenchmarkLines and BenchmarkWakes report. They catch a controller that has broken.
func TestACatchUpFillsLossyAndShallowLinesWithAShortQueue(t *testing.T) {
	for _, a := range []access{{mbit: 30, loss: 0.15, queue: time.Second}, {mbit: 30, loss: 0.3}, {mbit: 30, queue: 5 * ms}, {mbit: 0.5, loss: 0.15, queue: time.Second}} {
		if r := measureCatchUp(t, 1, a, false); r.share < 0.8 || r.cost > 1.3 || r.queue > 100*ms || r.filled > time.Second {
			t.Errorf("%+v: %+v", a, r)
		}
	}
}

func TestManyChannelsOnAThinLineMakeSteadyProgressInShortWakes(t *testing.T) {
	if cost, wakes, stall := measureWakes(t, 1, access{mbit: 0.5}, 3, 400, 1_500_000); cost > 1.4 || wakes > 7 || stall > time.Second/2 {
		t.Errorf("it took %.2f bytes for each one owed and %d wakes, and once stood still for %v", cost, wakes, stall)
	}
}

func TestParitySparesAFollowerTheRoundTripOfARepeat(t *testing.T) {
	waits, _, _ := measureFollowing(t, 1, access{mbit: 30, loss: 0.15}, 5000, 50*ms)
	if wait := quantile(waits, 0.95); len(waits) < 990 || wait > 60*ms {
		t.Errorf("of %d bundles, one in twenty waited over %v", len(waits), wait)
	}
}

func TestCallsThatExceedTheBudgetLeaveStreamsAShare(t *testing.T) {
	n := newNetwork(t, 1, access{mbit: 30}, 2, 1)
	n.nodes[2].SetBudget(20_000)
	n.every(50*ms, func() { n.ask(0, 2000, func(time.Duration) {}) })
	n.run(2*time.Second, nil)
	short, backlog := n.read(1, 0, 5000), n.read(1, 0, 1<<20)
	if n.run(500*ms, nil); !short.ended {
		t.Errorf("a short read has %d bytes", short.got)
	}
	if n.run(10*time.Second, nil); backlog.got < 80_000 {
		t.Errorf("a long read has %d bytes", backlog.got)
	}
}
