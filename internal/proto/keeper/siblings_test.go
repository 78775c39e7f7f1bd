package keeper_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/session"
)

// impair drops a share of all packets, and delays the others.
func (w *world) impair(seed uint64, loss float64, delay time.Duration) {
	random, due := rand.New(rand.NewPCG(seed, 0)), map[*byte]mono.Time{}
	w.hold = func(p packet) bool {
		if _, known := due[&p.data[0]]; !known {
			due[&p.data[0]] = w.now.Add(delay)
			if random.Float64() < loss {
				p.data[0] = 0 // no packet begins so
			}
		}
		return due[&p.data[0]] > w.now
	}
}

func TestKeepersStayInformedThoughMostOfTheirPacketsAreLost(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0.5, 0.8, 0.9} {
		informed, samples := 0, 0
		for seed := range uint64(3) {
			w := newWorld(t)
			channel := w.crowded()
			w.impair(seed, loss, 100*time.Millisecond)
			for range 60 {
				w.run(time.Second)
				for _, k := range w.keepers {
					if samples++; k.keeper.Informed(channel) {
						informed++
					}
				}
			}
		}
		if informed < samples*3/4 {
			t.Errorf("at %.0f%% loss a keeper is informed for %d of %d seconds", 100*loss, informed, samples)
		}
	}
}

// hangSessions has the present sessions pass only requests and acknowledgements.
func (w *world) hangSessions() {
	const longestAck = 50
	hung := map[string]bool{}
	w.drop(func(p packet) bool {
		hung[string(p.data[1:9])] = true
		return false
	})
	w.run(time.Second)
	w.drop(func(p packet) bool {
		return hung[string(p.data[1:9])] && !session.ForServer(p.data) && len(p.data) > longestAck
	})
}

func TestAPollThatHangsInALiveSessionIsReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	channel, k := w.crowded(), w.keepers[0].keeper
	w.hangSessions()
	w.run(3 * time.Second)
	late := k.Status(w.now).SilentSessions
	for _, part := range []string{"sibling: true", "poll out for 2.", "window 64", "segments in flight", "arriving: "} {
		if len(late) != 2 || !strings.Contains(late[0], part) {
			t.Errorf("the status lacks %q: %q", part, late)
		}
	}
	w.run(3 * time.Second)
	if status := k.Status(w.now); !k.Informed(channel) || status.PollsReplaced != 2 || len(status.SilentSessions) > 0 {
		t.Errorf("informed: %v; %+v", k.Informed(channel), status)
	}
}

func TestAPollThatIsOnlySlowGetsItsAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	channel, k := w.crowded(), w.keepers[0]
	w.impair(1, 0, 2500*time.Millisecond)
	k.wipe()
	w.within(3*time.Minute, "the channel's copy", func() bool { return k.Channel(channel) != nil })
}

// Under load, some work is often due for seconds before it can be done. A keeper that took that for a pause would hang up on its whole fleet.
func TestAKeeperThatTakesInputsHasNotBeenFrozen(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	k := w.keepers[0]
	for range 50 {
		w.now = w.now.Add(100 * time.Millisecond)
		k.Receive(w.now, w.keepers[1].addr, []byte{0})
	}
	if pauses := k.keeper.Status(w.now).Pauses; pauses != 0 {
		t.Errorf("with its timers late, it has found %d pauses", pauses)
	}
	w.now = w.now.Add(3 * time.Second)
	k.Tick(w.now)
	if pauses := k.keeper.Status(w.now).Pauses; pauses != 1 {
		t.Errorf("after a real pause it has found %d", pauses)
	}
}
