package fallback

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/websock"
)

const (
	// closeGrace is how long a tunnel has to pass on a node's goodbyes.
	closeGrace = 300 * time.Millisecond
	// longestProof bounds the wait for probes that are queued behind other packets.
	longestProof = 20 * time.Second
)

var errMute = errors.New("the tunnel opens, but no introducer or keeper answers through it")

// stream is an open tunnel, in use or on trial.
type stream struct {
	url  string
	conn *websock.Conn
	// took is how long it took to open, which is some round trips.
	took     time.Duration
	answered signal
	// named is true if its certificate shows whose it is. Only then is it asked for the addresses of names.
	named bool
	// answers holds the servers that have answered through it, and fresh those since the last proof began. The way's mutex guards both.
	answers, fresh answers
	// A proof's patience runs from queuedAt. While servers are heard and no probe has been answered, which echoed tells, the
	// probes are only waiting on a full line, so that time moves on. The mutex guards these too.
	queuedAt time.Time
	echoed   bool
	stop     context.CancelFunc
	// ended is closed once err says why.
	ended chan struct{}
	err   error
}

// start reads from s until it is closed or breaks.
func (w *Way) start(s *stream) {
	ctx, stop := context.WithCancel(context.Background())
	s.stop, s.answered, s.ended = stop, newSignal(), make(chan struct{})
	s.answers, s.fresh = answers{}, answers{}
	w.workers.Go(func() {
		defer close(s.ended)
		s.err = s.conn.Run(ctx, websock.Handler{
			Text:   func(text string) { w.resolved(s, text) },
			Packet: func(from netip.AddrPort, packet []byte) { w.receive(s, from, packet) },
		})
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
		w.routes.note(w.silence.sentAt, from, byTunnel, false)
	}
	if fromServer(packet) || fleet.IsInquiry(packet) {
		s.answers.add(from)
		s.fresh.add(from)
		if !s.echoed {
			s.queuedAt, s.echoed = time.Now(), w.token.answeredBy(packet)
		}
	}
	w.mu.Unlock()
	if s.answered.raise(); inUse && !w.token.answeredBy(packet) {
		w.node.Receive(from, packet)
	}
}

func (w *Way) resolved(s *stream, text string) {
	name, list, _ := strings.Cut(text, " ")
	fields := strings.Fields(list)
	if addrs, _, err := hosts.ParseIntroducers(fields[:min(len(fields), hosts.MaxAddrs)]); err == nil && s.named {
		w.node.Resolved(name, addrs)
	}
}

// prove probes the servers through s until a packet comes out of it and a test holds, which runs under the mutex.
// It has the names looked up that the node is unsure of.
func (w *Way) prove(ctx context.Context, s *stream, enough func() bool) error {
	w.mu.Lock()
	s.queuedAt, s.echoed = time.Now(), false
	w.mu.Unlock()
	ctx, cancel := context.WithTimeoutCause(ctx, longestProof, errMute)
	defer cancel()
	s.answered.clear()
	servers, _ := w.servers()
	for _, server := range servers {
		if server.Doubted && s.named {
			s.conn.Say(ctx, server.Name)
		}
	}
	for probe := time.After(0); ; {
		select {
		case <-s.answered:
			if w.holds(enough) {
				return nil
			}
		case <-s.ended:
			return fmt.Errorf("the tunnel has closed: %w", s.err)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-probe:
			if w.holds(func() bool { return time.Since(s.queuedAt) > streamPatience+s.took }) {
				return errMute
			}
			w.probeThrough(s)
			probe = time.After(probeEvery)
		}
	}
}

func (w *Way) holds(test func() bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return test()
}

func (w *Way) probeThrough(s *stream) {
	servers, _ := w.servers()
	w.token.probe(servers, func(to netip.AddrPort, packet []byte) { s.conn.Send(to, packet) })
	for _, server := range servers {
		if server.Inquiry != nil {
			s.conn.Send(server.Addrs[0], server.Inquiry)
		}
	}
}

// test reports whether anything comes out of the tunnel in use, or else whether at least its own server answers.
func (w *Way) test(ctx context.Context, s *stream) (carries, alive bool) {
	var ponged atomic.Bool
	ping := time.AfterFunc(probeEvery, func() { ponged.Store(s.conn.Ping(ctx)) })
	defer ping.Stop()
	err := w.prove(ctx, s, func() bool { return true })
	if err != nil {
		w.mu.Lock()
		clear(s.answers)
		w.mu.Unlock()
	}
	return err == nil, err == nil || errors.Is(err, errMute) && ponged.Load()
}

// survey finds out afresh who answers through the tunnel in use, and reports whether that meets all needs.
func (w *Way) survey(ctx context.Context, s *stream) bool {
	w.mu.Lock()
	clear(s.fresh)
	w.mu.Unlock()
	err := w.prove(ctx, s, func() bool { return w.needs.met(s.fresh, w.wide) })
	w.mu.Lock()
	defer w.mu.Unlock()
	s.answers = maps.Clone(s.fresh)
	return err == nil
}
