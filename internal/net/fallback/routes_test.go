package fallback

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

func TestWhichPacketsOnlyTheTunnelCarries(t *testing.T) {
	w := runWay(t, nil, mockTunnel(t, upTo(3)))
	awaitStatus(t, w, func(Status) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.current != nil
	})
	neighbour, introducer := netip.MustParseAddrPort("11.0.0.1:1"), netip.MustParseAddrPort("11.0.0.2:1")
	expect := func(what string, after time.Duration, to netip.AddrPort, kind link.Kind, want bool) {
		if taken, _ := w.Send(mono.Time(1).Add(after), to, []byte{byte(kind), 0}); taken != want {
			t.Errorf("%s: got %v", what, taken)
		}
	}
	expect("data for a stranger", 0, neighbour, link.KindData, true)
	expect("a hello to a public address", 0, neighbour, link.KindHello, false)
	w.Heard(neighbour, []byte{byte(link.KindData), 0})
	w.Heard(introducer, []byte{byte(link.KindRelayed), 0})
	expect("a relay's packet, after one has come in over UDP", 0, introducer, link.KindRelay, true)
	expect("data for a neighbour that has been quiet", time.Minute, neighbour, link.KindData, false)
}

// A firewall may block only what goes out, and a keeper may go on sending on a link from before that.
func TestAKeepersPacketOverUDPTakesNothingOutOfTheTunnel(t *testing.T) {
	w := runWay(t, nil, mockTunnel(t, upTo(3)))
	var keeper netip.AddrPort
	awaitStatus(t, w, func(Status) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.current != nil {
			for keeper = range w.current.answers {
			}
		}
		return keeper.IsValid()
	})
	data := []byte{byte(link.KindData), 0}
	w.Heard(keeper, data)
	if taken, _ := w.Send(1, keeper, data); !taken {
		t.Error("the tunnel does not carry the next packet")
	}
}
