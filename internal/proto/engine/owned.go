package engine

import (
	"cmp"
	"crypto/ed25519"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/acl"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/member/election"
)

// Verdict is what an owned channel's records say of a message.
type Verdict = acl.Verdict

func (c *Channel) openOwned(stored folder.Records) {
	n := c.node
	if c.settings.Owned == nil {
		return
	}
	state := policy.New(c.settings.Owned.Owner)
	if n.config.Established != nil {
		state.Share(n.config.Established(c.id))
	}
	c.owned = acl.Open(acl.Config{
		Channel: c.id, Key: n.key, Codec: n.config.Codec, Rand: n.rand, Out: c.queue,
		FS: n.config.FS, Commits: n.commits, Store: c.store, Graph: c.graph, Settings: &c.settings, Amend: c.amend,
	}, (*services)(c), state, stored)
	c.store.DiscountTries(state.VoidTries)
	c.owned.UseInvite()
}

// peers returns the links that are up and carry messages, oldest first.
func (c *Channel) peers() []*mesh.Peer {
	if c.owned != nil {
		return c.owned.RecordSync().Admitted()
	}
	return c.group.Peers()
}

// neighbourhood is a channel's group with only those links.
type neighbourhood struct {
	*mesh.Group
	c *Channel
}

func (n neighbourhood) Peers() []*mesh.Peer { return n.c.peers() }

// Found signs the first records of a new channel. It may run on any goroutine.
func (n *Node) Found(ownership *record.Ownership, owner ed25519.PrivateKey) {
	ownership.Found(owner, n.key)
}

// SetInvite replaces the invite in the settings of an owned channel.
func (c *Channel) SetInvite(ownership *record.Ownership) {
	c.amend(func(s *Settings) { s.Owned = ownership })
}

// MayServe reports whether a key may be sent the channel's messages.
func (c *Channel) MayServe(key wire.Key) bool { return c.owned.MayServe(key) }

// Role returns this member's. In an open channel everybody is a writer.
func (c *Channel) Role() record.Role { return c.owned.Role() }

// RecordsStatus is [acl.Guard.Status].
func (c *Channel) RecordsStatus() (synced, full bool) { return c.owned.Status() }

// Policy returns the channel's records, for reading.
func (c *Channel) Policy() (*policy.State, error) { return c.owned.Policy() }

// Judge returns a message's verdict.
func (c *Channel) Judge(h policy.Header) Verdict { return c.owned.Judge(h) }

// Retried is [idempotency.Keys.Retried].
func (c *Channel) Retried(id wire.ID) (policy.Header, bool) { return c.keys.Retried(id) }

// Moderate signs what draft returns with the owner's key, or if that is nil with the node's, and calls done once the records
// are stored and count. Done is never called if the node closes first.
func (c *Channel) Moderate(now mono.Time, owner ed25519.PrivateKey, draft func(policy.Signer) ([]record.Draft, error), done func(error)) {
	c.node.now = now
	c.fleetClient.Moderate(owner, draft, forApp(done))
	c.node.settle()
}

// Signer returns who would sign for Moderate, or why nobody can.
func (c *Channel) Signer(owner ed25519.PrivateKey) (policy.Signer, ed25519.PrivateKey, error) {
	return c.owned.Signer(owner)
}

func (s *services) Admit(p *mesh.Peer, packets [][]byte) {
	s.group.Readmit(p)
	(*listener)(s).Up(s.Now(), p)
	for _, frames := range packets {
		(*Channel)(s).receive(election.Route{Peer: p}, frames)
	}
}

func (s *services) Expel(p *mesh.Peer) {
	s.syncer.Disown(p)
	s.election.Dismiss(s.Now(), p)
	(*listener)(s).Down(s.Now(), p)
}

func (s *services) Shun(p *mesh.Peer) {
	s.group.Shun(s.Now(), p)
	s.memberList.Bar(s.Now(), p)
}

func (s *services) ReceiveFleet(from election.Route, body []byte) {
	(*Channel)(s).receiveFleet(from, frame.KindFleet, body)
}

func (s *services) Fleet() *fleet.List { return cmp.Or((*Channel)(s).Fleet(), s.fleetClient.List()) }

func (s *services) Signed(records []*record.Record) { s.fleetClient.Signed(records) }

func (s *services) Rejudged() {
	s.fleetClient.ReviewList()
	(*Channel)(s).emit(Event{Kind: Rejudged})
}

// rejudging reports whether records have come whose effect the app cannot read yet.
func (c *Channel) rejudging() bool { return c.owned.Changing() }
