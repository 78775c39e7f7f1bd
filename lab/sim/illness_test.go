package sim

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/lab/scenario"
)

var illDrawing = Drawing{Size: 1, Ill: true, MockCiphers: true}

func TestSeedsWithIllKeepers(t *testing.T) {
	t.Parallel()
	for seed, story := range map[int64]string{
		107: "a follower watches and follows a keeper whose syncs hang",
		34:  "an engine hangs",
		187: "an engine hangs as it starts",
		54:  "reads hang",
		360: "reads hang while a keeper opens its channels",
	} {
		t.Run(fmt.Sprint(seed, " ", story), func(t *testing.T) { trySeed(t, illDrawing, seed) })
	}
}

// followers returns a run in which six phones follow three keepers, and before whose start a test may make keepers ill.
func followers(t *testing.T) *run {
	t.Helper()
	s, err := scenario.Parse([]byte(`warmup = "10s"
		duration = "3m"
		participants = 6
		keepers = 3
		network = { loss_in = 0.0 }
		channels = [{ members = 6, rate = 0.2, keepers = 3 }]`))
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRun(s, Options{Workers: 1, MockCiphers: true, Chaos: Chaos{Mirroring: Mirroring{FollowFrom: 2}}})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *run) runFor(t *testing.T, span time.Duration) error {
	for end := r.now.Add(span); r.now < end; {
		if err := r.advance(t.Context(), min(r.now.Add(stride), end)); err != nil {
			t.Fatal(err)
		}
		if err := r.fleet.review(); err != nil {
			return err
		}
	}
	return nil
}

func TestAHungEngineAcknowledgesAndThenFallsSilent(t *testing.T) {
	t.Parallel()
	const from, lasts = 20 * time.Second, 15 * time.Second
	r := followers(t)
	k := r.fleet.keepers[0]
	k.fallIll(illness{ailment: slowEngine, from: mono.Time(from), until: mono.Time(from + lasts), each: lasts})
	sends := func(span time.Duration) bool {
		before := k.packets
		if err := r.runFor(t, span); err != nil {
			t.Fatal(err)
		}
		return k.packets > before
	}
	sends(from + time.Second/2)
	acknowledges := sends(rpc.StallAfter)
	goesOn := sends(lasts - rpc.StallAfter - time.Second)
	if returns := sends(5 * time.Second); !acknowledges || goesOn || !returns {
		t.Errorf("it sends at first: %v, after %v: %v, and once it has healed: %v", acknowledges, rpc.StallAfter, goesOn, returns)
	}
}

func TestACutDropsOnlyItsOwnPackets(t *testing.T) {
	t.Parallel()
	r := followers(t)
	ill, sibling, phone := r.fleet.keepers[0], r.fleet.keepers[1].index, 0
	ill.fallIll(illness{ailment: cutFromSiblings, from: 10, until: 20, deaf: true})
	f := &r.fleet
	if !f.cuts(sibling, ill.index, 10) || f.cuts(ill.index, sibling, 10) || f.cuts(phone, ill.index, 10) || f.cuts(sibling, ill.index, 20) {
		t.Error("a keeper that is deaf to its siblings loses other packets than theirs, or loses them afterwards")
	}
}
