package keeper_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/feed/push"
)

// healthy is the part of /healthz that a restart can affect.
func (n *node) healthy() bool {
	status := n.keeper.Status(n.w.now)
	return n.ready() && !status.Unconfirmed && status.PushesResuming == 0
}

// With loss, a keeper's polls may get through before its questions about pushes do. Once it is healthy it must need neither sibling,
// so the test restarts both at once.
func TestAHealthyKeeperKnowsWhatWasPushedBeforeItsRestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		w, random := newPushWorld(t), rand.New(rand.NewPCG(seed, 0))
		w.pushedWithin(time.Second, w.ann.keep("news"))
		w.bob.glance()
		w.run(3 * time.Second)
		w.hold = func(p packet) bool {
			if random.Float64() < 0.2 {
				clear(p.data)
			}
			return false
		}
		seats := random.Perm(len(w.seats))
		w.seats[seats[0]].start()
		w.within(time.Minute, "the keeper's health", w.seats[seats[0]].healthy)
		w.seats[seats[1]].start()
		w.seats[seats[2]].start()
		if w.run(30 * time.Second); w.posts != 1 {
			t.Errorf("with the seed %d, restarts of %v make it %d posts", seed, seats, w.posts)
		}
	}
}

func TestAKeeperIsHealthySoonThoughAPushKeepsFailing(t *testing.T) {
	t.Parallel()
	for seat := range 3 {
		w := newPushWorld(t)
		w.outcomes["bob"] = push.Later
		w.ann.keep("news")
		w.run(5 * time.Second)
		w.seats[seat].start()
		w.within(15*time.Second, "the keeper's health", w.seats[seat].healthy)
	}
}
