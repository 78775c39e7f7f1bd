package fallback

import (
	"context"
	"hash/maphash"
	"time"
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
		if status.Err != nil && !status.Blocked && status.Tunnel == "" {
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
		case <-w.active:
			if w.hunts.note(!w.holds(w.silence.explained) && w.node.Troubled()); w.hunts.troubled() && w.hunts.due() {
				return true
			}
		case <-w.stirred:
			w.hunts.hasten()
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

// review tests the present way, and looks for another if that fails some channel.
func (w *Way) review(ctx context.Context) {
	w.mu.Lock()
	w.seed = maphash.MakeSeed()
	w.mu.Unlock()
	servers, awake := w.servers()
	if len(servers) == 0 {
		if w.hangUp(); awake {
			w.use(nil)
		}
		return
	}
	w.mu.Lock()
	w.short, w.wide = answers{}, answers{}
	w.routes.forget(w.silence.sentAt)
	w.mu.Unlock()
	if w.current != nil && w.keeps(ctx, servers) || ctx.Err() != nil {
		return
	}
	before := w.current
	if w.search(ctx, servers) && (w.current == nil || w.current == before) {
		w.hunts.putOff()
	}
}

// keeps reports whether to go on with the tunnel in use, and seek no other for now. It closes one that is dead.
func (w *Way) keeps(ctx context.Context, servers []Server) bool {
	s := w.current
	w.probeUDP(servers)
	switch carries, alive := w.test(ctx, s); {
	case !alive:
		w.hangUp()
		return false
	case !carries: // links may need it although all servers are down
		return w.Status().Err != nil && !w.hunts.due()
	}
	if w.fail(nil); !w.hunts.due() || !w.hunts.troubled() && w.holds(func() bool { return w.needs.met(s.answers, w.wide) }) {
		return true
	}
	if !w.survey(ctx, s) {
		return false
	}
	w.hunts.looks = 0 // the trouble is not the way's
	return true
}

// use sends the node's packets through s from now on, or over UDP if that is nil.
func (w *Way) use(s *stream) {
	w.hangUp()
	w.mu.Lock()
	moved := s != nil || w.moved
	w.current, w.moved, w.last, w.failure = s, s != nil, "", nil
	w.silence.anybody, w.silence.servers = tries{}, tries{}
	if s != nil {
		w.last, w.routes = s.url, newRoutes(w.silence.sentAt, w.short, w.wide)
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
		w.lastWasPoor = !w.needs.met(w.current.answers, w.wide)
		w.current.close()
		w.current = nil
	}
}
