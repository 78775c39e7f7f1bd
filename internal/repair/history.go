package repair

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/frame"
	"kestrel.example/skein/internal/mono"
)

const (
	// historyWait is how long a request for history may wait for the uplink. Its sender sees the wait and
	// asks for less; after this long it has asked elsewhere.
	historyWait = 120 * time.Millisecond
	// maxQueued is the most such requests from one neighbour that wait.
	maxQueued = 512
)

// history is the requests for catch-up that wait until live traffic leaves room.
type history struct {
	queue []request
	due   mono.Time
}

// Deadline returns when Tick is next due.
func (s *Server) Deadline() mono.Time {
	if len(s.history.queue) == 0 {
		return mono.Never
	}
	return s.history.due
}

// enqueue puts a repeated request first, since it holds up all that its sender has fetched since.
func (s *Server) enqueue(r request) {
	h, c := &s.history, s.clients.At(r.from)
	if c.queued >= maxQueued {
		s.links.Counters.OverQuota++
		return
	}
	if len(h.queue) == 0 {
		h.due = s.links.Now
	}
	at := len(h.queue)
	if r.want.Flags&frame.WantAgain != 0 {
		for at = 0; at < len(h.queue) && h.queue[at].want.Flags&frame.WantAgain != 0; {
			at++
		}
	}
	h.queue, c.queued = slices.Insert(h.queue, at, r), c.queued+1
}

// Tick serves the history that the uplink has room for.
func (s *Server) Tick() {
	h, now := &s.history, s.links.Now
	for s.Deadline() <= now {
		r := h.queue[0]
		if now.Sub(r.at) > historyWait {
			s.links.Counters.OverQuota++
		} else if h.due = s.links.HistoryAt(); h.due > now {
			return
		} else if b := s.shelf.Servable(r.want.Ref); b != nil {
			s.answer(r, b)
		}
		s.clients.At(r.from).queued--
		if h.queue = h.queue[1:]; len(h.queue) == 0 {
			h.queue = nil
		}
	}
}
