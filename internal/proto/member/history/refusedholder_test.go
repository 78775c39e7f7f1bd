package history_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/unmet"
)

func TestHolderBehindAMemberWithNoRoomForTheSearch(t *testing.T) {
	p, a := newPlay(t, at(5), frame.Forgot)
	p.actors[1].stubborn = true
	p.add(p.actors[1], frame.Unaware).holds = at(5)
	p.run(100*time.Second, nil)
	unmet.Bound(t, len(a.Missing) == 0, "it reports %v, which a connected member holds", a.Missing)
}
