package fleetclient

import (
	"cmp"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/proto/feed/push"
)

// An old copy of a folder does not know the subscription that its device has made since, and so could neither pause nor resume it.
// Keepers answer an amendment that fits none with the device's latest word, which the folder then takes for its own.

// forgotten is what a folder that knows of no subscription amends. It is at no gateway, so it fits none.
var forgotten = folder.Subscription{Endpoint: "?"}

// mayHaveForgotten reports whether the folder has no subscription, and knows that it is an old copy.
func (g *Client) mayHaveForgotten() bool {
	cause := g.config.Settings.Recovery.Cause
	return (cause == folder.CauseBackup || cause == folder.CauseCopy) && g.member.Client() != nil && !g.Subscribed()
}

// hasCall reports whether the member owes its keepers a word, or has yet to ask them for one that it may have forgotten.
func (g *Client) hasCall() bool {
	s := g.config.Settings
	return g.owesWord() || s.Fleet.Told.Unsure && !s.Departing && g.member.Client() != nil
}

// recalled returns the marked target that a quorum call has brought back, unless the app has asked for something else since.
func (g *Client) recalled() (push.Target, bool) {
	s, e := g.config.Settings, g.subscription.quorumCall
	if e == nil || s.Fleet.Pending || s.Departing || g.config.Farewells.owes(g.channel()) {
		return push.Target{}, false
	}
	return e.Recalled()
}

// recall stores that. The keepers are then owed the folder's pause, or its end.
func (g *Client) recall(held push.Target) {
	target, mark := held.Unmarked()
	g.changeWish(func(s *folder.Settings) {
		told := &s.Fleet.Told
		s.Fleet.Subscription, told.Successor = (*folder.Subscription)(&target), cmp.Or(told.Successor, mark.Successor)
		told.Marked, told.Unsure = true, true
	})
}
