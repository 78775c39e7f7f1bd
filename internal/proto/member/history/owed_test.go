package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
)

func TestNewsOfAGiveUpCrossesEveryLink(t *testing.T) {
	for stance, spreads := range map[frame.Stance]bool{frame.Passed: true, frame.NeverHad: false} {
		p, last := newPlay(t, at(5), stance)
		for range 3 {
			last = p.add(last, frame.NeverHad)
		}
		p.run(4*time.Minute, func() bool {
			for _, a := range p.actors {
				for _, peer := range a.Onward { // that neighbour fetches what is parked
					if told := a.far[peer.Slot]; told != p.actors[1] {
						told.waits = at(5)
						told.Watch(p.now)
					}
				}
				a.Onward = nil
			}
			return false
		})
		if got := len(last.MissingIDs()) > 0; got != spreads {
			t.Errorf("beside a stance of %d, the last member misses it: %v", stance, got)
		}
	}
}
