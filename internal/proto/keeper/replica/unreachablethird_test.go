package replica

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/unmet"
)

// To A and C this looks just like TestAReadyKeeperIsInformedByOneWholeSibling.
func TestARestoredSiblingThatCannotReachTheThirdInformsNobody(t *testing.T) {
	w, a, b, c := trio(t)
	w.run(time.Second)
	snapshot, kept := c.clone(), wire.ID{Height: 2}
	w.sever(a, b, true)
	w.sever(a, c, true)
	b.store(room, kept)
	c.store(room, kept)
	w.run(lease + time.Second)
	c.disk = snapshot
	c.start()
	w.sever(b, c, true)
	w.sever(a, c, false)
	w.run(3 * time.Second)
	unmet.Bound(t, !a.seats.Informed(w.now, room), "a keeper that lacks what was kept should not be informed, and goes by its restored sibling's word")
}
