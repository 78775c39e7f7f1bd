package branch

import (
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// Guide is an author that the carrier links to, because its message cites Dep. After a heal the carrier may have no
// neighbour from the other side, but all of that side's authors reach it, and hold the branch.
type Guide struct {
	Addr netip.AddrPort
	Dep  wire.ID

	citing flow.Meter
	nextAt mono.Time
}

// Choose takes an author that cites what the carrier lacks and is not fetching, and reports whether that is the new guide.
func (g *Guide) Choose(now mono.Time, author netip.AddrPort, dep wire.ID) bool {
	if g.citing.Add(now, time.Second, 1); g.citing.Count(now, time.Second) < leastCiting || now < g.nextAt || !author.IsValid() {
		return false
	}
	g.Addr, g.Dep, g.nextAt = author, dep, now.Add(guideEvery)
	return true
}
