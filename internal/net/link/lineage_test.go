package link

import "testing"

func TestHandshakeCarriesLineagesAndIsNoLonger(t *testing.T) {
	plain := begin(t)
	for _, origin := range []Folder{0, 1, 2} {
		own, other := dialler, answerer
		own.Version, own.Folder, own.Origin, own.Lineage, other.Lineage = Version, 1, origin, 0xabcdef, 0x123456
		waiting, hello := keys.Dial(entropy(1), own)
		h, theirs, ok := keys.ReadHello(entropy(2), hello)
		if !ok || theirs != own || origin != 2 && len(hello) != len(plain.hello) {
			t.Fatalf("a hello of %d bytes gave %+v", len(hello), theirs)
		}
		_, welcome, _ := h.Welcome(theirs.Link, other)
		if _, theirs, ok = waiting.ReadWelcome(welcome); !ok || theirs != other || len(welcome) != len(plain.welcome) {
			t.Fatalf("a welcome of %d bytes gave %+v", len(welcome), theirs)
		}
	}
}

func TestUnknownLineageExcludesNone(t *testing.T) {
	if Lineage(0).Excludes(1) || Lineage(1).Excludes(0) || Lineage(1).Excludes(1) || !Lineage(1).Excludes(2) {
		t.Error("only two known lineages that differ are proof")
	}
}
