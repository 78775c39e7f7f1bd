package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
)

// In an owned channel, a tick can come between the end of one link and the admission of the next.
func TestSearchGoesOnIfTheOnlyLinkIsReplacedAroundATick(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Forgot)
	p.run(5*time.Second, nil)
	peers := a.peers
	a.peers = nil
	p.run(time.Second, nil)
	a.Down(p.now, peers[0])
	a.peers = peers
	a.Up(p.now, peers[0])
	p.run(2*time.Minute, nil)
	p.same("reported", a.Missing, at(5))
}
