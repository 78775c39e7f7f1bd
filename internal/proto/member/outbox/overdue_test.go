package outbox_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// The first message's wait ends just after a second neighbour has linked. The next has yet to have its own.
func TestNeighbourThatHasJustLinkedIsNotOverdue(t *testing.T) {
	s := newScript(t, 1, 1)
	s.unreached = true
	for range 9 {
		s.receipt(0, frame.Receipt{ID: s.sent[0]})
		s.wait(time.Second)
	}
	s.say(1)
	s.receipt(0, frame.Receipt{ID: s.sent[1]})
	late := mesh.NewPeer(1, 50*time.Millisecond)
	late.Key, s.peers, s.unreached = wire.Key{1}, append(s.peers, late), false
	s.Up(s.now, s.peers)
	s.wait(1500 * time.Millisecond)
	s.expect("only the first has waited in vain", s.sent[0])
	s.receipt(1, frame.Receipt{ID: s.sent[1]})
	s.expect("every member has the second", s.sent...)
}

// They have joined from now, and a member further away may have the message.
func TestAuthorThatAllNeighboursRefuseLooksForMore(t *testing.T) {
	s := newScript(t, 4, 1)
	for slot := range s.peers {
		s.receipt(slot, frame.Receipt{ID: s.sent[0], Others: 9, Skipped: true})
	}
	if s.wait(11 * time.Second); s.Stranded(s.peers) != 1 || s.Witnesses(s.peers) <= 4 {
		t.Errorf("with %d stranded, it has use for %d", s.Stranded(s.peers), s.Witnesses(s.peers))
	}
}
