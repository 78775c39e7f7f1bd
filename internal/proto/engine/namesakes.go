package engine

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/fetch"
)

// A message with this node's key that the folder does not remember is from a life that it has forgotten, or from another
// device. A folder is put back only between two runs, so whatever is written during this one is another device's.
// A date can prove that. A link, or a message that is being published, proves only that another device is in use.

const (
	// clockSlack is by how much another device's clock may be ahead, and its message still count as written just now.
	clockSlack = time.Minute
	// watchedLag is by how much the date of a keyed message may lag behind the clock, if a copy may be reading it. That is
	// far less than a backup's recovery takes.
	watchedLag = 10 * time.Second
)

// kinship is what a member knows in this run of the folder that it may be a copy of.
type kinship struct {
	// original is that folder's origin.
	original link.MemberID
	// inherited is at least the height of every message in the log that this folder has sent and forgotten.
	inherited uint64
}

func (c *Channel) openKinship() {
	c.kinship = kinship{c.group.IDOf(cmp.Or(c.settings.Source, c.settings.OriginNumber())), c.store.Top()}
}

// noteNamesakes is called for each bundle that arrives, and looks for messages that this node's key has sent elsewhere.
func (c *Channel) noteNamesakes(a *fetch.Arrival) {
	// What was fetched and passed on has a hop count at which counting has stopped.
	published := !a.History && (a.Striped || a.Hop < frame.FarHop-1)
	for i := range a.Bundle.Messages {
		if m := &a.Bundle.Messages[i]; c.hasReturned(m) {
			c.noteTwin(m, published)
			c.noteUnstamped(m)
			c.noteUnlined(m)
		}
	}
}

// noteTwin takes such a message. A clock may be wrong, so a rival's must also be news to a member that had caught up.
// One that is published with an earlier date or none may have waited in an outbox, or be part of a burst.
func (c *Channel) noteTwin(m *wire.Message, published bool) {
	fresh, mark := c.datedInThisRun(m), m.Mark()
	if fresh && !slices.Contains(c.settings.Twins, mark) {
		c.amend(func(s *Settings) { s.AddTwin(mark) })
	}
	news := c.synced > 0 && !c.newcomer && c.forgot(m.ID)
	switch {
	case c.settings.RivalOf(mark) != nil:
	case news && fresh && (published || !c.inherits()):
		c.amend(func(s *Settings) { s.AddRival(m) })
		c.branchBeside(m)
	case c.inherits():
		c.inherited = max(c.inherited, m.ID.Height)
	case news && published:
		c.branchBeside(m)
	}
}

// branchBeside parts this folder's stamps from those of the device that has written m, which may yet draw other marks.
func (c *Channel) branchBeside(m *wire.Message) {
	own, theirs := c.settings.ChainMark(), m.Mark()
	if c.settings.NextBranch != 0 || !c.settings.SharesNumberWith(theirs) {
		return
	}
	c.amend(func(s *Settings) { s.PlanBranch(bytes.Compare(own[:], theirs[:]) < 0) })
	if !c.inherits() {
		c.branchAbove(max(c.inherited, m.ID.Height-1))
	}
}

func (c *Channel) datedInThisRun(m *wire.Message) bool {
	date := int64(m.Date)
	return date > max(0, c.node.mindfulSince) && date <= c.node.config.Wall().Add(clockSlack).UnixMilli()
}

// inherits reports whether the folder expects messages that it has sent and forgotten.
func (c *Channel) inherits() bool { return c.settings.Joining || c.Recovering() != "" }

// noteBranch parts this folder's stamps from those of any neighbour that may be a copy of it. A recovery puts that off, since
// it may yet bring own messages. But where no number shows which are the neighbour's, only a height can, so the folder
// branches as soon as it has all that the neighbour had.
func (c *Channel) noteBranch() {
	s, own, ready := &c.settings, c.settings.Lineage(), !c.inherits()
	besideOriginal := false
	for _, p := range c.peers() {
		if !c.isNamesake(p) || p.Lineage.Excludes(own) {
			continue
		}
		number, original := s.NumberOf(p.Lineage), cmp.Or(p.Origin, p.Contact().ID) == c.original
		besideOriginal = besideOriginal || original
		switch {
		case !s.IsStrange(number):
		case original:
			c.amend(func(s *Settings) { s.OriginalNumber = number })
		default:
			c.amend(func(s *Settings) { s.AddTaken(number) })
		}
		if s.NextBranch == 0 && (p.Lineage == own || s.BranchNumber() == 0) {
			c.amend(func(s *Settings) { s.PlanBranch(c.group.ID() < p.Contact().ID) })
		}
		if original || p.Lineage != 0 && !slices.Contains(s.Taken, number) {
			ready = ready || slices.Contains(s.Recovery.Compared, p.Contact().ID)
		}
	}
	if s.BranchNumber() == 0 && s.OriginalNumber != 0 && !besideOriginal { // nothing shows any more what it wrote after they met
		c.amend(func(s *Settings) { s.AddTaken(s.OriginalNumber); s.OriginalNumber = 0 })
	}
	if ready && s.BranchIsDue() {
		c.branchAbove(c.inherited)
	}
}

// branchAbove also ends the burst, so that the copy sees the next message dated in its run.
func (c *Channel) branchAbove(height uint64) {
	c.amend(func(s *Settings) { s.AddBranch(height + 1) })
	c.group.SetLineage(c.settings.Lineage())
	c.datedAt = 0
}

// watched reports whether another device with this key may be in use: the folder has met a copy, has had to overrule what
// was said of it, or is linked to one.
func (c *Channel) watched() bool {
	return c.settings.Branch != nil || c.roll.Self.Turn > 0 || slices.ContainsFunc(c.peers(), c.isNamesake)
}

func (c *Channel) isNamesake(p *mesh.Peer) bool { return p.Key == c.node.Key() }
