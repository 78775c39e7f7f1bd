package pace

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/net/mesh"
)

// Links forget their least delay after 10 to 20 s, each in its own time, so the run goes past that.
func TestLongerRouteThatAlsoLosesPacketsIsNoQueue(t *testing.T) {
	for name, links := range map[string]int{"one link": 1, "five links": 5} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, func(t *testing.T, seed uint64) {
				r := newRig(t, seed, 1, links)
				h := r.hosts[0]
				r.loss = 0
				h.stream(0.8 * megabit)
				r.run(6 * time.Second)
				r.delay, r.loss = r.delay+190*ms, 0.15
				r.run(5 * time.Second)
				dropped := h.scheduler.Dropped()
				r.run(20 * time.Second)
				expect(t, h.scheduler.Dropped() == dropped, "%d dropped from 5 s after the change", h.scheduler.Dropped()-dropped)
			})
		})
	}
}

func TestSmallFramesShareAPacketOnAJammedLink(t *testing.T) {
	s := newScript(1)
	q, jammed := s.Open(s), mesh.NewJammedPeer(1, 80*ms, 400*ms)
	q.Send(s.now, jammed, in(Control), []byte("a"))
	q.Send(s.now, s.peers[0], in(Control), []byte("clear"))
	s.expect(t, 150*ms, "clear")
	q.Send(s.now, jammed, in(Control), []byte("b"))
	s.expect(t, 50*ms, "ab")
}
