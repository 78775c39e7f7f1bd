package engine

import (
	"slices"

	"kestrel.example/skein/internal/proto/mono"
)

// Depart leaves the channel as soon as its outbox is empty, since a saved message is resent until it is
// confirmed. Until then Settings.Departing is set, across restarts, and Join calls the departure off.
// No commit may be running.
func (c *Channel) Depart(now mono.Time) error {
	n := c.node
	if !c.owes() {
		return n.Leave(now, c.ID())
	}
	c.amend(func(s *Settings) { s.Departing, s.Paused, s.CreateKey = true, false, nil })
	n.departing = append(n.departing, c)
	n.connect(now)
	return nil
}

// owes reports whether the member has published something that others have yet to confirm.
func (c *Channel) owes() bool {
	messages, _ := c.outbox.Size()
	return messages > 0
}

// finishDepartures leaves the departing channels that owe nothing more. It waits for a running commit,
// which might write their files again.
func (n *Node) finishDepartures(now mono.Time) {
	if n.committing {
		return
	}
	n.departing = slices.DeleteFunc(n.departing, func(c *Channel) bool {
		switch {
		case c.left || !c.settings.Departing:
		case c.owes():
			return false
		default:
			_ = n.Leave(now, c.ID()) // after a failure the marks on disk make the next Open try again
		}
		return true
	})
}
