package introducer

import (
	"encoding/hex"
	"testing"

	"kestrel.example/skein/internal/net/link"
)

func TestWithdrawnMemberIsSilentUntilItRegistersAgain(t *testing.T) {
	b := newBench(t)
	m := Register{Topic: link.Topic{1}, Member: 1, Nonce: 7}
	m.Cookie = b.ask(addrOf(1), m).Cookie
	rank := b.ask(addrOf(1), m).Rank
	expect := func(what string, silent bool) {
		t.Helper()
		b.Receive(b.now, addrOf(1), AppendEchoRequest(nil, 0))
		if got := b.enrol(addrOf(2), 2, 1); len(got.Seniors) != 1 || got.Silent&1 != 0 != silent {
			t.Fatalf("%s: %+v", what, got)
		}
	}
	packet := Withdraw{Member: 1, Nonce: 7}.Append(nil)
	if got := hex.EncodeToString(packet); got != "20"+"0000000000000001"+"0000000000000007" {
		t.Errorf("the packet is %s", got)
	}
	b.Receive(b.now, addrOf(3), packet)
	b.Receive(b.now, addrOf(1), packet[:len(packet)-1])
	expect("after a stranger's word, and a short packet", false)
	b.Receive(b.now, addrOf(1), packet)
	expect("withdrawn", true)
	if m.Nonce++; b.ask(addrOf(1), m).Rank != rank {
		t.Error("it has lost its rank")
	}
	b.Receive(b.now, addrOf(1), packet)
	expect("registered again, before a late copy", false)
}
