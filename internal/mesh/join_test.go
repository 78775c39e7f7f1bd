package mesh

import (
	"testing"
	"time"
)

func TestACrowdJoinsThroughIntroducers(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.within(5*time.Second, "one graph", connected(w.crowd(200, 0.55, 0.25)))
}
