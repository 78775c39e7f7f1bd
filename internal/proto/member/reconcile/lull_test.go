package reconcile_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
)

func TestPushesThatCrossInAQuietChannelNeedNoSummary(t *testing.T) {
	c, id := newCircle(2), wire.ID{Height: 1}
	c.run(time.Minute)
	c.deliver(id, c.members...)
	for i, member := range c.members {
		member.Pushed(c.now, c.links[1-i], id, true)
	}
	if sent := c.run(time.Minute); sent > 0 || !c.atRest() {
		t.Errorf("%d summaries of a message that each has pushed to the other", sent)
	}
}

// Three members have too few links to follow a stream, so they tell each other of their heads after each lull.
func TestUsualGapOfALivelyChannelIsNoLull(t *testing.T) {
	const gap, linkEnds, seconds = 300 * time.Millisecond, 3 * 2, 30
	c := newCircle(3)
	c.flow(100, gap)
	if sent := c.flow(int(seconds*time.Second/gap), gap); sent > 2*linkEnds*seconds {
		t.Errorf("%d summaries in %d s", sent, seconds)
	}
}
