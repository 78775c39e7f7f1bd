package mesh

import (
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/net/link"
)

// A deadline in the past would tell the node that it has been frozen, and it would drop its links.
func TestExpectingAMemberSetsNoDeadlineInThePast(t *testing.T) {
	w := newWorld(t, 1, 0)
	a, _ := w.pair()
	w.run(time.Minute)
	a.Expect(w.now, link.Contact{ID: 7, Addr: netip.MustParseAddrPort("192.0.2.7:7")})
	if due := a.node.Deadline(); due < w.now {
		t.Errorf("the deadline is %v ago", w.now.Sub(due))
	}
}
