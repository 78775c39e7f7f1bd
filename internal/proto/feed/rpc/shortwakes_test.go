package rpc

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// The look, one read and the inquiry take a round trip each.
func TestExpiredHeadsAreDeniedAfterOneRead(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	head := bob.chain(1, 10)[0].ID
	for _, k := range w.keepers {
		k.heads = []wire.ID{head}
	}
	bob.look()
	w.within(4, "the denial", func() bool { return slices.Contains(bob.client.Denied(), head) })
}

func TestAWakeRemembersThatTheKeepersLackTheChannel(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	lost := true
	for _, k := range w.keepers {
		serve := k.endpoint.Handler
		k.endpoint.Handler = func(now mono.Time, r session.Request) {
			if lost {
				r.Answer(standing{refusal: fleet.NoTicket}.append(nil))
			} else {
				serve(now, r)
			}
		}
	}
	if bob.wakeCold(time.Second); !bob.thin.Unserved {
		t.Error("the next wake would wait for the keepers before it links")
	}
	lost = false
	if bob.wakeCold(time.Second); bob.thin.Unserved {
		t.Error("the keepers have ended a look, and the next wake would still link")
	}
}

func TestALookInANewTunnelHasAllItsPatience(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	bob.dead = true
	ended := bob.look()
	w.run(patience, nil)
	bob.dead = false
	bob.client.Restart(w.now)
	bob.endpoint.HangUp(w.now)
	if w.step(); bob.client.Stuck() || len(bob.client.rounds) != 1 {
		t.Errorf("stuck is %v, and %d looks are under way", bob.client.Stuck(), len(bob.client.rounds))
	}
	w.within(1, "the look", ended)
}

// The loans wait for a message that nobody has, so they are parked, and the keepers go on offering them. A wake brings one page.
func TestShortWakesGetThroughLoansThatAreParked(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob, got := w.phone(), w.phone(), map[wire.ID]bool{}
	give(ann.chain(40, 1000), ann)
	for _, k := range w.keepers {
		k.heads = ann.heads // they have expired
	}
	bob.client = New(bob.client.Config, parking{bob, got}, w.list)
	bob.wake(time.Second)
	ann.wake(3 * time.Second)
	for range 20 {
		bob.wake(5 * trip / 2)
	}
	if len(got) < len(ann.log) {
		t.Errorf("Bob has been sent %d of %d messages", len(got), len(ann.log))
	}
}

// parking is a phone that notes what it takes, and logs nothing.
type parking struct {
	*node
	got map[wire.ID]bool
}

func (p parking) Take(_ wire.Key, raws [][]byte, done func(mono.Time)) {
	for _, raw := range raws {
		if b, err := wire.Parse(channel, raw); err == nil {
			p.got[b.ID] = true
		}
	}
	done(p.w.now)
}

// Bob has logged the long message first, and the keepers nearly last. It takes 10 s to cross his line.
func TestShortWakesGetPastALongBundleThatTheReaderHas(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := w.phone(), w.phone()
	ann.client.Sleep(w.now)
	long, others := ann.chain(1, 60_000), ann.chain(50, 10)
	give(long, ann, bob)
	reply := ann.chain(1, 10)
	give(slices.Concat(reply, others), ann, bob)
	news := ann.chain(1, 10)
	give(slices.Concat(others, long, reply, news), w.keepers...)
	bob.downlink = 6000
	bob.startUntilItHas(news[0].ID)
}

func TestAClientLinksIfItsKeepersSendATrickleButNotIfItsLineDoes(t *testing.T) {
	for _, c := range []struct{ budget, downlink int }{{800, 0}, {4000, 0}, {0, 4000}, {0, 5000}, {0, 8000}} {
		w := newWorld(t, 1)
		bob := w.phone()
		give(bob.chain(200, 300), w.keepers...)
		for _, k := range w.keepers {
			k.endpoint.SetBudget(float64(cmp.Or(c.budget, 1e9)))
		}
		bob.downlink = c.downlink
		if bob.wakeCold(5 * time.Second); bob.thin.Unserved != (c.budget > 0) {
			t.Errorf("at %+v bytes a second, the next wake links: %v", c, bob.thin.Unserved)
		}
	}
}

func TestAGapDoesNotKeepAMemberUnserved(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	bob.thin.Unserved = true
	expired := bob.chain(1, 10)[0].ID
	for _, k := range w.keepers {
		k.heads = []wire.ID{expired}
	}
	if bob.wakeCold(time.Second); bob.thin.Unserved {
		t.Error("each wake would link, however long the search for the gap has been in vain")
	}
}

func TestSilentKeepersAreRememberedOnlyIfANeighbourAnswers(t *testing.T) {
	w := newWorld(t, 1)
	bob := w.phone()
	for _, k := range w.keepers {
		k.dead = true
	}
	bob.look()
	if w.run(patience, nil); bob.thin.Unserved {
		t.Error("his own line may be down, and the next wake would link")
	}
	if bob.client.HasNeighbour(); !bob.thin.Unserved {
		t.Error("the next wake would wait for the keepers before it links")
	}
}

func TestSilentKeepersCountAsDenyingOnlyIfANeighbourAnswers(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := w.sleeper(nil), w.phone()
	for _, k := range w.keepers {
		k.dead = true
	}
	give(ann.chain(2, 10)[1:], bob)
	bob.look()
	if w.run(2*time.Second, nil); len(bob.client.Denied()) > 0 {
		t.Error("his own line may be down, and he would search for what the keepers have")
	}
	bob.client.HasNeighbour()
	if w.run(time.Second, nil); len(bob.client.Denied()) != 1 {
		t.Error("a wake of 3 s ends before he begins to search")
	}
}

func TestAGapFromAnEarlierWakeIsAskedForBeforeAnyKeeperHasAnswered(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := w.sleeper(nil), w.sleeper(nil)
	give(ann.chain(2, 10)[1:], bob)
	bob.client.Wake(w.now)
	bob.look()
	if w.run(trip/2, nil); bob.client.doubt == nil {
		t.Error("the question waits for the look and a read")
	}
	if w.run(2*trip, nil); len(bob.client.Denied()) != 1 {
		t.Error("the gap is not denied, so he does not search for it")
	}
}

// The keepers have had no room for Ann's messages, and Bob has parked every second one.
func TestGapsThatOutlastAWakeAreDeniedTogether(t *testing.T) {
	w := newWorld(t, 1)
	ann, bob := w.sleeper(nil), w.sleeper(nil)
	chain := ann.chain(40, 10)
	for i := 1; i < len(chain)-1; i += 2 {
		give(chain[i:i+1], bob)
	}
	for _, k := range w.keepers {
		k.summons.Unkept = []wire.ID{chain[len(chain)-1].ID}
	}
	bob.wake(time.Second)
	if bob.wake(time.Second); len(bob.client.Denied()) < len(bob.Gaps()) {
		t.Errorf("%d of %d gaps are denied", len(bob.client.Denied()), len(bob.Gaps()))
	}
}
