package engine

import (
	"net/netip"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/net/directory"
)

// Introducers describes the channel's own.
func (c *Channel) Introducers() []directory.Introducer {
	return c.node.Directory.Describe(c.settings.AllIntroducers())
}

func (c *Channel) useIntroducers() {
	if c.awaitsTurn() {
		return
	}
	own := c.settings.AllIntroducers()
	c.node.Directory.Use(c.now(), c.group, directory.List{
		Addrs: slices.Concat(own.Addrs, c.invited.Addrs), Names: slices.Concat(own.Names, c.invited.Names),
	})
}

// TryIntroducers uses further introducers until the next move or restart. They are neither stored nor passed on, since
// an invite does not say whether it is older than the last move.
func (c *Channel) TryIntroducers(now mono.Time, list directory.List) {
	c.node.now, c.invited = now, list
	defer c.node.settle()
	c.useIntroducers()
}

// SetIntroducers replaces the channel's introducers, each as "host:port", here and then at every member.
func (c *Channel) SetIntroducers(now mono.Time, list []string) error {
	c.node.now = now
	defer c.node.settle()
	return c.move(frame.Move{Edition: c.moves.NextEdition(c.node.rand), List: list})
}

func (s *services) Move(to frame.Move) error { return (*Channel)(s).move(to) }

func (c *Channel) move(to frame.Move) error {
	addrs, names, err := hosts.ParseIntroducers(to.List)
	if err != nil {
		return err
	}
	c.amend(func(s *Settings) { s.TakeMove(to.Edition, directory.List{Addrs: addrs, Names: names}) })
	c.invited = directory.List{}
	c.useIntroducers()
	c.moves.Tell(c.now())
	c.emit(Event{Kind: StatusChanged})
	return nil
}

// Contacts returns the addresses of the keepers and of a few reachable members, for an invite.
func (c *Channel) Contacts() []netip.AddrPort { return append(c.keeperAddrs(), c.group.Contacts()...) }

var introducerTexts = folder.IntroducerTexts
