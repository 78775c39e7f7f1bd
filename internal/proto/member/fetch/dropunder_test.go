package fetch_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
)

func TestDroppedFetchesBringNothing(t *testing.T) {
	bundles := chain(10, 100)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	for _, b := range bundles {
		m.Offered(m.now, m.peers[0], b.ID, frame.FarHop)
	}
	m.DropUnder(bundles[8].ID.Height, func(id wire.ID) bool { return id == bundles[2].ID })
	m.run(time.Minute)
	for i, b := range bundles {
		came := m.has[b.ID].Bundle != nil
		m.expect(came == (i == 2 || i >= 8), "bundle %d has come: %v", i, came)
	}
}
