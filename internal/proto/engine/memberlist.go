package engine

import (
	"slices"

	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/member/budget"
	"kestrel.example/skein/internal/proto/member/membership"
	"kestrel.example/skein/internal/proto/member/watermark"
)

// openMemberList takes the membership that the member's ID was made from before this start.
func (c *Channel) openMemberList(stored *folder.Membership) {
	self := membership.Identity{Stored: c.group.IDOn(stored.Device, stored.MemberNumber()), ID: c.group.ID(), Base: c.group.IDOn(c.settings.NextDevice(), 0)}
	if stored.Device == 0 || stored.KeyOnlyBefore {
		self.KeyBase, self.WasKeyBase = c.group.IDOn(0, 0), c.settings.JoinedWith() == wire.FolderMark{}
	}
	self.Note = folder.LoadMemberListNote(c.node.config.FS, c.id)
	c.memberList = membership.New(c.now(), c.queue, (*membershipHost)(c), c.settings.MemberList, self, c.settings.Departing)
}

func (m *member) Noting(p *mesh.Peer) bool { return m.memberList.Noting(p) }

// unreached reports whether some member is absent, and is cheap enough for every message.
func (c *Channel) unreached() bool {
	if c.memberList.Unreached() || !c.group.Unreached() {
		return c.memberList.Unreached()
	}
	return c.memberList.IsCrowd() || len(c.memberList.Absent()) > 0
}

// needLinks tells the mesh how many neighbours the outbox, a departure and a recovery have use for.
func (c *Channel) needLinks() {
	c.group.Need(c.now(), max(c.outbox.Witnesses(c.peers()), c.returned.Witnesses(c.peers()), c.memberList.Links(), c.wantedLinks))
}

// membershipHost is a channel as its member list sees it.
type membershipHost Channel

func (e *membershipHost) Peers() []*mesh.Peer { return (*Channel)(e).peers() }

func (e *membershipHost) Lost() []link.Contact { return e.group.Absent() }

func (e *membershipHost) Registered() []link.Contact { return e.group.Registered() }

func (e *membershipHost) Headcount() bool {
	c := (*Channel)(e)
	return !c.awaitsTurn() && c.group.Headcount(c.now(), func() {
		c.syncer.HeardIntroducers(c.now())
		c.touch()
	})
}

func (e *membershipHost) Relisting() bool { return e.group.Relisting(e.node.now) }

func (e *membershipHost) Expect(member link.Contact) {
	if c := (*Channel)(e); c.group.Expect(c.now(), member) {
		c.writer.HastenNeighbours()
		c.neighboursChanged()
	}
}

func (e *membershipHost) Seek() {
	if c := (*Channel)(e); c.meshed() {
		c.group.DialAll(c.now())
	}
}

// Save lets further members wait in a kept channel, since the member list has noted their names, and keepers stand in for their addresses.
func (e *membershipHost) Save(r folder.MemberList) {
	e.writer.StoreMemberList(e.node.now, r, (*Channel)(e).hasKeepers())
}

func (e *membershipHost) SaveNow(done func()) {
	c := (*Channel)(e)
	c.amend(func(*Settings) {})
	c.writer.After(func(err error) {
		if err == nil {
			done()
		}
	})
}

func (e *membershipHost) Sending() bool {
	return e.outbox.Unconfirmed() > 0 || (*Channel)(e).keepersLostConfirmed()
}

func (e *membershipHost) Mending() bool {
	return e.cutting || e.mender.Mending() || e.store.Lost() || e.store.ReadFault() != nil
}

func (e *membershipHost) Keeps() bool { return e.node.keeper != nil }

func (e *membershipHost) Heads() []wire.ID { return e.store.Heads() }

func (e *membershipHost) Trimmed(id wire.ID) bool { return e.held.Trimmed(id) }

func (e *membershipHost) List(from wire.ID, below uint64, into []wire.ID) ([]wire.ID, bool) {
	ids, err := e.store.List(from, below, into)
	return ids, err == nil
}

func (e *membershipHost) KeepsFrom() (uint64, bool) {
	c := (*Channel)(e)
	return max(c.store.Floor(), c.store.WholeFrom()), !e.Mending() && !c.choosingStart() && !c.history.MayGet(c.now(), c.watermark.Wanted(watermark.AsHistory))
}

func (e *membershipHost) NoteLeaver(leaver *mesh.Peer) { e.history.NoteLeaver(leaver) }

func (e *membershipHost) AwaitsGaps(leaver *mesh.Peer) bool {
	return e.history.LeaverMayHold((*Channel)(e).now(), leaver, e.watermark.OwedByLeaver()) || e.watermark.RefillUnsynced()
}

func (e *membershipHost) Limits() (offered, demanded frame.Limits) {
	offered = e.node.budget.Limits(frame.Limits{Bytes: e.settings.RetainBytes, Age: e.settings.RetainAge}, len(e.node.channels))
	return offered, budget.Demand(offered, e.store.Bytes(), e.memberList.IsCrowd())
}

func (e *membershipHost) Interest(id wire.ID, head bool) membership.Interest {
	return membership.InterestOf(e.store, id, head, e.watermark.Wants(id))
}

func (e *membershipHost) Fetch(from *mesh.Peer, id wire.ID) {
	c := (*Channel)(e)
	c.storeOffered(c.held.WithOffered(from.Contact().ID, id))
	c.heldBy(from, id)
}

func (e *membershipHost) LeaverHasGone(leaver *mesh.Peer) {
	(*Channel)(e).storeOffered(e.held.WithoutOffersOf(leaver.Contact().ID))
}

func (c *Channel) storeOffered(ids []wire.ID) {
	if !slices.Equal(ids, c.settings.Offered) {
		c.amend(func(s *Settings) { s.Offered = ids })
	}
}
