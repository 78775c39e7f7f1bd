package repair

import (
	"slices"
	"sort"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// historyWait is how long a request for history may wait for the uplink. Its sender sees the wait and
	// asks for less; after this long it has asked elsewhere.
	historyWait = 120 * time.Millisecond
	// maxQueued is the most such requests from one neighbour that wait.
	maxQueued = 512
	// leadFor is how long a neighbour stays the leader after its last request: a few round trips.
	leadFor = 500 * time.Millisecond
)

// history is the requests for catch-up that wait until live traffic leaves room.
type history struct {
	queue []request
	due   mono.Time
	// leader is the neighbour that has asked for the greatest height, lead, and ledAt when it last asked.
	leader *neighbour.Link
	lead   uint64
	ledAt  mono.Time
	favour flow.Bucket // what leaders were sent out of turn
}

// urgency orders the queue. Most requests have none.
type urgency uint8

const (

	// A repeated request holds up all that its sender has fetched since.
	repeated urgency = iota + 1
	// Members that catch up in step have nothing to give each other. So the foremost is served first, up to
	// linkLimit, and becomes one more source.
	leading
)

// leads reports whether r is to be served first, as the leader's.
func (h *history) leads(r request) bool {
	switch height := r.want.ID.Height; {
	case r.at.Sub(h.ledAt) > leadFor:
		h.lead = height
	case r.from == h.leader || height > h.lead:
		h.lead = max(h.lead, height)
	default:
		return false
	}
	h.leader, h.ledAt = r.from, r.at
	return h.favour.Left(r.at, linkLimit) > 0
}

// Deadline returns when Tick is next due.
func (s *Server) Deadline() mono.Time {
	if len(s.history.queue) == 0 {
		return mono.Never
	}
	return s.history.due
}

func (s *Server) enqueue(r request) {
	h, c := &s.history, s.clients.At(r.from)
	if c.queued >= maxQueued {
		s.links.Counters.OverQuota++
		return
	}
	if len(h.queue) == 0 {
		h.due = s.links.Now
	}
	switch {
	case h.leads(r):
		r.urgency = leading
	case r.want.Flags&frame.WantAgain != 0:
		r.urgency = repeated
	}
	at := sort.Search(len(h.queue), func(i int) bool { return h.queue[i].urgency < r.urgency })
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
		} else if b := s.shelf.Servable(r.want.ID); b != nil {
			if s.answer(r, b); r.urgency == leading {
				h.favour.Spend(now, linkLimit, len(b.Raw))
			}
		}
		s.clients.At(r.from).queued--
		if h.queue = h.queue[1:]; len(h.queue) == 0 {
			h.queue = nil
		}
	}
}
