package front

import (
	"runtime"
	"time"

	"kestrel.example/skein/internal/proto/visit"
)

// checkBatch is the number of signatures from which a larger batch gains little.
const checkBatch = 64

// checkDeposits takes deposits that wait for their checks, and puts them in line for the engine. There is one such goroutine for each
// core. While they keep up, each takes one deposit at a time. Once they do not, batches form, in which a signature costs half as much.
func (g *Group) checkDeposits() {
	var items []item
	var deposits []*visit.Precheck
	for {
		select {
		case <-g.stopping:
			return
		case <-g.inbox.uncheckedStirred:
		}
		items = g.inbox.takeUnchecked(items[:0])
		for _, i := range items {
			deposits = append(deposits, i.deposit)
		}
		g.config.Board.Precheck(g.config.Codec, deposits)
		g.inbox.putChecked(items)
		clear(items)
		clear(deposits)
		if deposits = deposits[:0]; len(items) == checkBatch {
			runtime.Gosched() // or it would keep its core for 10 ms
		}
	}
}

// takeUnchecked appends the next batch to items. Their bytes count against their class until the engine takes them.
func (in *inbox) takeUnchecked(items []item) []item {
	in.mu.Lock()
	defer in.mu.Unlock()
	count := min(len(in.unchecked), checkBatch)
	items = append(items, in.unchecked[:count]...)
	clear(in.unchecked[:count])
	if in.unchecked = in.unchecked[count:]; len(in.unchecked) > 0 {
		signal(in.uncheckedStirred)
	}
	return items
}

// putChecked always has room. The deposits keep the times at which they came.
func (in *inbox) putChecked(items []item) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.queues[deposits] = append(in.queues[deposits], items...)
	signal(in.stirred)
}

// uncheckedWait returns for how long the oldest deposit has waited for its check. The caller holds mu.
func (in *inbox) uncheckedWait() time.Duration {
	if len(in.unchecked) == 0 {
		return 0
	}
	return time.Since(in.unchecked[0].since)
}
