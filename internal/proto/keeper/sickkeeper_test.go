package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/engine"
)

// hangDisk has the keeper's next commit hang, until the function that it returns is called.
func (n *node) hangDisk() (mend func()) {
	w := n.w
	n.ownCommits = true
	n.InCommit(func() error { return nil }, func(error) {})
	w.run(step)
	commit := n.BeginCommit(w.now)
	n.BeginCommit(w.now)
	return func() {
		must(0, commit.Run())
		n.FinishCommit(w.now, commit)
		n.ownCommits = false
	}
}

// seated returns the keepers of a channel, in the order of their seats.
func (w *world) seated(room byte) (keepers []*node) {
	for _, listed := range w.list.Seats(secret(room).Channel()) {
		keepers = append(keepers, w.keepers[w.list.Index(listed.Key)])
	}
	return keepers
}

// speaks reports whether the keeper sends a packet in the next second.
func (n *node) speaks() (spoke bool) {
	n.w.drop(func(p packet) bool {
		spoke = spoke || p.from == n.addr
		return false
	})
	n.w.run(time.Second)
	return spoke
}

func TestFollowersAndMirrorsGoOnBesideAKeeperWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	for seat := range fleet.Seats {
		w := newWorld(t)
		w.addSpares(5, 2*followerMbit)
		members := w.followers(10)
		sick := w.seated(1)[seat]
		mend := sick.hangDisk()
		w.reaches(8*time.Second, members[0].keep("meanwhile"), members...)
		if w.run(8 * time.Second); sick.keeper.Status(w.now).DiskError == "" || sick.speaks() {
			t.Errorf("seat %d looks alive, or does not say why it is silent", seat)
		}
		id := members[1].send("later")
		w.reaches(time.Second, id, members...)
		mend()
		w.within(10*time.Second, "its return", func() bool { return sick.ready() && w.holders(1, id) == fleet.Seats })
	}
}

func TestPhonesCarryTheChannelBesideTwoKeepersWhoseDisksHang(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	members := w.followers(4)
	if slices.ContainsFunc(members, member.linked) {
		t.Fatal("some members have links")
	}
	w.keepers[0].hangDisk()
	w.keepers[1].hangDisk()
	w.within(10*time.Second, "their links", func() bool { return !slices.ContainsFunc(members, func(m member) bool { return !m.linked() }) })
	w.reaches(time.Second, members[0].send("meanwhile"), members...)
}

func TestAKeeperWhoseLongCommitStillEndsSyncsGoesOnAnswering(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	slow, syncs := w.keepers[0], uint64(0)
	slow.configure = func(c *engine.Config) { c.Syncs = func() uint64 { return syncs } }
	slow.start()
	w.run(time.Second)
	slow.hangDisk()
	for range 4 {
		if w.run(time.Second); !slow.speaks() || slow.keeper.Status(w.now).DiskError != "" {
			t.Fatal("a slow disk counts as stalled")
		}
		syncs++
	}
}

// The keeper's disk crawls, but it ends syncs and hears its siblings. Only its debts to them show that its silence means nothing.
func TestAKeeperThatFailsToCopyFromItsSiblingsVouchesForNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	sick := w.seated(1)[0]
	sick.configure = func(c *engine.Config) { c.Syncs = func() uint64 { return uint64(w.now) } }
	sick.start()
	w.addSpares(5, 2*followerMbit)
	members := w.followers(10)
	sick.hangDisk()
	if w.reaches(6*time.Second, members[0].keep("meanwhile"), members...); !sick.speaks() {
		t.Error("the keeper is silent")
	}
}

func TestAStatusIsNeverBothSyncedAndCatchingUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ann := w.attached(1)
	bob := fleetClientOf(ann, engine.Settings{})
	w.sleep(bob)
	ann.keep("welcome")
	bob.wakeUp(true)
	bob.visit()
	bob.Stay(w.now)
	w.within(time.Second, "a link", bob.linked)
	w.drop(func(p packet) bool { return p.to == bob.phone.addr }) // the neighbour has yet to say how far it is
	for range time.Second / 2 / step {
		if w.run(step); bob.Status().Synced && bob.Status().CatchingUp {
			t.Fatal("it is both")
		}
	}
}
