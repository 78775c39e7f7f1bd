package introducer

import (
	"encoding/hex"
	"slices"
	"testing"

	"kestrel.example/skein/internal/net/link"
)

func TestWithdrawnMemberGivesWayUntilItRegistersAgain(t *testing.T) {
	b := newBench(t)
	b.enrol(addrOf(2), 2, 1)
	m := Register{Topic: link.Topic{1}, Member: 1, Nonce: 7, Reach: link.Public}
	m.Cookie = b.ask(addrOf(1), m).Cookie
	rank := b.ask(addrOf(1), m).Rank
	// It is public, and so comes first otherwise. A recovery must hear of it either way, so it is never silent.
	expect := func(what string, first link.MemberID) {
		t.Helper()
		got := b.enrol(addrOf(3), 3, 1)
		if len(got.Others) != 2 || got.Others[0].ID != first || got.Silent != 0 {
			t.Fatalf("%s: %+v", what, got)
		}
	}
	packet := Withdraw{Member: 1, Nonce: 7}.Append(nil)
	if got := hex.EncodeToString(packet); got != "20"+"0000000000000007"+"00"+"0000000000000001" {
		t.Errorf("the packet is %s", got)
	}
	b.Receive(b.now, addrOf(4), packet)
	b.Receive(b.now, addrOf(1), packet[:len(packet)-1])
	expect("after a stranger's word, and a short packet", 1)
	b.Receive(b.now, addrOf(1), packet)
	expect("withdrawn", 2)
	if m.Nonce++; b.ask(addrOf(1), m).Rank != rank {
		t.Error("it has lost its rank")
	}
	b.Receive(b.now, addrOf(1), packet)
	expect("registered again, before a late copy", 1)
}

func TestEachRosterLeadsToAMemberThatHasNotWithdrawnAndNamesTheOthersToo(t *testing.T) {
	for _, count := range []int{10, 200} {
		b := newBench(t)
		for id := 1; id <= count; id++ {
			if b.enrol(addrOf(id), id, 1); id != 5 {
				b.Receive(b.now, addrOf(id), Withdraw{Member: link.MemberID(id)}.Append(nil))
			}
		}
		for range 20 {
			got := b.enrol(addrOf(count+1), count+1, 1)
			if len(got.Others) != rosterHalf || got.Others[0].ID != 5 || got.Silent != 0 || slices.Contains(got.Others[1:], got.Others[0]) {
				t.Fatalf("of %d members: %+v", count, got)
			}
		}
	}
}

func TestDeletedMemberIsInNoRosterAndIsAnswered(t *testing.T) {
	b := newBench(t)
	b.enrol(addrOf(2), 2, 1)
	m := Register{Topic: link.Topic{1}, Member: 1, Nonce: 7}
	m.Cookie = b.ask(addrOf(1), m).Cookie
	b.ask(addrOf(1), m)
	// It has moved since. A word with the wrong nonce is answered too, since it may repeat one that has had its effect.
	for _, c := range []struct{ nonce, named uint64 }{{6, 2}, {7, 1}, {7, 1}} {
		packet := Withdraw{Member: 1, Nonce: c.nonce, Deleted: true}.Append(nil)
		b.Receive(b.now, addrOf(9), packet)
		if nonce, err := ParseDeleted(b.last); err != nil || nonce != c.nonce || b.to != addrOf(9) || len(b.last) > len(packet) {
			t.Fatalf("the answer is %x to %v", b.last, b.to)
		}
		if got := b.enrol(addrOf(3), 3, 1); len(got.Others) != int(c.named) || len(got.Seniors) != int(c.named) {
			t.Fatalf("after nonce %d: %+v", c.nonce, got)
		}
	}
	b.Receive(b.now, addrOf(1), append(AppendRelayHeader(nil, 2), byte(link.KindData)))
	if b.to != addrOf(2) {
		t.Error("its farewell is not relayed")
	}
	if b.Tick(b.Deadline()); b.Stats().Members != 2 {
		t.Errorf("after a sweep: %+v", b.Stats())
	}
}
