package introducer

import (
	"slices"
	"testing"

	"kestrel.example/skein/internal/net/link"
)

func TestRostersNameTheLatestThatHaveLeftUntilTheyReturn(t *testing.T) {
	b := newBench(t)
	expect := func(what string, want ...link.MemberID) {
		t.Helper()
		if got := b.enrol(addrOf(100), 100, 1).Departed; !slices.Equal(got, want) {
			t.Fatalf("%s: %v, want %v", what, got, want)
		}
	}
	leave := func(id int, w Withdraw) {
		b.enrol(addrOf(id), id, 1)
		w.Member = link.MemberID(id)
		b.Receive(b.now, addrOf(id), w.Append(nil))
	}
	leave(1, Withdraw{})
	leave(2, Withdraw{Deleted: true, Nonce: 9})
	expect("after a pause, and a stranger's word")
	for id := 1; id <= maxDeparted+1; id++ {
		leave(id, Withdraw{Deleted: true})
	}
	b.now = b.now.Add(2 * sweepEvery)
	b.Tick(b.now)
	expect("after a sweep", 2, 3, 4, 5, 6, 7, 8, 9)
	b.enrol(addrOf(5), 5, 1)
	expect("after one has joined again", 2, 3, 4, 6, 7, 8, 9)
	b.now = b.now.Add(2 * MemberLife)
	b.Tick(b.now)
	if len(b.table.departed) > 0 {
		t.Error("an empty topic is remembered")
	}
}
