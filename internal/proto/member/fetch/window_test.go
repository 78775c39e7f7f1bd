package fetch_test

import "testing"

func TestWindowGrowsQuicklyAgainOnceAQueueHasGone(t *testing.T) {
	bundles := chain(600, 4000)
	m := newMember(t, 1, bundleStoreOf(bundles...))
	n := m.neighbours[0]
	m.catchUp(bundles)
	m.run(roundTrip + roundTrip/2)
	n.busyFor = 3 * roundTrip / 2
	m.run(20 * roundTrip)
	n.busyFor = 0
	m.until(18*roundTrip, bundles...)
}
