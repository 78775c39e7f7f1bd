package fallback

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

// probingNode has one silent keeper, and notes when it sends that a long probe.
type probingNode struct {
	walledNode
	began  time.Time
	rounds []time.Duration
}

func newProbingNode(tunnels ...Server) *probingNode {
	addr := netip.MustParseAddrPort("127.0.0.1:1")
	keeper := Server{Name: addr.String(), Addrs: []netip.AddrPort{addr}, Key: wire.Key{1}}
	return &probingNode{walledNode: walledNode{keepers: []Server{keeper}, tunnels: tunnels}, began: time.Now()}
}

func (n *probingNode) SendUDP(_ netip.AddrPort, packet []byte) {
	if len(packet) == wideProbe {
		n.rounds = append(n.rounds, time.Since(n.began))
	}
}

func TestSearchesWithNoTunnelToTryProbeLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newProbingNode()
		w := New(n, Config{})
		for range 3 {
			w.review(t.Context())
		}
		if want := []time.Duration{0, 2 * probeEvery, udpPatience, 2 * udpPatience}; !slices.Equal(n.rounds, want) {
			t.Errorf("three searches probed at %v, not %v", n.rounds, want)
		}
	})
}

func TestProbesBackOffWhileADialHangs(t *testing.T) {
	t.Parallel()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	n := newProbingNode(Server{Name: "wss://" + listener.Addr().String()})
	w := New(n, Config{})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	w.review(ctx)
	if w.workers.Wait(); len(n.rounds) == 0 || len(n.rounds) > 6 {
		t.Errorf("it probed at %v", n.rounds)
	}
}
