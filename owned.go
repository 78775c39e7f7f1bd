package skein

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/each"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/acl/acllog"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
)

// CreateOwned is [Node.CreateWith] for a channel with roles, bans and redactions. This node is its first moderator, and
// [Channel.Invite] makes writers. Only the owner's key can appoint or demote a moderator. The node does not store it.
func (n *Node) CreateOwned(key, name string, owner ed25519.PrivateKey, introducers []string, options ...JoinOption) (*Channel, error) {
	if len(owner) != ed25519.PrivateKeySize || !owner.Equal(ed25519.NewKeyFromSeed(owner.Seed())) || Key(wire.KeyOf(owner)) == n.Key() {
		return nil, fmt.Errorf("%w: the owner's key must be an Ed25519 private key, and not the node's", ErrForbidden)
	}
	var ownership record.Ownership
	rand.Read(ownership.Salt[:])
	rand.Read(ownership.Seed[:])
	n.driver.Engine.Found(&ownership, owner)
	return n.create(key, Invite{Secret: ownership.Secret(), Name: name, owned: &ownership}, introducers, options)
}

// Role is what a key may do in a channel. Each role includes those before it. It marshals as its String.
type Role uint8

const (
	// None is the role of a key that is banned, or was never admitted. Members send it no messages.
	None Role = iota
	// Reader may read.
	Reader
	// Writer may send. In a channel with no owner, everybody is one.
	Writer
	// Moderator may use [Channel.Admin] and [Channel.SetIntroducers].
	Moderator
)

var roleNames = []string{"none", "reader", "writer", "moderator"}

func (r Role) String() string {
	if r > Moderator {
		return fmt.Sprintf("Role(%d)", uint8(r))
	}
	return roleNames[r]
}

// MarshalText implements [encoding.TextMarshaler].
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (r *Role) UnmarshalText(text []byte) error {
	at := slices.Index(roleNames, string(text))
	if at < 0 {
		return fmt.Errorf("%.80q is not a role: want one of %q", text, roleNames)
	}
	*r = Role(at)
	return nil
}

// Grant names the grant or the invite under which a message of an owned channel was written. It marshals as its String.
type Grant [8]byte

// String returns the name in hex.
func (g Grant) String() string { return fmt.Sprintf("%x", g[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (g Grant) MarshalText() ([]byte, error) { return []byte(g.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (g *Grant) UnmarshalText(text []byte) error { return parseHex(g[:], "a grant", string(text)) }

// Owner returns the key of the channel's owner, or zero if it has none.
func (inv Invite) Owner() Key {
	if inv.owned == nil {
		return Key{}
	}
	return Key(inv.owned.Owner)
}

// Key returns the key by which [Admin.Revoke] knows an invite to an owned channel, or zero. In such a channel,
// [Channel.Invite] gives the one that the node joined by. Once that is revoked it has no Key and admits nobody, until
// [Admin.Invite] or [Node.Join] replaces it.
func (inv Invite) Key() Key {
	if inv.owned == nil {
		return Key{}
	}
	return Key(inv.owned.Key())
}

// liveInvite returns the node's own invite to an owned channel, unless that has been revoked.
func (c *Channel) liveInvite() *record.Ownership {
	state, err := c.inner.Policy()
	if err != nil {
		return nil
	}
	own := c.inner.Settings().Owned
	if key := own.Key(); !slices.ContainsFunc(state.Invites(), func(m policy.Member) bool { return m.Key == key }) {
		return nil
	}
	return own
}

// Member is a key that has a role in an owned channel, whether or not its node is still in the channel.
type Member struct {
	Key  Key  `json:"key"`
	Role Role `json:"role"`
	// Invite is the [Invite.Key] that gave the role, or zero.
	Invite Key `json:"invite,omitzero"`
}

func publicMember(m policy.Member) Member { return Member{Key(m.Key), Role(m.Role), Key(m.Invite)} }

// withPolicy runs call under the node's mutex. It fails with ErrForbidden in a channel that has no owner.
func (c *Channel) withPolicy(call func(*policy.State)) error {
	return c.with(func(mono.Time) error {
		state, err := c.inner.Policy()
		if err == nil {
			call(state)
		}
		return err
	})
}

// Members returns up to limit members of an owned channel whose keys follow after, in order. The zero Key is the start.
// The list may lack some until [Status.RecordsSynced].
func (c *Channel) Members(after Key, limit int) ([]Member, error) {
	return c.pageOf((*policy.State).Members, after, limit)
}

// Banned is [Channel.Members] for the keys that a ban or a revocation has shut out. Giving one a role lets it back in.
func (c *Channel) Banned(after Key, limit int) ([]Member, error) {
	return c.pageOf((*policy.State).Banned, after, limit)
}

func (c *Channel) pageOf(list func(*policy.State) []policy.Member, after Key, limit int) ([]Member, error) {
	var members []policy.Member
	err := c.withPolicy(func(s *policy.State) { members = list(s) })
	members = slices.DeleteFunc(members, func(m policy.Member) bool { return bytes.Compare(m.Key[:], after[:]) <= 0 })
	return each.Map(members[:min(len(members), max(limit, 0))], publicMember), err
}

// Invites returns the key of each invite to an owned channel that still admits, with the role that it gives.
func (c *Channel) Invites() (invites []Member, err error) {
	err = c.withPolicy(func(s *policy.State) { invites = each.Map(s.Invites(), publicMember) })
	return invites, err
}

// Change says that a ban, a redaction or the undoing of one may have changed the verdicts of messages that the app has
// read. Pass those that it has stored, with these authors or posts, to [Channel.Judge].
type Change struct {
	Keys  []Key    `json:"keys"`
	Posts []PostID `json:"posts"`
}

func (c *Change) size() int {
	return messageOverhead + len(c.Keys)*len(Key{}) + len(c.Posts)*len(PostID{})
}

// meetChange notes a change that comes next, and returns how many of count entries precede the one after.
func (r *reader) meetChange(count int) int {
	if r.skipsChanges || !r.channel.owned {
		return count
	}
	place := r.channel.inner.Place(store.Position(r.position))
	if place.Change != nil {
		r.change = r.channel.change(place)
	}
	return int(min(uint64(count), place.Room))
}

// change returns the entry that a reader gets for a change.
func (c *Channel) change(at acllog.Place) *Message {
	state, _ := c.inner.Policy() // only an owned channel has changes
	change := &Change{Keys: []Key{}, Posts: []PostID{}}
	for _, key := range at.Change.Keys {
		change.Keys = append(change.Keys, Key(key))
	}
	for _, redact := range at.Change.Redacts {
		change.Posts = append(change.Posts, each.Map(state.Posts(redact), func(p wire.PostID) PostID { return PostID(p) })...)
	}
	return &Message{Position: Position(at.At), Channel: c.id, Change: change}
}

// Verdict is what the records of an owned channel say of a message. It stands if no field is true.
type Verdict struct {
	// Void and Erased are as in [Message].
	Void   bool `json:"void"`
	Erased bool `json:"erased"`
	// Unknown is true if the node has yet to hear how the author was admitted. It has for each message that it has delivered.
	Unknown bool `json:"unknown"`
	// Repeat is true if the message was void for a time, and a retry is shown in its place. Hide it, even if it was shown before.
	Repeat bool `json:"repeat,omitempty"`
}

// Judge returns the present verdict of a message, which need not be in the log. It reads only Post, Author and Under.
func (c *Channel) Judge(m Message) (v Verdict, err error) {
	err = c.with(func(mono.Time) error {
		v = c.verdict(&m)
		return nil
	})
	return v, err
}

func (c *Channel) verdict(m *Message) Verdict {
	v := c.inner.Judge(m.header())
	state, err := c.inner.Policy()
	return Verdict{Void: v.Void, Erased: v.Erased, Unknown: v.Unknown, Repeat: err == nil && state.Replaced(m.header())}
}

func (m *Message) header() policy.Header {
	return policy.Header{Seat: policy.Seat{Author: wire.Key(m.Author), Under: wire.GrantRef(m.Under)}, Post: wire.PostID(m.Post)}
}

// mark applies the verdicts to messages that have been read. If the channel has ended meanwhile, it returns none.
func (c *Channel) mark(messages []Message) []Message {
	if !c.owned {
		return messages
	}
	return query(c, func(*engine.Channel) []Message {
		for i := range messages {
			m := &messages[i]
			if c.markOne(m); m.Repeat {
				m.Payload = nil
			}
		}
		return messages
	})
}

func (c *Channel) markOne(m *Message) {
	v := c.verdict(m)
	m.Repeat = m.Repeat || v.Repeat
	if m.Void, m.Erased = m.Void || v.Void, m.Erased || v.Erased; m.Void || m.Erased || v.Unknown {
		m.Payload, m.Mentioned = nil, false
	}
}

// bannedWait is how long a Sync waits to hear that a ban has been lifted. One such channel must not hold up [Node.Sync] for longer.
const bannedWait = 3 * time.Second

func (c *Channel) boundIfBanned(ctx context.Context) (context.Context, context.CancelFunc) {
	if !c.owned || query(c, (*engine.Channel).Role) > record.None {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, bannedWait)
}

// isVoid reports whether id is a message in the outbox or the log that a ban has made void.
func (c *Channel) isVoid(id ID) bool {
	if !c.owned {
		return false
	}
	m := c.inner.InOutbox(wire.ID(id))
	if e, err := c.inner.Get(wire.ID(id)); err == nil {
		m = e.Message
	}
	if m == nil {
		header, known := c.inner.Retried(wire.ID(id))
		return known && c.inner.Judge(header).Void
	}
	return c.inner.Judge(policy.HeaderOf(m)).Void
}

var errVoid = fmt.Errorf("%w: the message is void, since its author may not write", ErrForbidden)

// failVoid ends the waits for the confirmation of such messages.
func (c *Channel) failVoid() {
	for id := range c.confirming {
		if c.isVoid(id) {
			c.confirming.settle(id, errVoid)
		}
	}
}
