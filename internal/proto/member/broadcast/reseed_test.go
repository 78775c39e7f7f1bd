package broadcast_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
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

func TestSeedsAreNotSentAgainWhileTheirAcksKeepComing(t *testing.T) {
	r := ready(t)
	r.uplink(mbit)
	r.reset()
	for _, n := range r.neighbours {
		n.mute = true
	}
	b := r.aligned(4 * bundleBytes)
	r.Publish(r.now, b)
	seeds := r.sum(r.peers, signed)
	r.wait(rtt)
	for index := range seeds {
		r.Seeded(r.now, frame.Seeded{Prefix: b.ID.Prefix(), Index: uint8(index)})
		r.wait(rtt / 8)
	}
	r.expect("seeds", r.sum(r.peers, signed), seeds, seeds)
}
