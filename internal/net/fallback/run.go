package fallback

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/hosts"
)

const (
	// probeEvery spaces the probes of a review. A doubt waits as long, for the answer to the last try.
	probeEvery = 200 * time.Millisecond
	// streamPatience is how long a tunnel may leave probes unanswered. It allows for a few of TCP's retransmissions.
	streamPatience = 2500 * time.Millisecond
	// The pause after a review is a quarter of the time for which its result has stood, within these bounds. While
	// members answer and only the servers do not, it begins at the upper one.
	reviewSoonest, reviewRarest = time.Second, 25 * time.Second
	// maxServers is the most that a review tries.
	maxServers = 12
)

// Run watches the way until ctx ends, and then closes the tunnel behind the packets that it holds.
func (w *Way) Run(ctx context.Context) {
	defer w.workers.Wait()
	defer w.hangUp()
	var stood Status
	for since, next := time.Now(), time.Now(); w.await(ctx, next); {
		w.review(ctx)
		w.node.Changed()
		status := w.Status()
		if status.Tunnel != stood.Tunnel || (status.Err == nil) != (stood.Err == nil) || status == (Status{}) && time.Since(next) > reviewRarest {
			stood, since = status, time.Now()
		}
		pause := min(max(time.Since(since)/4, reviewSoonest), reviewRarest)
		if status.Err != nil && !status.Blocked {
			pause = min(max(time.Since(since), reviewRarest), serverProof)
		} else if status.Tunnel != "" && w.current == nil { // it sleeps, and a Sync may come at any time
			pause = probeEvery
		}
		next = time.Now().Add(pause)
	}
}

// await waits until a review is due, and reports whether ctx goes on. With a tunnel, that is at next at the latest, to
// try UDP again. Without one it is at next at the earliest, unless the node has stirred.
func (w *Way) await(ctx context.Context, next time.Time) bool {
	var ended <-chan struct{}
	var check <-chan time.Time
	pause, doubted := time.After(time.Until(next)), signal(nil)
	if w.current != nil {
		ended, doubted = w.current.ended, w.doubted
	}
	for {
		select {
		case <-ctx.Done():
			return false
		case <-w.open:
			w.use(nil)
			w.node.Changed()
			ended, pause, doubted = nil, nil, w.doubted
		case <-ended:
			return true
		case <-pause:
			if doubted = w.doubted; w.current != nil {
				return true
			}
		case <-w.stirred:
			if doubted = w.doubted; w.current != nil {
				return true
			}
		case <-doubted:
			if resumes, _ := w.suspicion(); resumes {
				return true
			} else if check == nil {
				check = time.After(probeEvery)
			}
		case <-check:
			check = nil
			if _, doubted := w.suspicion(); doubted {
				return true
			}
		}
	}
}

func (w *Way) suspicion() (resumes, doubted bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.resumes(), w.silence.doubted()
}

// review tests the present way, and looks for another if that fails.
func (w *Way) review(ctx context.Context) {
	servers, awake := w.node.Servers()
	if servers = w.choose(servers); awake && len(servers) == 0 {
		w.use(nil)
	}
	if w.current != nil && len(servers) > 0 {
		w.token.probe(servers, w.node.SendUDP)
		if w.prove(ctx, w.current) == nil {
			return
		}
	}
	if w.hangUp(); len(servers) > 0 && ctx.Err() == nil {
		w.search(ctx, servers)
	}
}

func (w *Way) servers() []Server {
	all, _ := w.node.Servers()
	return w.choose(all)
}

// choose returns some of the servers, in a random order so that members spread over them. The last tunnel comes
// first, and then those that are named.
func (w *Way) choose(all []Server) []Server {
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	rank := func(s Server) int {
		switch {
		case s.url() == w.last:
			return 0
		case hosts.IsTunnel(s.Name):
			return 1
		}
		return 2
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	slices.SortStableFunc(all, func(a, b Server) int { return cmp.Compare(rank(a), rank(b)) })
	return all[:min(len(all), maxServers)]
}

// use sends the node's packets through s from now on, or over UDP if that is nil.
func (w *Way) use(s *stream) {
	w.hangUp()
	w.mu.Lock()
	moved := s != nil || w.moved
	w.current, w.moved, w.last, w.failure = s, s != nil, "", nil
	w.silence.anybody, w.silence.servers = tries{}, tries{}
	if s != nil {
		w.last = s.url
	}
	w.mu.Unlock()
	if moved {
		w.node.Moved(s != nil)
	}
}

func (w *Way) hangUp() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current != nil {
		w.current.close()
		w.current = nil
	}
}
