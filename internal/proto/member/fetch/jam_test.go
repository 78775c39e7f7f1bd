package fetch_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/net/mesh"
)

// In a jam the missing pieces are only waiting, and an answer that overtakes them adds to the queue.
func TestAnswersOnAJammedLinkHardlyShortenTheWaitBeforeARequest(t *testing.T) {
	bundles := chain(20, 7000)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	*m.peers[0] = *mesh.NewJammedPeer(0, roundTrip, 200*time.Millisecond)
	var waits []time.Duration
	for _, b := range bundles {
		m.stripes(m.neighbours[0], b, 0, 6)
		waits = append(waits, m.Deadline().Sub(m.now))
		m.until(2*time.Second, b)
		m.run(time.Second)
	}
	if first, last := waits[0], waits[len(waits)-1]; last < first*3/4 {
		t.Errorf("the wait fell from %v to %v", first, last)
	}
}
