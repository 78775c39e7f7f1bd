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

// The senders of each precedence get at least one cell for every passedCells that those of a higher one send while they wait, which is a tenth of the budget.
const passedCells = 9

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

// next removes the sender whose turn it is from its queue. A tenth of a thin uplink is so little that readers would take the server
// for dead. So no sender passes one that has waited longestWait more than itself.
func (s *Server) next() *Sender {
	next := Upstream
	for len(s.queues[next]) == 0 {
		next--
	}
	for p := range next {
		if queue := s.queues[p]; len(queue) > 0 && (s.owed[p] > 0 || s.queues[next][0].queuedAt.Sub(queue[0].queuedAt) > longestWait) {
			next = p
			break
		}
	}
	sender := s.queues[next][0]
	s.queues[next][0], s.queues[next], sender.queued = nil, s.queues[next][1:], false
	return sender
}

// countTurn follows a turn of so many cells.
func (s *Server) countTurn(now mono.Time, taker Precedence, cells int) {
	for p := range taker {
		if len(s.queues[p]) > 0 {
			s.owed[p] += cells
		}
	}
	if s.owed[taker] = max(s.owed[taker], 0) - passedCells*cells; taker > Bulk {
		s.preceding.Add(now, precedingMemory, float64(cells*cellSize))
	}
}

func (s *Server) enqueue(now mono.Time, sender *Sender) {
	p := sender.precedence()
	sender.queued, sender.queuedAs, sender.queuedAt, s.queues[p] = true, p, now, append(s.queues[p], sender)
}

func (s *Server) dequeue(sender *Sender) {
	queue := &s.queues[sender.queuedAs]
	at := slices.Index(*queue, sender)
	*queue, sender.queued = slices.Delete(*queue, at, at+1), false
}
