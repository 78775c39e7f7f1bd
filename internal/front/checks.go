package front

import (
	"runtime"
	"time"

	"kestrel.example/skein/internal/proto/feed/rpc"
)

// A signature costs half as much in a batch of fairBatch as alone, and batches of over checkBatch gain little more.
const fairBatch, checkBatch = 24, 64

// checkSpacing is the least time from the start of one batch to that of a small one. It is half the spacing of commits, so a message
// seldom loses anything by it. The engine then also takes its deposits in fewer steps.
const checkSpacing = time.Millisecond

// checkDeposits takes deposits that wait for their checks, and puts them in line for the engine. There is one such goroutine for each
// core. A second begins only when a fair batch waits, so batches form as soon as one is busy.
func (g *Group) checkDeposits() {
	var items []item
	var deposits []*rpc.Precheck
	for {
		select {
		case <-g.stopping:
			return
		case <-g.inbox.uncheckedStirred:
		}
		if items = g.inbox.takeUnchecked(items[:0]); len(items) == 0 {
			continue
		}
		began := time.Now()
		for _, i := range items {
			deposits = append(deposits, i.deposit)
		}
		g.config.Board.Precheck(g.config.Codec, deposits)
		g.inbox.putChecked(items)
		if len(items) < fairBatch {
			time.Sleep(checkSpacing - time.Since(began))
		}
		g.inbox.endCheck(len(items))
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
	in.unchecked, in.checking = in.unchecked[count:], in.checking+count
	in.stirCheckers()
	return items
}

// stirCheckers wakes one if a batch is due. The caller holds mu.
func (in *inbox) stirCheckers() {
	if len(in.unchecked) >= fairBatch || len(in.unchecked) > 0 && in.checking == 0 {
		signal(in.uncheckedStirred)
	}
}

// putChecked always has room. The deposits keep the times at which they came.
func (in *inbox) putChecked(items []item) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.queues[deposits] = append(in.queues[deposits], items...)
	signal(in.stirred)
}

// endCheck follows putChecked, and lets a small batch begin.
func (in *inbox) endCheck(count int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.checking -= count
	in.stirCheckers()
}

// uncheckedWait returns for how long the oldest deposit has waited for its check. The caller holds mu.
func (in *inbox) uncheckedWait() time.Duration {
	if len(in.unchecked) == 0 {
		return 0
	}
	return time.Since(in.unchecked[0].since)
}
