package keeper_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
)

// succeed replaces a keeper, which dies, by one that the test has yet to start.
func (w *world) succeed(old fleet.Keeper, successor *node) {
	w.list = w.list.Next()
	must(0, w.list.Replace(old.Key, successor.listed()))
	must(0, w.list.Sign(operator))
	w.nodes[old.Addr.Addr().As4()[3]-1].Node = nil
	successor.wipe()
	w.within(10*time.Second, "the refill", successor.ready)
	w.run(time.Second)
}

func TestAnOldPassFindsSuccessorsAtItsAddresses(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	pass, sleeper := w.pass(fleet.Admission{Account: "app"}), w.attached(1)
	sleeper.phone.Sleep(w.now)
	for i, k := range w.keepers {
		old := k.listed()
		k.key = ed25519.NewKeyFromSeed(slices.Repeat([]byte{100 + byte(i)}, 32))
		w.succeed(old, k)
	}
	founder := w.join(2)
	must(0, founder.attach(pass))
	founder.keep("in a new channel")
	sleeper.phone.Wake(w.now)
	sleeper.keep("after a long sleep")
}

func TestAnOldPassFindsAFleetThatAnotherChannelHasFollowed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	pass, ann := w.pass(fleet.Admission{Account: "app"}), w.attached(1)
	for _, k := range w.keepers {
		w.succeed(k.listed(), w.newKeeper())
		ann.keep("meanwhile")
	}
	second := ann.phone.join(2)
	must(0, second.attach(pass))
	second.keep("in a new channel")
}

func TestAHealedKeeperSoonCountsAgain(t *testing.T) {
	t.Parallel()
	for cut := 7 * time.Second; cut < time.Minute; cut *= 2 {
		w := newWorld(t)
		ann := w.attached(1)
		w.keepers[0].cutOff = true
		w.run(cut)
		w.keepers[0].cutOff = false
		w.within(time.Second, "being ready", w.keepers[0].ready)
		w.keepers[1].cutOff = true
		ann.keep("with the healed one")
	}
}

func TestARestoredMemberWaitsForNoKeeperThatCameAndWentSinceItsBackup(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann, bob := w.attached(1), w.attached(1)
	bob.keep("before")
	w.run(time.Minute)
	backup := bob.phone.disk.Clone()
	bob.keep("after")
	for k := w.keepers[0]; len(w.keepers) < 5; k = w.keepers[len(w.keepers)-1] {
		w.succeed(k.listed(), w.newKeeper())
		ann.keep("news")
		w.run(15 * time.Second)
	}
	bob.phone.disk = backup
	bob.phone.start()
	bob.Channel = bob.phone.Channel(secret(1).Channel())
	w.within(time.Minute, "the recovery", func() bool { return bob.Recovering() != "" })
	w.within(100*time.Second, "its end", func() bool { return bob.Recovering() == "" })
}
