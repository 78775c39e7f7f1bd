package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/engine"
)

func (w *world) killFleet() {
	for _, k := range w.keepers {
		k.Node = nil
	}
}

func (w *world) restartFleet() {
	for _, k := range w.keepers {
		k.start()
		k.SetKeeperUplink(100)
	}
	w.takeAllForLarge()
}

func (w *world) isKeeper(p packet) (from, to bool) {
	for _, k := range w.keepers {
		from, to = from || p.from == k.addr, to || p.to == k.addr
	}
	return from, to
}

// The keepers answer calls and say that they have room, but their feed brings nothing.
func TestMembersKeepTheMeshUntilAFleetThatHasReturnedDelivers(t *testing.T) {
	t.Parallel()
	w, _, members := busyCrowd(t)
	w.killFleet()
	w.stream(5*time.Second, members, nil)
	w.drop(func(p packet) bool {
		from, to := w.isKeeper(p)
		return from && !to && session.Owns(p.data) && len(p.data) > 500
	})
	w.restartFleet()
	long := func() { members[0].send(strings.Repeat("x", 500)) }
	if wait := w.stream(14*time.Second, members, long); wait > time.Second {
		t.Errorf("a message takes %v", wait)
	}

	w.hold = nil
	for end := w.now.Add(time.Minute); slices.ContainsFunc(members, member.linked); {
		if wait := w.stream(2*time.Second, members, nil); wait > time.Second || w.now > end {
			t.Fatalf("once the feed works, a message takes %v, or some members stay in the mesh", wait)
		}
	}
}

// A sleeper wakes as the fleet returns, and deposits messages that cite the seats' old heads.
func TestSeatsThatReturnPackNothingFarUnderTheStream(t *testing.T) {
	t.Parallel()
	w, seats, members := busyCrowd(t)
	sleeper, members := members[0], members[1:]
	sleeper.phone.Sleep(w.now)
	w.killFleet()
	w.stream(10*time.Second, members, nil)
	w.drop(func(p packet) bool { // the seats hear of the stream, and get none of its history
		from, to := w.isKeeper(p)
		return to && !from && p.from != sleeper.phone.addr && len(p.data) > 400
	})
	w.restartFleet()
	w.stream(time.Second, members, nil)
	packed, top := 0, members[0].send("top").Height
	for _, seat := range seats {
		seat.onEvent = func(e engine.Event) {
			if e.Kind == engine.Published && !e.Bundle.Solo() && e.ID.Height < top {
				packed++
			}
		}
	}
	sleeper.phone.Wake(w.now)
	if w.stream(3*time.Second, members, func() { sleeper.send("late") }); packed > 0 {
		t.Errorf("the seats have packed %d bundles under the stream", packed)
	}
	w.hold = nil
	w.stream(3*time.Second, members, nil)
	w.reaches(time.Second, sleeper.keep("last"), members...)
}

func TestFollowersHaveANewCarrierSoonAfterTheFleetDies(t *testing.T) {
	t.Parallel()
	w, _, members := busyCrowd(t)
	var last []packet
	w.hold = func(p packet) bool {
		if from, _ := w.isKeeper(p); from {
			last = append(last, packet{p.from, p.to, slices.Clone(p.data)})
		}
		return false
	}
	w.stream(100*time.Millisecond, members, nil)
	w.hold = nil
	w.killFleet()
	w.run(150 * time.Millisecond)
	w.flying = append(w.flying, last...) // these bring no new bytes, as parity that is late would not
	if wait := w.stream(4*time.Second, members, nil); wait > 1100*time.Millisecond {
		t.Errorf("a message takes %v", wait)
	}
}

func TestAFollowerWhoseOwnLineWasDownGoesBackToTheFeed(t *testing.T) {
	t.Parallel()
	w, _, members := busyCrowd(t)
	reader := members[0]
	reader.phone.cutOff = true
	w.stream(time.Second, members[1:], nil)
	reader.phone.cutOff = false
	if w.stream(2500*time.Millisecond, members, nil); slices.ContainsFunc(members, member.linked) {
		t.Error("some members have links")
	}
}

// The fleet's uplinks are so full that only short packets get through, and no bundle.
func TestFollowersDoNotTakeAFleetThatIsJammedForDead(t *testing.T) {
	t.Parallel()
	w, _, members := busyCrowd(t)
	w.drop(func(p packet) bool {
		from, to := w.isKeeper(p)
		return from && !to && len(p.data) > 300
	})
	w.stream(2*time.Second, members, func() {
		members[0].send(strings.Repeat("x", 2000))
		if slices.ContainsFunc(members, member.linked) {
			t.Fatal("a member has linked")
		}
	})
}

// Authors return with long outboxes, and tell the seats how high those reach. Their uplinks pass none of it.
func TestSeatsThatLackOnlyAnOutboxGoOnPacking(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	members := []member{w.attached(1), w.invited(1), w.invited(1), w.invited(1), w.invited(1), w.invited(1)}
	for _, m := range members {
		m.phone.Sleep(w.now)
	}
	authors, members := members[:3], members[3:]
	for _, author := range authors {
		for range 1000 {
			author.send("offline")
		}
	}
	w.run(5 * time.Second)
	for _, m := range members {
		m.phone.Wake(w.now)
	}
	w.stream(2*time.Second, members, nil)
	w.drop(func(p packet) bool {
		return len(p.data) > 300 && slices.ContainsFunc(authors, func(m member) bool { return m.phone.addr == p.from })
	})
	for _, author := range authors {
		author.phone.Wake(w.now)
		author.Stay(w.now)
	}
	if wait := w.stream(5*time.Second, members, nil); wait > time.Second {
		t.Errorf("a message takes %v", wait)
	}
}

// To seats that have only been out of reach, the mesh looks like authors that have elected a carrier for their outboxes.
func TestSeatsThatHaveNotRestartedKeepWhatTheyAreBrought(t *testing.T) {
	t.Parallel()
	w, _, members := busyCrowd(t)
	sleeper, members := members[0], members[1:]
	sleeper.phone.Sleep(w.now)
	longest := 0
	w.drop(func(p packet) bool {
		from, to := w.isKeeper(p)
		return from != to && p.from != sleeper.phone.addr && (longest == 0 || to && len(p.data) > longest)
	})
	w.stream(5*time.Second, members, nil)
	longest = 400
	w.stream(2*time.Second, members, nil)
	sleeper.phone.Wake(w.now)
	chatter := func() { sleeper.send("late") }
	w.stream(time.Second, members, chatter)
	id := sleeper.send("last")
	if w.stream(500*time.Millisecond, members, chatter); !sleeper.Kept(id) {
		t.Error("the message is not kept")
	}
}
