package main

import (
	"math"
	"testing"
	"time"

	"kestrel.example/skein/lab/report"
)

func TestSummaryOfARun(t *testing.T) {
	const progress = `  15 s  sending   11 of 11 phones up, 100 sent, 0 unconfirmed, 700 read
  20 s  settling  11 of 11 phones up, 100 sent, 0 unconfirmed, 1050 read
`
	const allRead = "  25 s  settling  11 of 11 phones up, 100 sent, 0 unconfirmed, 1100 read\n  30 s  settling  1100 read\n"
	w := workload{phones: 11, warmup: 5 * time.Second, duration: 10 * time.Second}
	r := report.Report{Sent: 100, Deliveries: 1000, OfferedPerS: 10, GoodputPerS: 5}
	for _, text := range []string{progress, progress + allRead} {
		if got := w.summarise(r, text); got.offered != 100 || got.goodput != 55 || got.backlog != 450 || got.drain != 10 {
			t.Errorf("offered %v, goodput %v, backlog %v, drain %v", got.offered, got.goodput, got.backlog, got.drain)
		}
	}
	r.Deliveries, r.Promises.Lost = 900, 100
	if got := w.summarise(r, progress); !math.IsInf(got.drain, 1) || got.backlog != 450 {
		t.Errorf("with losses: backlog %v, drain %v", got.backlog, got.drain)
	}
}
