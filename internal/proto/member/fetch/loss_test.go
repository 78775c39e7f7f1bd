package fetch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
)

// The first batch loses 6% by luck, and all others 15% at any rate.
func TestLuckyStartDoesNotHoldTheWindowDown(t *testing.T) {
	const runs = 200
	var took []float64 // round trips
	for seed := range uint64(runs) {
		var l lossLimit
		rng, count, trips := rand.New(rand.NewPCG(seed, 0)), mesh.Packets{Sent: 50, Arrived: 47}, 0.0
		l.judge(count, firstWindow)
		for window := 4.0 * firstWindow; window < 500_000; {
			if count.Sent++; rng.Float64() >= 0.15 {
				count.Arrived++
			}
			if l.judge(count, window); l.bytes > 0 {
				window = l.bytes
			} else {
				window += piece.MaxLen
			}
			trips += piece.MaxLen / window
		}
		took = append(took, trips)
	}
	if slices.Sort(took); took[runs*9/10] > 10 {
		t.Errorf("a tenth of the windows took over %.0f round trips to open", took[runs*9/10])
	}
}

// Jitter shuffles each burst, and 15% are lost at any rate.
func TestOvertakenPacketsDoNotPassForCongestion(t *testing.T) {
	const runs, burst = 200, 30
	var windows []float64
	for seed := range uint64(runs) {
		var l lossLimit
		var count mesh.Packets
		rng, window := rand.New(rand.NewPCG(seed, 0)), 60_000.0
		for range 100 {
			before := count.Sent
			for _, place := range rng.Perm(burst) {
				if rng.Float64() < 0.15 {
					continue
				}
				count = mesh.Packets{Sent: max(count.Sent, before+uint32(place)+1), Arrived: count.Arrived + 1}
				if l.judge(count, window); l.bytes > 0 {
					window = min(l.bytes, 60_000)
				}
			}
		}
		windows = append(windows, window)
	}
	if slices.Sort(windows); windows[runs/10] < 50_000 {
		t.Errorf("a tenth of the windows fell from 60,000 bytes to %.0f or less", windows[runs/10])
	}
}
