package impair

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const ms = mono.Time(time.Millisecond)

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.05*want {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

func TestSendLosesDelaysAndDuplicates(t *testing.T) {
	const packets = 100_000
	l := NewLink(Profile{LossOut: 0.2, Duplicate: 0.1, Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond, Uplink: 1e12}, 1)
	var byCopies [3]float64
	var delays time.Duration
	for i := range mono.Time(packets) {
		at, copies := l.Send(i*ms, 100)
		byCopies[copies]++
		for _, arrives := range at[:copies] {
			delays += arrives.Sub(i * ms)
			if arrives < (i+20)*ms || arrives > (i+30)*ms {
				t.Fatalf("a packet takes %v", arrives.Sub(i*ms))
			}
		}
	}
	near(t, "loss", byCopies[0]/packets, 0.2)
	near(t, "duplication", byCopies[2]/packets, 0.08)
	near(t, "mean delay", delays.Seconds()/(byCopies[1]+2*byCopies[2]), 0.025)
}

func TestOutagesKeepTheShareOfLoss(t *testing.T) {
	for burst, meanRun := range map[time.Duration]float64{0: 1 / 0.85, 300 * time.Millisecond: 61} {
		const packets = 4_000_000
		l := NewLink(Profile{LossIn: 0.15, LossBurst: burst, Downlink: 1e12}, 1)
		lost, runs, last := 0.0, 0.0, true
		for i := range mono.Time(packets) {
			_, ok := l.Receive(i*5*ms, 100)
			if !ok {
				lost++
				if last {
					runs++
				}
			}
			last = ok
		}
		near(t, "loss", lost/packets, 0.15)
		near(t, "packets lost in a row", lost/runs, meanRun)
	}
}

func TestQueueHolds200Milliseconds(t *testing.T) {
	l := NewLink(Profile{Uplink: 1e6}, 1)
	const size = 1250 - HeaderBytes // 10 ms
	for i := range mono.Time(30) {
		at, copies := l.Send(0, size)
		if (copies == 1) != (i <= 20) || copies == 1 && at[0] != (i+1)*10*ms {
			t.Errorf("packet %d: %d copies at %v", i, copies, at[0])
		}
	}
	if _, copies := l.Send(1000*ms, MaxPacket+1); copies != 0 {
		t.Error("a packet that is too large got through")
	}
	if at, _ := l.Send(1000*ms, size); at[0] != 1010*ms {
		t.Errorf("after a rest a packet leaves at %v", at[0])
	}
}

func TestNAT(t *testing.T) {
	a, b := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.1:2")
	if !new(Profile).NewNAT(7).In(0, a, 7) {
		t.Error("a public node does not hear a stranger")
	}
	for _, kind := range []NATKind{Cone, Symmetric} {
		n := (&Profile{NAT: kind, NATTimeout: 30 * time.Second}).NewNAT(7)
		toA := n.Out(0, a)
		if n.In(0, b, toA) || !n.In(30_000*ms, a, toA) || n.In(30_001*ms, a, toA) {
			t.Errorf("kind %d: it should hear a, alone, for 30 s", kind)
		}
		toB := n.Out(20_000*ms, b)
		if (toA == toB) != (kind == Cone) || n.Out(45_000*ms, b) != toB || !n.In(70_000*ms, b, toB) || n.In(70_000*ms, b, toB+1) {
			t.Errorf("kind %d: ports %d and %d", kind, toA, toB)
		}
	}
}
