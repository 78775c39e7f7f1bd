package session

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

// connected returns a phone's stream to a server that has answered it.
func connected(t *testing.T) (*network, *stream) {
	n, answered := newNetwork(t, 1, access{mbit: 10}, 1, 1), false
	n.ask(0, 1, func(time.Duration) { answered = true })
	n.run(time.Second, func() bool { return answered })
	return n, n.nodes[0].callers[n.server(0)].stream
}

func TestLostSegmentsAreRepeatedOnlyAsTheWindowHasRoom(t *testing.T) {
	t.Parallel()
	n, s := connected(t)
	s.window = 16
	s.enqueue(2, make([]byte, 12*segmentSize))
	s.flush(n.now)
	s.window, s.arrived = 3, uint64(s.sent)+1
	before := s.sent
	if s.repeatLost(n.now.Add(time.Second)); s.sent-before != 3 {
		t.Errorf("it sends %d packets, want 3", s.sent-before)
	}
}

func TestARequestIsUndeliveredUntilTheServerHasAcknowledgedIt(t *testing.T) {
	t.Parallel()
	n, _ := connected(t)
	n.nodes[1].Handler = func(mono.Time, Request) {}
	n.loss = 1
	call := n.ask(0, 1, func(time.Duration) {})
	wait := func() {
		end := n.now.Add(500 * ms)
		n.after(500*ms, func() {})
		n.run(time.Second, func() bool { return n.now >= end })
	}
	if wait(); call.Undelivered(n.now) < 500*ms {
		t.Errorf("it has been on its way for %v, want 500 ms", call.Undelivered(n.now))
	}
	n.loss = 0
	if wait(); call.Undelivered(n.now) != 0 {
		t.Error("it is still on its way")
	}
}
