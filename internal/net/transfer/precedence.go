package transfer

import (
	"slices"

	"kestrel.example/skein/internal/base/mono"
)

// Precedence says whose bytes a server sends first. A session has the highest of those of its streams that have bytes to send.
type Precedence uint8

const (
	// Bulk is for a backlog, and is that of a new stream. Its bytes count as Prompt until they have taken more than one turn.
	Bulk Precedence = iota
	// Prompt is for bytes that are of less use the later they come, such as those for a live follower.
	Prompt
	// Upstream is for such bytes if the reader passes them on to many others.
	Upstream
	precedences = iota
)

// A Bulk sender gets a turn at least once in bulkEvery cells, which is a tenth of the budget.
const bulkEvery = 10 * sharedTurn

// SetPrecedence applies from the next Wake. The stream may be nil or over.
func (t *Stream) SetPrecedence(p Precedence) {
	if t == nil {
		return
	}
	listed := t.listed
	t.setListed(false)
	t.precedence = p
	t.setListed(listed)
}

func (t *Stream) setListed(listed bool) {
	switch {
	case listed && !t.listed:
		t.sender.listed[t.precedence]++
	case !listed && t.listed:
		t.sender.listed[t.precedence]--
	}
	t.listed = listed
}

func (s *Sender) precedence() Precedence {
	switch {
	case s.listed[Upstream] > 0:
		return Upstream
	case s.listed[Prompt] > 0 || !s.backlog:
		return Prompt
	}
	return Bulk
}

// waiting returns how many senders wait for their turn.
func (s *Server) waiting() int {
	return len(s.queues[Bulk]) + len(s.queues[Prompt]) + len(s.queues[Upstream])
}

// next removes the sender whose turn it is from its queue.
func (s *Server) next() *Sender {
	p := Bulk
	switch bulkIsDue := len(s.queues[Bulk]) > 0 && s.stats.Cells-s.bulkAt >= bulkEvery; {
	case bulkIsDue:
	case len(s.queues[Upstream]) > 0:
		p = Upstream
	case len(s.queues[Prompt]) > 0:
		p = Prompt
	}
	if p == Bulk {
		s.bulkAt = s.stats.Cells
	}
	sender := s.queues[p][0]
	s.queues[p][0], s.queues[p], sender.queued = nil, s.queues[p][1:], false
	return sender
}

func (s *Server) enqueue(now mono.Time, sender *Sender) {
	p := sender.precedence()
	if len(s.queues[Bulk]) == 0 {
		s.bulkAt = s.stats.Cells
	}
	sender.queued, sender.queuedAs, sender.queuedAt, s.queues[p] = true, p, now, append(s.queues[p], sender)
}

func (s *Server) dequeue(sender *Sender) {
	queue := &s.queues[sender.queuedAs]
	at := slices.Index(*queue, sender)
	*queue, sender.queued = slices.Delete(*queue, at, at+1), false
}
