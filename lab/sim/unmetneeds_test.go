package sim

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/long"
	"kestrel.example/skein/lab/scenario"
)

var briefWakers = flag.Int("wakers", 400, "how many phones the tests of needs that cannot be met have")

// crowdCost is what a channel of brief wakers does in its last minute.
type crowdCost struct {
	// linked is the share of the time that a sleeper which is awake has links.
	linked     float64
	keeperMbit float64
	// behind is how many messages the sleepers lack, as a median, a second into a wake. The measure is the longest log 10 s before.
	behind uint64
}

// troubledCrowd plays five minutes, of which trouble lasts for all but the first 10 s.
func troubledCrowd(t *testing.T, faults string, trouble func(*run)) (cost crowdCost) {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `warmup = "80s"
		duration = "5m"
		participants = %[1]d
		keepers = 3
		network = { nat = 0.9, symmetric_nat = 0.25 }
		sleep = { share = 0.99, look_every = "1m", awake_for = ["2s", "5s"], cold_share = 0.5 }
		channels = [{ members = %[1]d, rate = 0.2, keepers = 3 }]
		%s`, *briefWakers, faults))
	if err != nil {
		t.Fatal(err)
	}
	s.Seed += *seedOffset
	r, err := newRun(s, Options{MockCiphers: true})
	if err != nil {
		t.Fatal(err)
	}
	var longest, behind []uint64
	var awake, linked, before float64
	for r.now < s.End() {
		if advance(t, r, r.now.Add(time.Second)); r.now == s.Start().Add(10*time.Second) {
			trouble(r)
		}
		if err := r.fleet.review(); err != nil {
			t.Fatal(err)
		}
		counts, uploaded := r.now > s.End().Add(-time.Minute), 0.0
		for _, k := range r.fleet.keepers {
			uploaded += float64(k.uploaded)
		}
		if cost.keeperMbit = (uploaded - before) * 8e-6 / 60 / fleet.Seats; !counts {
			before = uploaded
		}
		longest = append(longest, 0)
		for _, m := range r.members {
			if m.node == nil || m.node.Asleep() || m.seats[0].channel == nil {
				continue
			}
			c := m.seats[0].channel
			longest[len(longest)-1] = max(longest[len(longest)-1], c.End().Index)
			if counts && m.sleeper != nil && r.now.Sub(m.sleeper.wokeAt) > time.Second {
				awake, linked = awake+1, linked+float64(min(1, len(c.Status().Neighbours)))
				behind = append(behind, max(longest[len(longest)-10], c.End().Index)-c.End().Index)
			}
		}
	}
	slices.Sort(behind)
	cost.linked, cost.behind = linked/awake, behind[len(behind)/2]
	t.Logf("%+v, of %d messages", cost, longest[len(longest)-1])
	return cost
}

func (f *keeperFleet) setPolicy(policy fleet.Policy) {
	f.list = f.list.Next()
	if f.list.Policy = policy; f.list.Sign(f.run.plan.Operator()) != nil {
		panic("the list cannot be signed")
	}
}

// digHole has the keepers log a message that follows one which nobody has.
func (f *keeperFleet) digHole() {
	room, author := f.run.rooms[0].id, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	lost := wire.NewSolo(room, author, wire.Nonce{1}, nil, []byte("lost"))
	next := wire.NewSolo(room, author, wire.Nonce{2}, []wire.ID{lost.ID}, []byte("next"))
	for _, k := range f.keepers {
		k.at(max(k.clock, f.run.now), func(mono.Time) {
			c := k.node.Channel(room)
			c.TakeExpired(lost.ID)
			c.TakeFromSibling(wire.Key{}, [][]byte{next.Raw})
			k.node.Tick(k.mono())
			k.settle()
		})
	}
}

func TestNeedsThatCannotBeMetDoNotJamACrowdOfSleepers(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		name, faults string
		trouble      func(*run)
		most         crowdCost
	}{
		{"none", "", func(*run) {}, crowdCost{0.1, 1, 0}},
		{"vanished", `faults = [{ kind = "vanish", at = "10s", share = 0.05 }]`, func(*run) {}, crowdCost{0.1, 1, 0}},
		{"hole", "", func(r *run) { r.fleet.digHole() }, crowdCost{1, 5, 0}},
		{"quota", "", func(r *run) { r.fleet.setPolicy(fleet.Policy{ChannelBytes: 1}) }, crowdCost{1, 5, 5}},
		{"expiry", "", func(r *run) { r.fleet.setPolicy(fleet.Policy{RetainAge: 30 * time.Second}) }, crowdCost{1, 5, 5}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if got := troubledCrowd(t, c.faults, c.trouble); got.linked > c.most.linked || got.keeperMbit > c.most.keeperMbit || got.behind > c.most.behind {
				t.Errorf("%+v, want at most %+v", got, c.most)
			}
		})
	}
}
