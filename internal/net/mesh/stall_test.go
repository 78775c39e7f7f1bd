package mesh

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

func TestAStallIsNoQueueAtEitherEnd(t *testing.T) {
	const way, stall = 40 * time.Millisecond, 500 * time.Millisecond
	for held, want := range map[time.Duration]time.Duration{300 * time.Millisecond: 0, 700 * time.Millisecond: 200 * time.Millisecond} {
		var near, far link.Timing
		now := mono.Time(time.Second)
		pass := func(from, to *link.Timing, took, stall time.Duration) time.Duration {
			stamp := from.Stamp(now, false)
			now = now.Add(took)
			sample, _ := to.Observe(now, link.Frame{Stamp: stamp})
			return to.Excuse(sample, stall).Queue
		}
		for range 4 {
			pass(&near, &far, way, 0)
			pass(&far, &near, way, stall)
		}
		pass(&near, &far, way+held, 0)
		outward := pass(&far, &near, way+held, stall)
		if inward := pass(&near, &far, way, 0); outward != want || inward != want {
			t.Errorf("packets held for %v show queues of %v and %v, want %v", held, outward, inward, want)
		}
	}
}

func TestADialThroughATunnelSendsOneHelloInARoundTrip(t *testing.T) {
	w := newWorld(t, 1, 0)
	far, near, hellos := w.phone(link.Public), w.phone(link.Public), 0
	far.delay, near.delay = 0, 190*time.Millisecond
	near.node.SetStall(500 * time.Millisecond)
	w.loss, w.tap = 0, func(from *host, _ netip.AddrPort, data []byte) {
		if from == near && link.Kind(data[0]) == link.KindHello {
			hellos++
		}
	}
	far.join(0)
	m := near.join(0, far)
	if w.run(time.Second); m.ups != 1 || hellos != 1 {
		t.Errorf("%d links took %d hellos", m.ups, hellos)
	}
}

func TestADialBeginsAgainAsSoonAsATunnelHasOpened(t *testing.T) {
	w := newWorld(t, 1, 0)
	far, near := w.phone(link.Public), w.phone(link.Public)
	far.delay, near.delay, w.loss = 0, 20*time.Millisecond, 0
	near.node.SetStall(500 * time.Millisecond)
	w.cut = func(_, _ *host) bool { return true }
	far.join(0)
	m := near.join(0, far)
	w.run(100 * time.Millisecond)
	w.cut = nil
	near.node.NetworkChanged(w.now)
	near.schedule()
	if w.run(100 * time.Millisecond); m.ups != 1 {
		t.Error("there is no link after two round trips")
	}
}

func TestAnIntroducerIsAskedAgainAsSoonAsATunnelHasOpened(t *testing.T) {
	w := newWorld(t, 1, 1)
	near, asked := w.phone(link.Hidden), false
	w.loss, w.cut = 0, func(_, _ *host) bool { return true }
	near.join(0)
	w.run(400 * time.Millisecond)
	w.cut, w.tap = nil, func(from *host, _ netip.AddrPort, data []byte) {
		asked = asked || from == near && link.Kind(data[0]) == link.KindRegister
	}
	near.node.SetStall(500 * time.Millisecond)
	near.node.NetworkChanged(w.now)
	near.schedule()
	if w.run(time.Millisecond); !asked {
		t.Error("the request waits for its next turn")
	}
}
