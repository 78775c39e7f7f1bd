package batch_test

import (
	"testing"
	"time"
)

func TestBundleCitesNoneOfItsStreamInVainOnAFastNetwork(t *testing.T) {
	c := newCarrier()
	c.trip = 10 * time.Millisecond
	for author := range 200 {
		c.hand(author, c.write(author, 200), 0)
		c.run(4 * time.Millisecond)
		for _, b := range c.bundles {
			c.has[b.ID] = true
		}
	}
	if parents := c.bundles[len(c.bundles)-1].Parents; len(parents) > 1 {
		t.Errorf("its parents are %v", parents)
	}
}
