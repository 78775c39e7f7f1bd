package fallback

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/format/hosts"
)

const (
	// udpPatience is how long a search probes over UDP before it dials, unless the node was last in a tunnel.
	udpPatience = 700 * time.Millisecond
	// dialEvery is the head start of each tunnel on the next, unless it fails sooner.
	dialEvery = 300 * time.Millisecond
)

var errNoTunnel = errors.New("no tunnel is named")

// attempt is the end of one dial. The stream is nil unless it has opened.
type attempt struct {
	stream *stream
	err    error
}

// probePauses returns the pauses between a search's rounds of probes over UDP. The servers may be silent because they are
// overloaded, so the rounds are close only before the first dial, where a few lost packets could lead into a needless tunnel.
func probePauses(hasTunnels, failedBefore bool) []time.Duration {
	switch {
	case hasTunnels:
		return []time.Duration{probeEvery, probeEvery, probeEvery, 2 * probeEvery, 4 * probeEvery, 8 * probeEvery}
	case failedBefore:
		return nil
	default:
		return []time.Duration{2 * probeEvery}
	}
}

// search races UDP against the servers' tunnels, and uses the first that serves better than the present way.
// It reports whether it has run to its end.
func (w *Way) search(ctx context.Context, servers []Server) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := udpPatience
	w.mu.Lock()
	failedBefore := w.failure != nil
	if w.silence.broken = w.silence.broken && failedBefore && w.silence.anybody.count < doubtAfter; w.last != "" {
		patience = 0
	}
	w.mu.Unlock()

	waiting, ended := w.candidates(servers), make(chan attempt)
	var failures []string
	var mute *stream
	defer func() {
		if mute != nil && mute != w.current {
			mute.close()
		}
	}()
	probe, dial := time.After(0), time.After(patience)
	for pauses, all := probePauses(len(waiting) > 0, failedBefore), len(waiting); ; {
		select {
		case <-ctx.Done():
			return false
		case <-w.open:
			w.use(nil)
			return true
		case <-w.stirred: // what is under way is of the last network, or the node sleeps
			w.stirred.raise()
			w.doubted.raise()
			return false
		case <-probe:
			servers, _ = w.servers()
			if w.probeUDP(servers); len(pauses) > 0 {
				probe, pauses = time.After(pauses[0]), pauses[1:]
			} else if w.holds(func() bool { return len(w.short) > 0 }) { // the servers are not overloaded, but the line may be
				probe = time.After(8 * probeEvery)
			}
		case <-dial:
			if all == 0 {
				w.settle(errNoTunnel, nil)
				return true
			}
			if len(waiting) > 0 {
				next := waiting[0]
				w.workers.Go(func() { w.attempt(ctx, next, ended) })
				waiting, dial = waiting[1:], time.After(dialEvery)
			}
		case a := <-ended:
			if a.err == nil {
				w.use(a.stream)
				return true
			}
			if a.stream != nil && mute == nil && a.stream.url == w.last && errors.Is(a.err, errMute) {
				mute = a.stream
			} else if a.stream != nil {
				a.stream.close()
			}
			if failures, dial = append(failures, a.err.Error()), time.After(0); len(failures) == all {
				slices.Sort(failures)
				w.settle(errors.New(strings.Join(failures, "; ")), mute)
				return true
			}
		}
	}
}

// settle ends a search in which no tunnel has served better. Mute, unless nil, is the node's last tunnel, which has opened
// again. If UDP brings nothing either, members may be reached through that.
func (w *Way) settle(why error, mute *stream) {
	switch {
	case w.current != nil && w.holds(func() bool { return len(w.current.answers) > 0 }):
	case w.current == nil && w.holds(func() bool { return len(w.wide)+len(w.short) > 0 }):
		w.use(nil)
	case w.current == nil && mute != nil && w.holds(func() bool { return !w.silence.broken }):
		w.use(mute)
		w.fail(why)
	default:
		w.fail(why)
	}
}

// candidates returns one server for each tunnel to try.
func (w *Way) candidates(servers []Server) (found []Server) {
	for _, s := range servers {
		same := func(other Server) bool { return other.url() == s.url() && other.Key == s.Key }
		if (w.config.Guess || hosts.IsTunnel(s.Name)) && !slices.ContainsFunc(found, same) {
			found = append(found, s)
		}
	}
	return found
}

// attempt opens a server's tunnel and proves it. It closes one that the search no longer wants.
func (w *Way) attempt(ctx context.Context, server Server, ended chan<- attempt) {
	s, err := w.dial(ctx, server)
	if err == nil {
		err = w.prove(ctx, s, func() bool {
			if w.current != nil {
				return w.needs.gainBy(s.answers, w.wide, w.current.answers) && !w.needs.gainBy(w.current.answers, w.wide, s.answers)
			}
			return w.needs.gainBy(s.answers, w.wide) || len(w.wide) == 0
		})
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", server.url(), err)
	}
	select {
	case ended <- attempt{s, err}:
	case <-ctx.Done():
		if s != nil {
			s.close()
		}
	}
}

func (w *Way) fail(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = err
}
