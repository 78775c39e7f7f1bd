package fallback

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/websock"
)

// closeGrace is how long a tunnel has to pass on a node's goodbyes.
const closeGrace = 300 * time.Millisecond

var errMute = errors.New("the tunnel opens, but no introducer or keeper answers through it")

// stream is an open tunnel, in use or on trial.
type stream struct {
	url  string
	conn *websock.Conn
	// took is how long it took to open, which is some round trips.
	took     time.Duration
	answered signal
	stop     context.CancelFunc
	// ended is closed once err says why.
	ended chan struct{}
	err   error
}

// start reads from s until it is closed or breaks.
func (w *Way) start(s *stream) {
	ctx, stop := context.WithCancel(context.Background())
	s.stop, s.answered, s.ended = stop, newSignal(), make(chan struct{})
	w.workers.Go(func() {
		defer close(s.ended)
		s.err = s.conn.Run(ctx, websock.Handler{Text: w.resolved, Packet: func(from netip.AddrPort, packet []byte) { w.receive(s, from, packet) }})
	})
}

func (s *stream) close() {
	s.conn.Finish()
	time.AfterFunc(closeGrace, s.stop)
}

func (w *Way) receive(s *stream, from netip.AddrPort, packet []byte) {
	if len(packet) == 0 {
		return
	}
	w.mu.Lock()
	inUse := w.current == s
	if inUse {
		w.silence.heard(packet)
	}
	w.mu.Unlock()
	if s.answered.raise(); inUse && !w.token.answeredBy(packet) {
		w.node.Receive(from, packet)
	}
}

func (w *Way) resolved(text string) {
	name, list, _ := strings.Cut(text, " ")
	fields := strings.Fields(list)
	if addrs, _, err := hosts.ParseIntroducers(fields[:min(len(fields), hosts.MaxAddrs)]); err == nil {
		w.node.Resolved(name, addrs)
	}
}

// prove probes the servers through s until anything comes out of it. It has the names looked up that the node is unsure of.
func (w *Way) prove(ctx context.Context, s *stream) error {
	ctx, cancel := context.WithTimeoutCause(ctx, streamPatience+s.took, errMute)
	defer cancel()
	s.answered.clear()
	for _, server := range w.servers() {
		if server.Doubted {
			s.conn.Say(ctx, server.Name)
		}
	}
	for {
		w.token.probe(w.servers(), func(to netip.AddrPort, packet []byte) { s.conn.Send(to, packet) })
		select {
		case <-s.answered:
			return nil
		case <-s.ended:
			return fmt.Errorf("the tunnel has closed: %w", s.err)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(probeEvery):
		}
	}
}
