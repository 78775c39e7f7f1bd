package introducer

import (
	"container/heap"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

// An echo shows a client that the introducer runs. A late one also shows that its NAT keeps a mapping that long.

type echo struct {
	at mono.Time
	to *client
}

// echoes is a heap, with at most one entry for each client.
type echoes []echo

func (e *echoes) Len() int           { return len(*e) }
func (e *echoes) Less(i, j int) bool { return (*e)[i].at < (*e)[j].at }
func (e *echoes) Swap(i, j int)      { (*e)[i], (*e)[j] = (*e)[j], (*e)[i] }
func (e *echoes) Push(x any)         { *e = append(*e, x.(echo)) }

func (e *echoes) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (e *echoes) next() mono.Time {
	if len(*e) == 0 {
		return mono.Never
	}
	return (*e)[0].at
}

func (s *Server) planEcho(now mono.Time, c *client, wait time.Duration) {
	if wait == 0 {
		s.echo(c)
	} else if !c.awaits {
		c.awaits = true
		heap.Push(&s.echoes, echo{now.Add(wait), c})
	}
}

func (s *Server) sendEchoes(now mono.Time) {
	for s.echoes.next() <= now {
		c := heap.Pop(&s.echoes).(echo).to
		c.awaits = false
		s.echo(c)
	}
}

func (s *Server) echo(c *client) {
	s.out.Packet(c.addr, append(s.buffer[:0], byte(link.KindKeepAlive)))
}
