package front

import (
	"bytes"
	"math"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/latency"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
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

// A phone uploads a long message to one keeper, and asks the other two for a receipt meanwhile.
func TestADepositWithNoMessageIsNotTimed(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		keeper := fleet.Keeper{Key: wire.KeyOf(keeperKey)}
		call := rpc.DepositChainCall(wire.Secret{}, wire.Key{}, keeper, []*wire.Bundle{{ID: wire.ID{Height: 1}}}, func(bool) {})
		call.Request = append(bytes.TrimSuffix(call.Request, []byte{1, 0}), 0) // no bundle, in place of an empty one
		b.phone.Call(b.now(), call)
		b.converse(time.Second)
		(<-b.steps).Requests[0].Answer(nil)
		b.Release()
		if b.converse(time.Millisecond); b.Delays().Deposits.Seconds != 0 {
			t.Errorf("the wait for the phone's upload counts as %.3f s of the keeper's", b.Delays().Deposits.Seconds)
		}
	})
}
