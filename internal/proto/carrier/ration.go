package carrier

import (
	"math"
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
)

// A solo message costs every member several times what a carried one does. If authors turned to solos
// whenever the channel was late, it would only get later. So a busy channel rations them.

const (
	// soloRate is about how many solo messages a second a busy channel takes from all its authors, and
	// jamSoloRate the same in a jam.
	soloRate, jamSoloRate = 50, 2
	// crewless is how long a busy channel is rationed with nothing carried. Then nobody can carry, it seems.
	crewless = 4 * time.Second
)

// soloLimit is the same for one author. It holds before the author can have heard of the others' solos.
var soloLimit = flow.Limit{Rate: 20, Burst: 4}

// Rations reports whether b, which is due to be published alone, must wait instead. Behind says that the
// message before it is with the crew still.
func (c *Carrier) Rations(b *wire.Bundle, behind bool) bool {
	now := c.links.Now
	if !c.Busy() || !c.Crewed() || c.links.Members < leastChannel || len(b.Raw) > maxHanded || now.Sub(c.fedAt) > crewless+8*c.lag() && !c.links.Jammed() {
		return false
	}
	// The odds fall so steeply that thousands of waiting authors exceed soloRate only a few times over.
	rate := float64(soloRate)
	if c.links.Crowded() {
		rate = jamSoloRate
	}
	odds := math.Pow(rate/c.soloed.Rate(now, rateMemory/4), 3)
	return behind || c.links.Rand.Float64() > odds || !c.soloing.Take(now, soloLimit, 1)
}
