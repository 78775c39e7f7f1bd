package mesh

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

func TestLinksOfAStreamRestAndComeBackWithoutHandshakes(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.loss = 0
	members := w.crowd(60, 0.7, 0)
	linksAfter := func(demand Demand, d time.Duration) (links int) {
		for _, m := range members {
			m.SetDemand(w.now, demand)
			m.host.schedule()
		}
		w.run(d)
		for _, m := range members {
			links += len(m.Peers())
		}
		return links
	}
	linksAfter(Idle, 10*time.Second)
	streaming := linksAfter(Ready, 10*time.Second)
	if resting := linksAfter(Idle, 15*time.Minute); resting > streaming/3 {
		t.Fatalf("%d of %d links stay up", resting, streaming)
	}
	w.tap = func(_ *host, _ netip.AddrPort, data []byte) {
		if slices.Contains(kinds(data), link.KindHello) {
			t.Error("a handshake")
		}
	}
	if back := linksAfter(Ready, 400*time.Millisecond); back < streaming*9/10 {
		t.Errorf("%d of %d links are back", back, streaming)
	}
}
