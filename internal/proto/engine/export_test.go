package engine

import (
	"errors"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/member/causal"
	"kestrel.example/skein/internal/proto/member/election"
)

// NoteHasSent does what a first message does in a channel with neighbours.
func (c *Channel) NoteHasSent(now mono.Time) {
	c.node.now = now
	c.settings.Sent = true
	c.writer.StoreSettingsLater()
	c.touch()
	c.node.settle()
}

// ParkLate parks bundles as a late branch is parked.
func (c *Channel) ParkLate(bundles ...*wire.Bundle) (err error) {
	for _, b := range bundles {
		err = errors.Join(err, c.graph.Add(b, causal.Origin{Source: causal.Own, At: c.now(), Delayed: true}))
	}
	return err
}

// PollAuthor does what a carrier does after it has answered a hand-over.
func (c *Channel) PollAuthor(now mono.Time, author uint16, holds bool) {
	c.node.now = now
	c.pollAuthor(election.Route{Path: frame.Path{Slots: [frame.MaxHops]uint16{author}}}, holds)
}

// Logged reports whether id has been delivered.
func (c *Channel) Logged(id wire.ID) bool { return c.store.Has(id) }

// Listed returns the first page of a listing for a neighbour, and Serves whether one can fetch an ID.
func (c *Channel) Listed(room int) ([]wire.ID, error) {
	return (*member)(c).List(wire.ID{}, wire.MaxHeight, make([]wire.ID, 0, room))
}

func (c *Channel) Serves(id wire.ID) bool { return c.servable(id) != nil }

func (c *Channel) MemberList() folder.MemberList { return c.memberList.MemberList }

// Log delivers a bundle. If withheld, it is a message that this member has written while cut off.
func (c *Channel) Log(b *wire.Bundle, withheld bool) {
	if withheld {
		c.outbox.Restore(b, false)
		c.held.Withhold(1, true, c.keepOwn)
		c.held.Withhold(mono.Time(time.Minute), true, c.keepOwn)
	} else {
		c.keepOwn(b)
	}
	c.touch()
	c.node.settle()
}
