package pace

import (
	"testing"
	"time"
)

func TestAnswersGetTheirShareOfAPathThatAStreamFills(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 1, 1)
		h := r.hosts[0]
		r.loss, h.up.rate = 0, 2*megabit
		h.streamAs(Publish, 2.2*megabit)
		h.streamAs(Answer, 0.3*megabit)
		r.run(5 * time.Second)
		r.measure(10 * time.Second)
		published, answers := len(r.hosts[1].ages[Publish]), len(r.hosts[1].ages[Answer])
		expect(t, answers > published/8, "%d answers beside %d published frames", answers, published)
	})
}

func TestAnOnlyNeighboursFreezesAreNoQueue(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed uint64) {
		r := newRig(t, seed, 1, 1)
		h := r.hosts[0]
		r.loss = 0
		h.stream(1.3 * megabit)
		r.every(1300*ms, func() { r.hosts[1].pausedUntil = r.now.Add(700 * ms) })
		r.run(20 * time.Second)
		expect(t, h.scheduler.Dropped() == 0, "%d dropped", h.scheduler.Dropped())
	})
}
