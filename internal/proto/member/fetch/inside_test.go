package fetch_test

import "testing"

// A member that trims may still remember a bundle when it has forgotten the messages in it.
func TestMessageInsideADeliveredBundleIsFetchedAloneAtOnce(t *testing.T) {
	bundles := chain(2, 100)
	message, outer, holder := bundles[0], bundles[1], bundleStoreOf(bundles...)
	holder.inside[message.ID] = outer.ID
	m := newMember(t, 1, holder)
	m.need(outer.ID)
	m.until(2*roundTrip, outer)
	m.need(message.ID)
	m.until(3*roundTrip, message)
}

// To its reader, a message that an abridged bundle omits is a cite, and a neighbour may have logged it by that bundle.
func TestMessageThatAParkedBundleOmitsIsFetchedAloneAtOnce(t *testing.T) {
	bundles := chain(2, 100)
	message, outer, holder := bundles[0], bundles[1], bundleStoreOf(bundles...)
	holder.inside[message.ID] = outer.ID
	m := newMember(t, 1, holder)
	m.parked = outer.ID
	m.need(outer.ID)
	m.until(2*roundTrip, outer)
	m.need(message.ID)
	m.until(3*roundTrip, message)
}

func TestMessageThatAParkedBundleOmitsIsFetchedThoughNothingWatchesIt(t *testing.T) {
	bundles := chain(2, 100)
	message, outer, holder := bundles[0], bundles[1], bundleStoreOf(bundles...)
	holder.inside[message.ID] = outer.ID
	m := newMember(t, 1, holder)
	m.parked = outer.ID
	m.need(outer.ID)
	m.until(2*roundTrip, outer)
	m.need(message.ID)
	delete(m.needs, message.ID)
	m.until(3*roundTrip, message)
}
