package mesh

import (
	"slices"
	"testing"
	"time"
)

func TestCarrierFindsTheFewTrunksOfEachColour(t *testing.T) {
	eachSeed(t, 3, func(_ *testing.T, w *world) {
		members := w.settled(200, Ready, 0, 0)
		carrier, trunks := members[0], 0
		for colour := range Colours {
			if at := slices.IndexFunc(members[1:], func(m *member) bool { return m.Colour() == colour }); at >= 0 {
				w.demand(Busy, members[1+at])
				trunks++
			}
		}
		w.demand(Carrier, carrier)
		w.run(time.Minute)
		carrier.SetWishes(w.now, Wishes{Demand: Carrier, Tiered: true})
		carrier.host.schedule()
		w.within(10*time.Second, "a link to each trunk", func() bool {
			return len(slices.DeleteFunc(slices.Clone(carrier.Peers()), func(p *Peer) bool { return !p.Trunk() })) == trunks
		})
	})
}
