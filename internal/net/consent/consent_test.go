package consent

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

var (
	tunnel, far = netip.MustParseAddrPort("192.0.2.1:1000"), netip.MustParseAddrPort("192.0.2.2:53")
	chosen      = bytes.Repeat([]byte("chosen by the member "), 10)
)

// passing counts how many of a flood the gate lets out.
func passing(g *Gate, now mono.Time) (count int) {
	for range 10_000 {
		if g.Out(now, far, chosen) != nil {
			count++
		}
	}
	return count
}

func consenting(t *testing.T) *Gate {
	g, host := NewGate([32]byte{1}), new(Host)
	asking := g.Out(0, far, chosen)
	if bytes.Contains(asking, chosen[:6]) {
		t.Fatal("an address got the member's bytes before it had consented")
	}
	if got := host.In(tunnel, asking); !bytes.Equal(got, chosen) {
		t.Fatalf("the node got %q", got)
	}
	if got := g.In(0, far, host.Out(tunnel, []byte("answer"))); string(got) != "answer" {
		t.Fatalf("the member got %q", got)
	}
	if again := host.Out(tunnel, []byte("more")); string(again) != "more" {
		t.Fatalf("the node's next packet is %q", again)
	}
	return g
}

func TestAnAnswerIsConsent(t *testing.T) {
	g := consenting(t)
	if got := g.Out(0, far, chosen); !bytes.Equal(got, chosen) || passing(g, 0) != 10_000 {
		t.Errorf("packets do not pass freely: %q", got)
	}
}

func TestConsentIsAskedForAgainAndLapses(t *testing.T) {
	g, later := consenting(t), mono.Time(renewAfter+time.Second)
	if bytes.Equal(g.Out(later, far, chosen), chosen) || passing(g, later) != 10_000 {
		t.Error("the gate does not ask again, or holds packets back while it does")
	}
	if count := passing(g, mono.Time(life+time.Second)); count > 400 {
		t.Errorf("%d packets went to an address whose consent had lapsed", count)
	}
}

func TestOtherProtocolsNeitherConsentNorShowTheNonce(t *testing.T) {
	for name, answer := range map[string]func([]byte) []byte{
		"silent":  func([]byte) []byte { return nil },
		"echo":    bytes.Clone,
		"quoting": func(got []byte) []byte { return append([]byte("bad request: "), got...) },
	} {
		g := NewGate([32]byte{1})
		for range 5 {
			if got := g.In(0, far, answer(g.Out(0, far, chosen))); got != nil {
				t.Errorf("%s: the member saw %q", name, got)
			}
		}
		if bytes.Contains(g.Out(0, far, chosen), chosen[:6]) || passing(g, 0) > 400 {
			t.Errorf("%s: it counts as having consented", name)
		}
	}
}

func TestOnlyThoseSentToGetIn(t *testing.T) {
	g, hello := NewGate([32]byte{1}), []byte{byte(link.KindHello), 1}
	if g.In(0, far, hello) != nil {
		t.Error("a stranger's hello passed")
	}
	if g.Out(0, far, chosen); g.In(0, far, hello) == nil {
		t.Error("a hello that crosses the member's own was dropped")
	}
}

func TestTwoTunnelsConsentToEachOther(t *testing.T) {
	a, b := NewGate([32]byte{1}), NewGate([32]byte{2})
	for range 2 {
		b.In(0, tunnel, a.Out(0, far, chosen))
		if got := a.In(0, far, b.Out(0, tunnel, bytes.Clone(chosen))); !bytes.Equal(got, chosen) {
			t.Fatalf("the member got %q", got)
		}
	}
	if !bytes.Equal(a.Out(0, far, chosen), chosen) || !bytes.Equal(b.Out(0, tunnel, chosen), chosen) {
		t.Error("they still ask")
	}
}

func TestTablesAreBounded(t *testing.T) {
	g, host := consenting(t), new(Host)
	for i := range 3 * maxRemotes {
		addr := netip.AddrPortFrom(tunnel.Addr(), uint16(i+1))
		datagram := g.Out(mono.Time(i)*mono.Time(20*time.Millisecond), addr, chosen)
		if host.In(addr, datagram); datagram == nil {
			t.Fatalf("no room for address %d", i)
		}
	}
	if len(g.remotes) > maxRemotes || len(host.asked) > maxAsked || g.remotes[far] == nil {
		t.Errorf("%d remotes and %d questions; the one that consented is %v", len(g.remotes), len(host.asked), g.remotes[far])
	}
}
