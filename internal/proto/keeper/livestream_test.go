package keeper_test

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// stream has the members send 50 messages a second in turn, and calls each, unless nil, before every message. It returns the
// longest wait of any member. A message that is still on its way at the end counts with its wait so far.
func (w *world) stream(d time.Duration, members []member, each func()) (longest time.Duration) {
	const every = 20 * time.Millisecond
	type sent struct {
		id wire.ID
		at mono.Time
	}
	var pending []sent
	for i := range int(d / every) {
		if each != nil {
			each()
		}
		pending = append(pending, sent{members[i%len(members)].send("live"), w.now})
		w.run(every)
		longest = max(longest, w.now.Sub(pending[0].at))
		pending = slices.DeleteFunc(pending, func(s sent) bool {
			return !slices.ContainsFunc(members, func(m member) bool { return !m.Had(s.id) })
		})
	}
	return longest
}

// busyCrowd returns the seats, in their order, and the followers of a busy channel that has mirrors.
func busyCrowd(t *testing.T) (w *world, seats []*node, members []member) {
	w = newWorld(t)
	w.addSpares(12, 10)
	members = w.followers(12)
	w.stream(8*time.Second, members, nil)
	for _, seat := range w.list.Seats(secret(1).Channel()) {
		seats = append(seats, w.keepers[slices.IndexFunc(w.keepers, func(k *node) bool { return k.listed() == seat })])
	}
	if slices.ContainsFunc(members, member.linked) || len(mirrorsOf(w.keepers[fleet.Seats:], secret(1).Channel())) < 3 {
		t.Fatal("some members have links, or there are too few mirrors")
	}
	return w, seats, members
}

func TestFollowersHardlyNoticeASeatThatIsShortOfCPU(t *testing.T) {
	t.Parallel()
	w, seats, members := busyCrowd(t)
	late := func() { seats[1].Waited(w.now, 300*time.Millisecond) }
	if wait := w.stream(4*time.Second, members, late); wait > 800*time.Millisecond {
		t.Errorf("as the seat becomes late, a message takes %v", wait)
	}
	if wait := w.stream(4*time.Second, members, late); wait > 200*time.Millisecond {
		t.Errorf("once its own followers have had time to move, a message takes %v", wait)
	}
}

func TestFollowersLeaveAMirrorThatIsShortOfCPU(t *testing.T) {
	t.Parallel()
	w, _, members := busyCrowd(t)
	channel := secret(1).Channel()
	mirror := slices.MaxFunc(w.keepers[fleet.Seats:], func(a, b *node) int { return a.readers(channel) - b.readers(channel) })
	before := mirror.readers(channel)
	w.stream(3*time.Second, members, func() { mirror.Waited(w.now, 300*time.Millisecond) })
	if before == 0 || mirror.readers(channel) > 0 || slices.ContainsFunc(members, member.linked) {
		t.Errorf("of its %d followers it still has %d, or some have links", before, mirror.readers(channel))
	}
}

func TestAShortSpellOfLagDoesNotSlowAFollowerDown(t *testing.T) {
	t.Parallel()
	w, _, members := busyCrowd(t)
	w.stream(200*time.Millisecond, members, func() { members[0].phone.Waited(w.now, 300*time.Millisecond) })
	if wait := w.stream(4*time.Second, members, nil); wait > 200*time.Millisecond {
		t.Errorf("a message takes %v", wait)
	}
}

func TestTheStreamGoesOnWhileThePackerStallsAndAfterwards(t *testing.T) {
	t.Parallel()
	w, seats, members := busyCrowd(t)
	w.hold = func(p packet) bool { return p.to == seats[0].addr || p.from == seats[0].addr }
	during := w.stream(600*time.Millisecond, members, nil)
	w.hold = nil
	if after := w.stream(4*time.Second, members, nil); max(during, after) > 300*time.Millisecond {
		t.Errorf("a message takes %v during the stall, and %v after it", during, after)
	}
}

func TestAMessageDoesNotWaitForTheReceiptsOfTheOneBefore(t *testing.T) {
	t.Parallel()
	w, seats, members := busyCrowd(t)
	author, others := members[0], members[1:]
	w.hold = func(p packet) bool {
		return p.to == author.phone.addr && (p.from == seats[1].addr || p.from == seats[2].addr)
	}
	var sent []wire.ID
	for range 3 {
		sent = append(sent, author.send("one of a burst"))
		w.stream(160*time.Millisecond, others, nil)
	}
	if author.Kept(sent[0]) || !others[0].Had(sent[2]) {
		t.Errorf("the first message is kept: %v, and the last has arrived: %v", author.Kept(sent[0]), others[0].Had(sent[2]))
	}
}
