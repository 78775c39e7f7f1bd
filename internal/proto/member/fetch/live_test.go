package fetch_test

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/proto/member/fetch"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// A server has many links, and a bundle's parent may be at only one of them.
func TestCiteIsAskedOfTheNeighbourThatSentIt(t *testing.T) {
	bundles, shelves := chain(2, 10), make([]*bundleStore, 200)
	for i := range shelves {
		shelves[i] = bundleStoreOf()
	}
	shelves[7] = bundleStoreOf(bundles...)
	m := newMember(t, 1, shelves...)
	m.needs[bundles[0].ID] = true
	m.Need(m.now, bundles[0].ID, 7, &fetch.Arrival{Bundle: bundles[1], From: m.peers[7]})
	m.expect(m.until(time.Second, bundles[0]) <= 2*roundTrip, "the first request brought it")
}

func TestLastPiecesTakeOneRoundTripThoughOneNeighboursRadioIsOut(t *testing.T) {
	b := chain(1, 7000)[0]
	var took [2]time.Duration
	for out := range took {
		m := newMember(t, 1, bundleStoreOf(b), bundleStoreOf(b))
		m.neighbours[out].mute = true
		m.stripes(m.neighbours[0], b, 0, 3)
		m.stripes(m.neighbours[1], b, 3, 6)
		took[out] = m.until(time.Second, b)
	}
	if (took[0] - took[1]).Abs() > roundTrip/2 {
		t.Errorf("it took %v or %v, by which of the two was out", took[0], took[1])
	}
}

func TestAnOnlyHolderIsGivenTheTimeThatItAsksFor(t *testing.T) {
	b := chain(1, 7000)[0]
	m := newMember(t, 1, bundleStoreOf(b))
	m.neighbours[0].out.Waits[pace.Answer] = time.Second
	m.need(b.ID)
	m.until(3*roundTrip, b)
}

func TestPiecesOutlastAFreezeOfTheirSender(t *testing.T) {
	b := chain(1, 7000)[0]
	m := newMember(t, 1, bundleStoreOf(b))
	m.neighbours[0].mute = true
	m.stripes(m.neighbours[0], b, 0, 3)
	m.run(3 * time.Second)
	m.neighbours[0].mute = false
	m.until(2*time.Second, b)
}
