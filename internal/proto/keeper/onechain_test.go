package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
)

// countersOf sums two counters of the seats of the first channel.
func countersOf(seats []*node) (sum engine.Counters) {
	for _, seat := range seats {
		c := seat.Channel(secret(1).Channel()).Status().Counters
		sum.PackedTwice, sum.Throttled = sum.PackedTwice+c.PackedTwice, sum.Throttled+c.Throttled
	}
	return sum
}

// Twelve authors write 1 MB a second together, and each stays far under its own limit.
func TestAFloodIsKeptAsItComesInOneChain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	members, text := w.followers(12), strings.Repeat("x", 2500)
	last := make([]wire.ID, len(members))
	for i := range 1200 {
		last[i%len(members)] = members[i%len(members)].send(text)
		if i%2 == 0 {
			w.run(step)
		}
	}
	w.run(300 * time.Millisecond)
	for i, id := range last {
		if !members[i].Kept(id) {
			t.Errorf("the last message of member %d is not kept", i)
		}
	}
	if sum := countersOf(w.keepers); sum.PackedTwice+sum.Throttled > 0 {
		t.Errorf("the seats count %d messages that were packed twice, and %d bundles that they turned away", sum.PackedTwice, sum.Throttled)
	}
}

// The packer's packets leave in bursts, 200 ms apart, as they do from a busy machine.
func TestASeatSoonStopsCoveringForAPackerThatIsOnlyLate(t *testing.T) {
	t.Parallel()
	w, seats, members := busyCrowd(t)
	w.hold = func(p packet) bool { return p.from == seats[0].addr && w.now%mono.Time(200*time.Millisecond) != 0 }
	w.stream(2*time.Second, members, nil)
	before := countersOf(seats).PackedTwice
	if w.stream(4*time.Second, members, nil); countersOf(seats).PackedTwice > before {
		t.Errorf("the seats count %d messages that were packed twice, after %d in the first 2 s", countersOf(seats).PackedTwice-before, before)
	}

	w.hold = nil
	w.stream(3*time.Second, members, nil)
	w.hold = func(p packet) bool { return p.to == seats[0].addr || p.from == seats[0].addr }
	if wait := w.stream(600*time.Millisecond, members, nil); wait > 300*time.Millisecond {
		t.Errorf("when the packer later stalls, a message takes %v", wait)
	}
}

// The second stall's message cites only old bundles, since its author hears nothing.
func TestASeatThatCoversAgainFollowsThePackersLastBundle(t *testing.T) {
	t.Parallel()
	w, seats, members := busyCrowd(t)
	author, others := members[0], members[1:]
	stalled := func(p packet) bool { return p.to == seats[0].addr || p.from == seats[0].addr }
	w.hold = stalled
	w.stream(400*time.Millisecond, members, nil)
	w.hold = nil
	w.stream(3*time.Second, members, nil)
	w.run(200 * time.Millisecond)
	w.hold = func(p packet) bool { return p.to == author.phone.addr }
	w.stream(500*time.Millisecond, others, nil)
	w.run(200 * time.Millisecond)

	w.hold = func(p packet) bool { return stalled(p) || p.to == author.phone.addr }
	id, second := author.send("late"), seats[1].Channel(secret(1).Channel())
	w.within(time.Second, "the cover", func() bool { return second.Had(id) })
	if heads := second.Status().Heads; heads != 1 {
		t.Errorf("the second seat's log has %d heads", heads)
	}
}

// The packer has no link to a phone, and so packs nothing. Its siblings have, and leave the deposits to it.
func TestTheMeshSoonGetsWhatAPackerWithoutLinksHasLoggedAlone(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	author := w.attached(1)
	first := w.list.Seats(secret(1).Channel())[0].Addr
	w.hold = func(p packet) bool { // the author is the first phone
		other := max(p.to.Addr().As4()[3], p.from.Addr().As4()[3])
		return (p.to == first || p.from == first) && other > author.phone.addr.Addr().As4()[3]
	}
	members := []member{author, w.invited(1), w.invited(1), w.invited(1), w.invited(1)}
	w.run(30 * time.Second)
	author.phone.Sleep(w.now)
	w.run(time.Minute)
	author.phone.Wake(w.now)
	author.keep("the first")
	chatter := func() { members[1].send("so that the mesh has a stream of its own") }
	w.stream(4*time.Second, members[:1], chatter)
	var ids []wire.ID
	w.stream(time.Second, members[1:2], func() { ids = append(ids, author.send("deposited")) })
	w.run(100 * time.Millisecond)
	for i, m := range members {
		if slices.ContainsFunc(ids, func(id wire.ID) bool { return !m.Had(id) }) || m.linked() == (i == 0) {
			t.Errorf("member %d lacks deposits after 0.1 s, or is wrongly linked (%v)", i, m.linked())
		}
	}
}
