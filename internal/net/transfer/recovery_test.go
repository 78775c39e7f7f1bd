package transfer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// lineLoss is the share of cells that a line loses.
const lineLoss = 0.16

// line carries a pair's packets, with a delay of 10 to 11 ms each way and no limit on its rate.
type line struct {
	*pair
	rand *rand.Rand
	air  []flight
}

type flight struct {
	packet
	at     mono.Time
	isCell bool
}

func newLine(seed uint64) *line {
	return &line{pair: newPair(endless{}), rand: rand.New(rand.NewPCG(seed, 0))}
}

func (l *line) launch(packets []packet, isCell bool) {
	for _, p := range packets {
		if isCell && l.rand.Float64() < lineLoss {
			continue
		}
		f := flight{p, l.now.Add(10*time.Millisecond + time.Duration(l.rand.Int64N(int64(time.Millisecond)))), isCell}
		at, _ := slices.BinarySearchFunc(l.air, f, func(a, b flight) int { return int(a.at.Sub(b.at)) })
		l.air = slices.Insert(l.air, at, f)
	}
}

// run plays until the window has so many cells, but for a time at most, and returns how long it took.
func (l *line) run(t *testing.T, cells float64, longest time.Duration) time.Duration {
	began := l.now
	for l.now.Sub(began) < longest && l.reader.window.size < cells {
		l.reader.Flush(l.now)
		l.server.Flush(l.now)
		l.launch(l.requests, false)
		l.launch(l.cells, true)
		l.requests, l.cells, l.sink.bytes = nil, nil, l.sink.bytes[:0]
		next := min(l.reader.Deadline(), l.server.Deadline(), began.Add(longest))
		if len(l.air) == 0 || next < l.air[0].at {
			l.now = max(next, l.now.Add(time.Microsecond))
			continue
		}
		f, receive := l.air[0], l.sender.Receive
		if l.air, l.now = l.air[1:], max(l.now, f.at); f.isCell {
			receive = l.flow.Receive
		}
		if _, err := receive(l.now, f.number, f.content); err != nil {
			t.Fatal(err)
		}
	}
	return l.now.Sub(began)
}

func TestAWindowAtTheLeastPaceSoonGrowsOnAQuickLine(t *testing.T) {
	for seed := range uint64(20) {
		l := newLine(seed)
		l.run(t, 30, time.Minute)
		l.reader.window.cut(l.now, 0.1)
		if took := l.run(t, 20, 5*time.Minute); took > 25*time.Second {
			t.Errorf("seed %d: it takes %v", seed, took)
		}
	}
}

// The cells come in pairs, a fifth of a second apart, as from servers that are cut off or have little to send.
func TestLossAfterPausesDoesNotPassForAThinLine(t *testing.T) {
	now, w := mono.Time(time.Hour), newWindow()
	w.resume(now)
	w.size = 50
	for i := range 4 * learnCells {
		now = now.Add(time.Duration(i%2) * 200 * time.Millisecond)
		w.arrived(now, sample{cells: 1, target: queueTarget, trip: 50 * time.Millisecond, prompt: true, backlog: true})
		w.judged(now, false, false)
	}
	for w.size == 50 {
		w.judged(now, true, false)
	}
	if w.size < leastWindow {
		t.Errorf("a few lost cells have cut the window from 50 to %.1f", w.size)
	}
}

// A phone that is short of CPU reads its packets late, which looks like a queue.
func TestDelayKeepsNoWindowUnderTheLeast(t *testing.T) {
	now, w := mono.Time(time.Hour), newWindow()
	late := sample{cells: 1, queue: 5 * queueTarget, target: queueTarget, trip: 50 * time.Millisecond, prompt: true, backlog: true}
	w.arrived(now, late)
	w.cut(now, 0)
	for range 500 {
		now = now.Add(10 * time.Millisecond)
		w.arrived(now, late)
		w.judged(now, false, false)
	}
	if w.size < leastWindow {
		t.Errorf("the window is %.1f", w.size)
	}
}
