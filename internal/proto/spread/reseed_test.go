package spread_test

import (
	"testing"
	"time"
)

func TestSeedsAreSentAgainUntilEnoughAreOutToRebuildTheBundle(t *testing.T) {
	for dead, resends := range map[int]int{2: 0, 12: 2} {
		r := ready(t)
		r.uplink(mbit) // which affords one copy of each piece
		r.reset()
		for _, p := range r.peers[:dead] {
			r.neighbours[p].mute = true
		}
		r.Publish(r.now, r.aligned(4*bundleBytes))
		lost, out := r.sum(r.peers[:dead], signed), r.sum(r.peers[dead:], signed)
		r.wait(5 * time.Second)
		r.expect("seeds to the silent", r.sum(r.peers[:dead], signed), (1+resends)*lost, (1+resends)*lost)
		r.expect("seeds to the others", r.sum(r.peers[dead:], signed), out, out)
	}
}
