package triage

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// class is what a packet is for.
type class int

const (
	// ofFleet is a session or a link with another keeper.
	ofFleet class = iota
	ofVisit
	opensVisit
	// ofLink is also all that has no other class.
	ofLink
	opensLink
	classes
)

const (
	// room is how many packets of a class may wait.
	room = 4096
	// After staleAfter, a packet has been sent again or given up, unless it is of a session that stands.
	staleAfter = 250 * time.Millisecond
	// A class is behind while its packets wait for over longWait.
	longWait = 100 * time.Millisecond
	// While other packets wait, one in helloEvery opens a link. It costs as much as twenty of those.
	helloEvery = 64
)

// turns has the orders in which the classes are served, one after the other. Visits get two turns in three.
var turns = [...][classes]class{
	{ofFleet, ofVisit, opensVisit, ofLink, opensLink},
	{ofFleet, ofVisit, opensVisit, ofLink, opensLink},
	{ofLink, ofVisit, opensVisit, ofFleet, opensLink},
}

type packet struct {
	addr  netip.AddrPort
	data  []byte
	class class
	since time.Time
}

var spares = sync.Pool{New: func() any { return new(packet) }}

// queues holds the packets of one direction. One goroutine takes them.
type queues struct {
	byClass [classes]chan *packet
	// stirred has a token whenever a packet waits.
	stirred chan struct{}
	// waited is how long the last packet of each class did.
	waited  [classes]atomic.Int64
	taken   uint64
	dropped atomic.Uint64
}

func newQueues() *queues {
	q := &queues{stirred: make(chan struct{}, 1)}
	for c := range classes {
		q.byClass[c] = make(chan *packet, room)
	}
	return q
}

func (q *queues) put(c class, addr netip.AddrPort, data []byte) {
	p := spares.Get().(*packet)
	*p = packet{addr, append(p.data[:0], data...), c, time.Now()}
	select {
	case q.byClass[c] <- p:
	default:
		q.drop(p)
	}
	select {
	case q.stirred <- struct{}{}:
	default:
	}
}

func (q *queues) drop(p *packet) {
	q.dropped.Add(1)
	spares.Put(p)
}

// take returns the packet whose turn it is, or nil.
func (q *queues) take() *packet {
	if q.taken++; q.taken%helloEvery == 0 {
		if p := q.takeOf(opensLink); p != nil {
			return p
		}
	}
	for _, c := range turns[q.taken%uint64(len(turns))] {
		if p := q.takeOf(c); p != nil {
			return p
		}
	}
	return nil
}

func (q *queues) takeOf(c class) *packet {
	for len(q.byClass[c]) > 0 {
		p := <-q.byClass[c]
		waited := time.Since(p.since)
		if q.waited[c].Store(int64(waited)); waited < staleAfter || c <= ofVisit {
			return p
		}
		q.drop(p)
	}
	return nil
}

func (q *queues) wait(c class) time.Duration {
	if len(q.byClass[c]) == 0 {
		return 0
	}
	return time.Duration(q.waited[c].Load())
}

func (q *queues) behind(c class) bool { return q.wait(c) > longWait }
