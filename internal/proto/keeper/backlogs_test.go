package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// sleeperWithBacklog returns a follower that is asleep and lacks 200 KB up to last, and the mirrors that it prefers to the seats.
// Nobody can help it, since the other members are metered.
func sleeperWithBacklog(t *testing.T) (w *world, sleeper member, choices []*node, last wire.ID) {
	w = newWorld(t)
	spares, members := w.addSpares(12, 4), w.followers(12)
	for _, m := range members {
		m.phone.SetMetered(w.now, true)
	}
	mirrors := mirrorsOf(spares, secret(1).Channel())
	for _, m := range members[1:] {
		if ranked := m.ranksBeforeSeats(mirrors); len(ranked) > len(choices) {
			sleeper, choices = m, ranked
		}
	}
	if len(choices) < 5 {
		t.Fatalf("no member ranks more than %d of %d mirrors before the seats", len(choices), len(mirrors))
	}
	sleeper.phone.Sleep(w.now)
	for range 50 {
		last = members[0].keep(strings.Repeat("x", 4000))
		w.run(300 * time.Millisecond)
	}
	w.run(3 * time.Second)
	return w, sleeper, sleeper.ranksBeforeSeats(mirrorsOf(spares, secret(1).Channel())), last
}

// ranksBeforeSeats returns the mirrors that a member prefers to the two seats which do not pack, best first.
func (m member) ranksBeforeSeats(mirrors []*node) (ranked []*node) {
	w, key := m.phone.w, m.phone.Key()
	seats, keepers := w.list.Seats(secret(1).Channel()), slices.Clone(w.list.Keepers)
	rpc.SortByAffinity(keepers, key[:])
	for _, k := range keepers {
		if slices.Contains(seats[1:], k) {
			break
		}
		if n := w.keepers[w.list.Index(k.Key)]; slices.Contains(mirrors, n) {
			ranked = append(ranked, n)
		}
	}
	return ranked
}

// swamp has some keepers refuse long reads for a while.
func (w *world) swamp(d time.Duration, keepers []*node) {
	const every = 50 * time.Millisecond
	for range d / every {
		for _, k := range keepers {
			k.Waited(w.now, 600*time.Millisecond)
		}
		w.run(every)
	}
}

func TestAReaderThatThreeMirrorsRefuseSparesTheSeatsAndLaterAsksAFourth(t *testing.T) {
	t.Parallel()
	w, sleeper, choices, last := sleeperWithBacklog(t)
	w.swamp(100*time.Millisecond, choices[:3])
	sleeper.phone.Wake(w.now)
	if w.swamp(10*time.Second, choices[:3]); sleeper.Had(last) {
		t.Error("it has read its backlog from a seat")
	}
	if w.swamp(15*time.Second, choices[:3]); !sleeper.Had(last) {
		t.Error("it still waits for the same three")
	}
}

func TestAReaderThatWaitsForBusyMirrorsDoesNotLink(t *testing.T) {
	t.Parallel()
	w, sleeper, choices, last := sleeperWithBacklog(t)
	w.swamp(100*time.Millisecond, choices)
	sleeper.phone.Wake(w.now)
	for range 28 {
		if w.swamp(time.Second, choices); sleeper.linked() || sleeper.Had(last) {
			t.Fatalf("it has linked: %v, and has its backlog: %v", sleeper.linked(), sleeper.Had(last))
		}
	}
	w.reaches(10*time.Second, last, sleeper)
}

func TestALateFollowerThatIsTurnedAwayAsksEverMoreRarelyAndStillGetsNews(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.addSpares(0, followerMbit)
	members := w.followers(9)
	late, packets := members[len(members)-1], 0
	late.phone.Sleep(w.now)
	w.run(30 * time.Second)
	for _, m := range members[:len(members)-1] { // so that they take all places
		m.phone.SetMetered(w.now, true)
		m.phone.Sleep(w.now)
		m.phone.Wake(w.now)
	}
	w.run(10 * time.Second)
	lag := func(d time.Duration) {
		for range d / (50 * time.Millisecond) {
			late.phone.Waited(w.now, 200*time.Millisecond)
			w.run(50 * time.Millisecond)
		}
	}
	lag(time.Second)
	late.phone.Wake(w.now)
	lag(20 * time.Second)
	w.hold = func(p packet) bool {
		if p.from == late.phone.addr {
			packets++
		}
		return false
	}
	if lag(20 * time.Second); packets > 60 || late.linked() {
		t.Errorf("in 20 quiet seconds it has sent %d packets; it has linked: %v", packets, late.linked())
	}
	id := members[0].send("news")
	if lag(3 * time.Second); !late.Had(id) {
		t.Error("it has missed a message")
	}
}

func TestAQuietChannelGetsMirrorsWhileAnotherChannelsBacklogsFillTheLines(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	spares := w.addSpares(4, 4)
	quiet, author := w.followers(12), w.attached(2)
	var sleepers []member
	for range 36 {
		m := w.invited(2)
		m.phone.SetMetered(w.now, true)
		sleepers = append(sleepers, m)
	}
	for _, m := range slices.Concat(quiet, sleepers) {
		m.phone.Sleep(w.now)
	}
	author.phone.SetMetered(w.now, true)
	for range 300 {
		author.keep(strings.Repeat("x", 4000))
	}
	w.within(3*time.Minute, "the end of the mirrors", func() bool { return len(mirrorsOf(spares, secret(1).Channel())) == 0 })
	for _, m := range sleepers {
		m.phone.Wake(w.now)
		w.run(150 * time.Millisecond)
	}
	w.run(3 * time.Second)
	for _, m := range quiet {
		m.phone.Wake(w.now)
	}
	w.run(3 * time.Second)
	if mirrors := len(mirrorsOf(spares, secret(1).Channel())); mirrors < len(spares)-1 {
		t.Errorf("%d of %d keepers mirror the quiet channel", mirrors, len(spares))
	}
}
