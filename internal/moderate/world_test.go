package moderate_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/moderate"
	"kestrel.example/skein/internal/proto/acl/policy"
)

var owner, spare = wire.Key{1}, wire.Key{2}

// folder is a set of records and a log.
type folder struct {
	*policy.State
	log []policy.Header
}

func newFolder() folder { return folder{State: policy.New(owner)} }

// merged returns a new folder with all that the others have.
func merged(folders ...folder) folder {
	all := newFolder()
	for _, f := range folders {
		all.absorb(f)
	}
	return all
}

func (f *folder) absorb(other folder) {
	for r := range other.All() {
		f.Add(r)
	}
	for _, h := range other.log {
		f.deliver(h)
	}
}

func (f *folder) deliver(h policy.Header) {
	if !slices.Contains(f.log, h) {
		f.log = append(f.log, h)
	}
}

func (f *folder) role(key wire.Key) record.Role {
	role, _ := f.Role(key)
	return role
}

// member is one node.
type member struct {
	folder
	key    wire.Key
	backup folder
	// skips counts the channel's first messages, which it has trimmed or has joined after.
	skips   int
	offline bool
}

// world is a channel. What a member signs or writes is confirmed once the member is online.
type world struct {
	*rand.Rand
	confirmed folder
	members   []*member
}

// newWorld returns a channel whose first member is a moderator, and has made an invite for writers.
func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), confirmed: newFolder()}
	creator := w.newMember()
	grant := signed(record.Draft{Kind: record.Grant, Subject: creator.key, Role: record.Moderator})
	creator.Add(grant)
	creator.Add(signed(record.Draft{Kind: record.Invite, Under: grant.ID, Subject: w.newKey(), Role: record.Writer}))
	w.publish(creator)
	return w
}

// signed stands in for signing, which the policy takes as checked.
func signed(d record.Draft) *record.Record {
	r := d.Sign(wire.ChannelID{})
	r.Raw = append(r.Raw, make([]byte, len(record.JoinSignatures{}))...)
	return r
}

func (w *world) newKey() wire.Key { return sha256.Sum256(fmt.Append(nil, w.Uint64())) }

func (w *world) newPost() wire.PostID {
	key := w.newKey()
	return wire.PostID(key[:])
}

func (w *world) newMember() *member {
	m := &member{folder: newFolder(), backup: newFolder(), key: w.newKey()}
	w.members = append(w.members, m)
	return m
}

// invites returns all that were ever confirmed, since all have leaked.
func (w *world) invites() []*record.Record {
	return slices.DeleteFunc(slices.Collect(w.confirmed.All()), func(r *record.Record) bool { return r.Kind != record.Invite })
}

func (w *world) join(m *member, invite *record.Record) *member {
	if grant := w.confirmed.Record(invite.Under); grant != nil {
		m.Add(grant)
	}
	m.Add(invite)
	m.Add(signed(record.Draft{Kind: record.Join, Under: invite.ID, Subject: m.key}))
	w.publish(m)
	return m
}

func (w *world) write(m *member) (h policy.Header) {
	if role, under := m.Role(m.key); role >= record.Writer {
		h = policy.Header{Seat: policy.Seat{Author: m.key, Under: under.Ref()}, Post: w.newPost()}
		m.deliver(h)
		w.publish(m)
	}
	return h
}

func (w *world) publish(m *member) {
	if !m.offline {
		w.confirmed.absorb(m.folder)
	}
}

// pull gives a member each confirmed record and message that comes. Like a real one, it takes a void record only for a message's sake.
func (w *world) pull(m *member, comes func() bool) {
	for tier := range record.Tiers {
		for _, id := range w.confirmed.Standing(tier) {
			if !m.Has(id) && comes() {
				m.Add(w.confirmed.Record(id))
			}
		}
	}
	for _, h := range w.confirmed.log[m.skips:] {
		if slices.Contains(m.log, h) || !comes() {
			continue
		}
		for !m.HasPass(h.Seat) {
			for _, r := range w.confirmed.Credentials(h.Author) {
				m.Add(r)
			}
		}
		m.deliver(h)
	}
}

func (w *world) sync(members ...*member) {
	for _, m := range members {
		w.publish(m)
		w.pull(m, func() bool { return true })
	}
}

// caller is a member during one call.
type caller struct {
	*member
	w  *world
	as wire.Key
	// meanwhile runs after each step.
	meanwhile func()
	// lonely is what AsksOnly says.
	lonely, caughtUp bool
	signed           []*record.Record
}

func (w *world) caller(m *member, as wire.Key) *caller {
	return &caller{member: m, w: w, as: as, meanwhile: func() {}}
}

func (c *caller) Key() wire.Key { return c.key }

func (c *caller) AsksOnly(wire.Key) bool { return c.lonely }

func (c *caller) Nonce() wire.PostID { return c.w.newPost() }

func (c *caller) Look(read func(policy.Signer) error) error {
	defer c.meanwhile()
	signer, err := c.Signer(c.as)
	if err != nil {
		return err
	}
	return read(signer.With(policy.Deputies{Node: c.key, Spare: spare}))
}

func (c *caller) Sign(draft moderate.Drafter) error {
	return c.Look(func(g policy.Signer) error {
		drafts, err := draft(g)
		if err != nil {
			return err
		}
		for _, d := range drafts {
			c.signed = append(c.signed, signed(d))
			c.Add(signed(d))
		}
		c.w.publish(c.member)
		return nil
	})
}

func (c *caller) CatchUp(bool) error {
	defer c.meanwhile()
	if c.offline {
		return moderate.ErrPartial
	}
	c.w.sync(c.member)
	c.caughtUp = true
	return nil
}

func (c *caller) CatchUpOn(wire.Key) error { return c.CatchUp(false) }

func (c *caller) Scan(match func(policy.Header) bool) ([]policy.Header, error) {
	defer c.meanwhile()
	return slices.DeleteFunc(slices.Clone(c.log), func(h policy.Header) bool { return !match(h) }), nil
}

func (c *caller) Whole() bool { return c.skips == 0 }
