package sim

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/lab/scenario"
)

// As long as the members stay linked, they take the processor from the keepers, and the backlog is not packed.
func TestACrowdThatWasStarvedWithItsKeepersMakesWayForThem(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`
		seed = 1
		warmup = "25s"
		duration = "20s"
		settle = "40s"
		participants = 130
		keepers = 3
		introducers = 1
		network = { loss_in = [0.10, 0.20], delay = ["10ms", "30ms"], jitter = "10ms", nat = 0.8 }
		sleep = { share = 0.9, look_every = "20m", cold_share = 0.5 }
		channels = [{ members = [130, 130], rate = [200.0, 200.0], author_skew = 0.5, keepers = 3 }]`))
	if err != nil {
		t.Fatal(err)
	}
	s.Seed += *seedOffset
	r, err := newRun(s, Options{Workers: 1, MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	const packet = 70 * time.Microsecond
	shareProcessor(t, r, 0, s.Start())
	shareProcessor(t, r, 6*packet, s.End())
	shareProcessor(t, r, packet, s.Deadline())
	logged := r.fleet.keepers[0].node.Channel(r.rooms[0].id).End().Index
	if t.Log(logged); logged < 500 {
		t.Errorf("a keeper has logged %d messages", logged)
	}
}

// shareProcessor runs all nodes on one that takes so long for a packet. Each is the slower, the more have lately been at work.
func shareProcessor(t *testing.T, r *run, packet time.Duration, until mono.Time) {
	t.Helper()
	var nodes []*phone
	for _, m := range r.members {
		nodes = append(nodes, &m.phone)
	}
	for _, k := range r.fleet.keepers {
		nodes = append(nodes, &k.phone)
	}
	for ctx, working := budgeted(t), 0.0; r.now < until; working *= 0.75 {
		for _, p := range nodes {
			if p.clock > r.now {
				working += 0.25
			}
		}
		for _, p := range nodes {
			p.cost.Packet = time.Duration(max(1, working) * float64(packet))
		}
		if err := r.advance(ctx, r.now.Add(50*time.Millisecond)); err != nil {
			t.Fatal(err)
		}
	}
}
