package budget_test

import (
	"fmt"
	"io"
	"testing"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/budget"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/holdings/holdingstest"
	"kestrel.example/skein/internal/proto/shared/commits"
	"kestrel.example/skein/internal/store/disk"
	"kestrel.example/skein/internal/store/disk/memdisk"
)

func TestLimitHoldsOnlyOnceItIsStored(t *testing.T) {
	fs := memdisk.New()
	pipeline := commits.New(fs, disk.NoJournal{}, nil)
	d, _ := budget.LoadDisk(fs, nil, pipeline, true)
	set := func(bytes int64) (result error) {
		d.SetLimit(bytes, func() {}, func(err error) { result = err })
		commit := pipeline.Begin(0, nil)
		_ = commit.Run() // the task has its own error
		pipeline.Finish(commit)
		return result
	}
	if err := set(1000); err != nil {
		t.Fatal(err)
	}
	fs.SetHook(func(memdisk.Op, string) error { return io.ErrNoProgress })
	if err := set(5); err == nil || d.Limit() != 1000 {
		t.Fatalf("after the error %v the limit is %d", err, d.Limit())
	}
	fs.SetHook(nil)
	fs.PowerLoss(nil)
	if again, err := budget.LoadDisk(fs, nil, pipeline, true); err != nil || again.Limit() != 1000 {
		t.Fatalf("a start finds %d, %v", again.Limit(), err)
	}
	if d.Divide(0, []int64{100, 900, 700}); d.Share() != 450 || d.Due(1) || !d.Due(mono.Time(budget.ShareEvery)) {
		t.Fatalf("the two large channels get %d each", d.Share())
	}
}

func TestOnlyTheChannelsThatParkMostLoseBundles(t *testing.T) {
	var parking budget.Parking
	var graphs []*causal.Graph
	evictions := make([]int, 4)
	for i, bytes := range []int64{causal.Room / 10, causal.Room * 3 / 4, causal.Room * 3 / 4, causal.Room * 3 / 4} {
		m := holdingstest.New(t)
		account, gap := parking.Open(m.Graph, func() { evictions[i]++ }), m.Write().ID
		for n := 0; m.Graph.Used() < bytes && m.Graph.Evicted == 0; n++ {
			m.Take(wire.NewSolo(m.Channel, m.Key, wire.Nonce{}, []wire.ID{gap}, fmt.Append(make([]byte, 30_000), n)))
			parking.Charge(0, account)
		}
		graphs = append(graphs, m.Graph)
	}
	var used int64
	for _, g := range graphs {
		used += g.Used()
	}
	if evictions[0] > 0 || evictions[1] == 0 || used > 2*causal.Room*17/16 {
		t.Fatalf("they have parked %d bytes, and were cut back %v times", used, evictions)
	}
}
