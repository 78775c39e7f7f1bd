package history_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/history"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

func historyOf(chains int) (h history.Past) {
	for i := range chains {
		h.Cut.Add(wire.Chain{byte(i), byte(i >> 8)}, uint64(1+i))
	}
	h.Recent = []wire.ID{{Height: 1}, {Height: 2}}
	return h
}

// transfer downloads a cut from a cut cache, and lets tamper change or drop each page.
func transfer(want history.Past, tamper func(*frame.CutPage) bool) (got history.Past, done bool) {
	var asks, pages pacetest.Sender
	var cutCache history.CutCache
	now, peer := mono.Time(time.Second), mesh.NewPeer(0, 50*time.Millisecond)
	d := history.NewDownload(now, &asks, peer, frame.CutAtMeeting)
	for ; !d.Stalled(now); now = max(now, d.Deadline()) {
		d.Tick(now)
		for _, f := range asks.Take() {
			r := wire.NewReader(f.Data[1:])
			ask := frame.ReadAskCut(&r)
			if cutCache.Lacks(now, ask, 1) {
				cutCache.Stock(now, ask.Kind, 1, want)
			}
			cutCache.Serve(now, &pages, peer, ask, 1)
		}
		for _, f := range pages.Take() {
			r := wire.NewReader(f.Data[1:])
			if page := frame.ReadCutPage(&r); tamper(&page) {
				if got, done = d.Page(now, peer, page); done {
					return got, true
				}
			}
		}
	}
	return got, false
}

func TestCutArrivesWholeThroughLoss(t *testing.T) {
	for seed, chains := range []int{0, 1, 52, 53, 20_000} {
		rng, want := rand.New(rand.NewPCG(uint64(seed), 0)), historyOf(chains)
		got, done := transfer(want, func(*frame.CutPage) bool { return rng.Float64() > 0.3 })
		if !done || !bytes.Equal(got.Cut.Append(nil), want.Cut.Append(nil)) || !slices.Equal(got.Recent, want.Recent) {
			t.Errorf("%d chains arrive as %d; done is %v", chains, got.Cut.Len(), done)
		}
	}
}

func TestAlteredCutStalls(t *testing.T) {
	if _, done := transfer(historyOf(200), func(p *frame.CutPage) bool { p.Data[len(p.Data)-1] ^= 1; return true }); done {
		t.Error("it was taken")
	}
}

func TestNewcomerIsNeverGivenACutFromAfterItsMeeting(t *testing.T) {
	var cutCache history.CutCache
	var out pacetest.Sender
	now, ask, peer := mono.Time(time.Second), frame.AskCut{Kind: frame.CutAtMeeting}, mesh.NewPeer(0, time.Millisecond)
	cutCache.Stock(now, ask.Kind, 10, historyOf(1))
	if cutCache.Serve(now, &out, peer, ask, 9); len(out.Take()) > 0 || cutCache.Lacks(now, ask, 9) || !cutCache.Lacks(now.Add(time.Second), ask, 9) {
		t.Error("one that met earlier should wait its turn for a cut of its own")
	}
	if cutCache.Serve(now, &out, peer, ask, 11); len(out.Take()) != 1 {
		t.Error("one that met later should share this one")
	}
	if cutCache.Tick(cutCache.Deadline()); cutCache.Deadline() != mono.Never {
		t.Error("the cut is kept for ever")
	}
}
