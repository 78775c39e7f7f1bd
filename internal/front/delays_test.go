package front

import (
	"math"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/latency"
)

func TestADepositsDelayCountsItsWaitsInTheSocketTheQueueAndTheCommit(t *testing.T) {
	const socket, queue, commit = 80 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond
	run(t, func(t *testing.T, b *bench) {
		b.occupy()
		b.mu.Lock()
		b.socketWait = socket
		b.mu.Unlock()
		b.call(aDeposit)
		b.call(aWatch)
		b.converse(queue)
		<-b.steps
		w := <-b.steps
		b.converse(commit)
		for _, r := range w.Requests {
			r.Answer(nil)
		}
		b.Release()
		b.converse(time.Millisecond)
		check := func(what string, h latency.Histogram, requests uint64, least time.Duration) {
			count := uint64(0)
			for _, in := range h.Counts {
				count += in
			}
			if each := h.Seconds / math.Max(1, float64(count)); count != requests || each < least.Seconds() || each > least.Seconds()+0.05 {
				t.Errorf("%d %s took %.3f s each, where %d should take %v", count, what, each, requests, least)
			}
		}
		delays := b.Delays()
		check("deposits", delays.Deposits, 1, socket+queue+commit)
		check("waits in the queue", delays.Queue, 2, queue)
		check("looks", delays.Looks, 0, 0)
	})
}
