package reconcile_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/reconcile"
	"kestrel.example/skein/internal/proto/shared/pace/pacetest"
)

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func TestABranchIsFoundExactlyUnderLoss(t *testing.T) {
	finished := 0
	for seed := range uint64(300) {
		rng := seeded(seed)
		size := func() int { return rng.IntN(1 << (1 + rng.IntN(12))) }
		shared := chain(rng, 0, 1+rng.Uint64N(16), 1+size())
		fork := shared[rng.IntN(len(shared))].Height
		// A stride of 0 makes siblings, which only their hashes tell apart.
		theirs, ours := chain(rng, fork+1, rng.Uint64N(4), 1+size()), chain(rng, fork, rng.Uint64N(4), size())
		got := compare(rng, 0.15*float64(seed%2), logOf(shared, ours), logOf(shared, theirs), theirs[len(theirs)-1])
		for id := range got.found {
			if !slices.Contains(theirs, id) {
				t.Fatalf("seed %d: %v is not lacking", seed, id)
			}
		}
		if len(got.found) == len(theirs) {
			finished++
		} else if seed%2 == 0 {
			t.Errorf("seed %d: %d of %d were found with no loss", seed, len(got.found), len(theirs))
		}
	}
	// A neighbour is given up after five silences in a row. The next lead begins again.
	if finished < 290 {
		t.Errorf("%d of 300 sessions finished", finished)
	}
}

func TestCostFollowsTheDifferenceAndNotTheHistory(t *testing.T) {
	rng := seeded(1)
	shared := chain(rng, 0, 2, 200_000)
	recent, old := chain(rng, 400_000, 2, 5), chain(rng, 1000, 1, 5)
	for _, branch := range [][]wire.ID{recent, old} {
		asker, server := logOf(shared), logOf(shared, branch)
		got := compare(rng, 0, asker, server, branch[4])
		if len(got.found) != 5 || got.bytes > 1000 || got.took != roundTrip || asker.read+server.read > 2000 {
			t.Errorf("%d found in %v, for %d bytes and %d IDs read", len(got.found), got.took, got.bytes, asker.read+server.read)
		}
	}
}

func TestARangeThatBothHoldMostOfIsSplitAndNotListed(t *testing.T) {
	rng := seeded(1)
	shared, branch := chain(rng, 0, 1, 20_000), chain(rng, 10_000, 250, 40)
	if got := compare(rng, 0, logOf(shared), logOf(shared, branch), branch[39]); len(got.found) != 40 || got.bytes > 40_000 {
		t.Errorf("%d found, for %d bytes", len(got.found), got.bytes)
	}
}

func TestNothingUnderTheWatermarkIsCompared(t *testing.T) {
	rng := seeded(1)
	all := chain(rng, 0, 1, 5000)
	asker := logOf(all[4000:4900])
	asker.watermark = all[4000].Height
	if got := compare(rng, 0, asker, logOf(all), all[4999]); len(got.found) != 100 {
		t.Errorf("%d found", len(got.found))
	}
}

// asked runs the reconciler until a time, and returns whom it has sent comparisons to.
func asked(r *reconcile.Reconciler, out *pacetest.Sender, until time.Duration) (to []*mesh.Peer) {
	for now := mono.Time(0); r.Deadline() <= mono.Time(until); r.Tick(now) {
		now = max(now, r.Deadline())
	}
	for _, f := range out.Take() {
		to = append(to, f.To)
	}
	return slices.Compact(to)
}

func TestSilentNeighbourMakesWayForTheNext(t *testing.T) {
	var out pacetest.Sender
	r, silent, next := reconcile.New(&out, logOf()), mesh.NewPeer(0, roundTrip), mesh.NewPeer(1, roundTrip)
	r.Lead(silent, wire.ID{Height: 1 << 50})
	r.Lead(next, wire.ID{Height: 9})
	if to := asked(r, &out, 500*time.Millisecond); !slices.Equal(to, []*mesh.Peer{silent, next}) {
		t.Error("each should have been asked in turn:", to)
	}
	if asked(r, &out, time.Hour); r.Deadline() != mono.Never {
		t.Error("it should give up")
	}
}

func TestNeighbourThatKeepsWhatFollowsTheLogGoesFirst(t *testing.T) {
	var out pacetest.Sender
	asker, trimmed, keeper := logOf(), mesh.NewPeer(0, roundTrip), mesh.NewPeer(1, roundTrip)
	r := reconcile.New(&out, asker)
	r.SetFloor(trimmed, 500)
	r.Lead(trimmed, wire.ID{Height: 900})
	asked(r, &out, 0)
	asker.explained = true
	r.Lead(trimmed, wire.ID{Height: 901})
	r.Lead(keeper, wire.ID{Height: 900})
	if to := asked(r, &out, 0); !slices.Equal(to, []*mesh.Peer{keeper}) {
		t.Error("the session should make way at once:", to)
	}
}

func TestSessionsThatListNothingNewAreSpacedOut(t *testing.T) {
	var out pacetest.Sender
	r, peer, sessions := reconcile.New(&out, logOf()), mesh.NewPeer(0, roundTrip), 0
	for now := mono.Time(0); now < mono.Time(10*time.Second); now = now.Add(time.Millisecond) {
		r.Lead(peer, wire.ID{Height: 9})
		if r.Tick(now); len(out.Take()) > 0 {
			sessions++
			r.Verdict(now, peer, frame.Verdict{Span: frame.Span{To: wire.ID{Height: 10}}})
		}
	}
	if sessions < 10 || sessions > 70 {
		t.Errorf("%d sessions in 10 s", sessions)
	}
}

func TestListingWaitsWhileTheQueueIsFull(t *testing.T) {
	var out pacetest.Sender
	asker := &log{full: true}
	r := reconcile.New(&out, asker)
	r.Lead(mesh.NewPeer(0, roundTrip), wire.ID{Height: 9})
	if to := asked(r, &out, time.Second); len(to) > 0 {
		t.Error("it asked with a full queue")
	}
	if asker.full = false; r.Deadline() != 0 {
		t.Error("it should go on at once")
	}
}

func TestOneNeighbourCannotMakeAMemberScanWithoutEnd(t *testing.T) {
	var out pacetest.Sender
	server, peer := logOf(chain(seeded(1), 0, 1, 100_000)), mesh.NewPeer(0, roundTrip)
	r := reconcile.New(&out, server)
	everything := frame.Range{Span: frame.Span{To: wire.ID{Height: 1 << 40}}, Count: frame.MaxCount}
	for range 1000 {
		r.Compare(0, peer, frame.Compare{Pages: 1, Ranges: slices.Repeat([]frame.Range{everything}, frame.MaxRanges)})
	}
	if server.read > 300_000 || r.OverQuota == 0 {
		t.Errorf("%d IDs were read", server.read)
	}
}
