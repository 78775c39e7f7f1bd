package skein

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/moderate"
	"kestrel.example/skein/internal/proto/policy"
)

var (
	// ErrForbidden means that a role does not allow a call, or that the channel has no owner and so no roles.
	ErrForbidden = policy.ErrForbidden
	// ErrPartial means that a key's role was not set, or an invite not revoked, because this node may not know all that should stay.
	// From [RedactAll] and [Admin.Redact] it means that the node has erased what it could, and that posts may remain.
	// From [Admin.Invite] it means that no invite was made, because the node cannot tell whether it is still a moderator.
	ErrPartial = moderate.ErrPartial
	// ErrUnknownInvite means that the node knows no invite with a key.
	ErrUnknownInvite = policy.ErrUnknownInvite
)

// Admin moderates an owned channel. Each call returns once its records are on this node's disk, from where they spread
// like messages, and waits briefly for others to store them. One that has synced with keepers fails with [ErrNotSynced] if
// those then fall silent, and any with [ErrForbidden] if the node hears meanwhile that it is no moderator.
// After an error or a crash, repeat the call.
type Admin struct {
	channel *Channel
	owner   ed25519.PrivateKey
}

// Admin acts as this node, which must be a moderator.
func (c *Channel) Admin() Admin { return Admin{channel: c} }

// AsOwner acts with the owner's key, whatever this node's role is.
func (c *Channel) AsOwner(key ed25519.PrivateKey) Admin {
	return Admin{c, append(ed25519.PrivateKey{}, key...)}
}

func (a Admin) sign(ctx context.Context, draft moderate.Drafter) error {
	c := a.channel
	return c.node.request(func(now mono.Time, done func(error)) {
		if err := errors.Join(ctx.Err(), c.ended()); err != nil {
			done(err)
			return
		}
		c.inner.Moderate(now, a.owner, draft, done)
	})
}

// Invite makes an invite that gives the role [Writer] or [Reader] to any number of keys, until it is revoked.
//
// A demoted moderator's invite admits nobody. So if the channel has other members, the call first asks a member or keeper
// whether this node is still a moderator. With nobody in reach it makes no invite, and fails with [ErrPartial]:
// [Admin.InviteOffline] overrides that. The owner needs no such check.
func (a Admin) Invite(ctx context.Context, role Role) (Invite, error) {
	m := &moderator{Admin: a, ctx: ctx}
	err := m.Look(func(s policy.Signer) error { // a call that is not allowed fails without the wait
		_, err := s.Invite(wire.Key{}, record.Role(role))
		return err
	})
	if err != nil {
		return Invite{}, err
	}
	switch known, err := m.learnRole(); {
	case err != nil:
		return Invite{}, err
	case !known:
		return Invite{}, cmp.Or(ctx.Err(), fmt.Errorf("%w: it has made no invite, since nobody in reach can confirm that it is still a moderator", ErrPartial))
	}
	return a.InviteOffline(ctx, role)
}

// InviteOffline is [Admin.Invite] without the check, so it needs no network. If the owner has demoted this node and it has
// not heard of that, the call succeeds and the invite admits nobody.
func (a Admin) InviteOffline(ctx context.Context, role Role) (Invite, error) {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	key, inv := wire.KeyOf(ed25519.NewKeyFromSeed(seed[:])), a.channel.Invite()
	err := a.sign(ctx, func(s policy.Signer) ([]record.Draft, error) { return s.Invite(key, record.Role(role)) })
	if err != nil {
		return Invite{}, err
	}
	revoked, ownership := inv.owned == nil, record.Ownership{}
	err = a.channel.withPolicy(func(s *policy.State) {
		ownership = *a.channel.inner.Settings().Owned
		ownership.Seed, ownership.Grants, inv.owned = seed, s.Grants(key), &ownership
	})
	if err == nil && revoked && role <= a.channel.Status().Role { // the node would join by a better one
		err = a.channel.durably(func(mono.Time) error {
			a.channel.inner.SetInvite(&ownership)
			return nil
		})
	}
	return inv, cmp.Or(err, inv.Check())
}

func (a Admin) move(introducers []string) error {
	addrs, names, err := hosts.ParseIntroducers(introducers)
	if err != nil {
		return err
	}
	list, now := folder.IntroducerTexts(addrs, names), uint64(max(0, time.Now().UnixMilli()))
	return a.run(context.Background(), func(n *moderator) error {
		return n.Sign(func(s policy.Signer) ([]record.Draft, error) { return s.Move(now, list) })
	})
}

// LowerOption adjusts what [Admin.SetRole] and [Admin.Revoke] let stand.
type LowerOption func(*lowering)

type lowering struct {
	keep, drop     []PostID
	except         []Key
	partial, erase bool
}

// Keep lets these posts stand too, such as ones that this node has trimmed. Even with none, it overrides [ErrPartial].
func Keep(posts ...PostID) LowerOption {
	return func(l *lowering) { l.keep, l.partial = append(l.keep, posts...), true }
}

// Drop makes these posts void although this node has seen them. The call fails with [ErrForbidden] if another key wrote
// one, or an earlier mute or ban has kept it. Such a post can only be redacted.
func Drop(posts ...PostID) LowerOption {
	return func(l *lowering) { l.drop = append(l.drop, posts...) }
}

// RedactAll makes the key's posts void, and redacts those in this node's log, but for the ones named by [Keep]. If the node is
// not up to date or lacks history, the call does that and then fails with [ErrPartial]: repeat it later, or on another node.
// Only a moderator keeps its role then. A moderator's node also redacts the posts that reach it after the call.
func RedactAll() LowerOption { return func(l *lowering) { l.erase = true } }

// Except shuts out these keys although they had joined by the invite. One that would keep a role in another way is banned.
func Except(keys ...Key) LowerOption {
	return func(l *lowering) { l.except = append(l.except, keys...) }
}

func loweringOf(options []LowerOption) (l lowering) {
	for _, option := range options {
		option(&l)
	}
	return l
}

func wirePost(p PostID) wire.PostID { return wire.PostID(p) }

// Revoke closes an invite. The members that this node knows to have used it stay, and any other is shut out.
// So it fails with [ErrPartial] unless the node is up to date.
func (a Admin) Revoke(ctx context.Context, invite Key, options ...LowerOption) error {
	l := loweringOf(options)
	if len(l.drop) > 0 || l.erase {
		return fmt.Errorf("%w: Drop and RedactAll apply only to SetRole", ErrForbidden)
	}
	except := convert(l.except, func(k Key) wire.Key { return wire.Key(k) })
	revocation := moderate.Revocation{Invite: wire.Key(invite), Except: except, Partial: l.partial}
	return a.run(ctx, func(n *moderator) error { return revocation.Run(n) })
}

// SetRole gives a key a role: [None] bans it, and [Reader] mutes it. Its posts in this node's log then go on standing, and
// all others are void at every member, whenever they were written. So the call first syncs, and fails with [ErrPartial] if it
// cannot, or if the node lacks history. A second call can add posts. Giving the role back revives none.
// A mute of a key that turns out to be banned leaves it banned.
//
// Demoting a moderator treats its bans, redactions and invites in the same way.
func (a Admin) SetRole(ctx context.Context, key Key, role Role, options ...LowerOption) error {
	l := loweringOf(options)
	if len(l.except) > 0 {
		return fmt.Errorf("%w: Except applies only to Revoke", ErrForbidden)
	}
	change := moderate.RoleChange{
		Key: wire.Key(key), Role: record.Role(role), Keep: convert(l.keep, wirePost), Drop: convert(l.drop, wirePost),
		Erase: l.erase, Partial: l.partial,
	}
	err := a.run(ctx, func(n *moderator) error {
		if err := change.Begin(n); err != nil {
			return err
		}
		a.channel.noteLowering(&change, func(unfinished bool) bool {
			change.Lowers = change.Lowers || unfinished
			return change.Lowers && role > None
		})
		return change.Run(n)
	})
	if err == nil || errors.Is(err, ErrForbidden) {
		a.channel.noteLowering(&change, func(bool) bool { return false })
	}
	return err
}

// noteLowering is [folder.Lowering.Note].
func (c *Channel) noteLowering(change *moderate.RoleChange, unfinished func(was bool) bool) {
	c.node.lowering.Lock()
	defer c.node.lowering.Unlock()
	select {
	case <-c.node.done:
	default:
		folder.Lowering{Channel: wire.ChannelID(c.id), Key: change.Key, Role: change.Role}.Note(c.node.disk, time.Now(), unfinished)
	}
}

// Redact has every member erase the payloads of posts from its files, for good. A post need not be in this node's log.
// But then it may be another moderator's, and stay: if the channel has one, the call redacts and fails with [ErrPartial].
// It does the same if the channel has other members, and no member or keeper can be asked whether this node is still a moderator.
func (a Admin) Redact(ctx context.Context, posts ...PostID) error {
	return a.run(ctx, func(n *moderator) error {
		if err := moderate.Redaction(convert(posts, wirePost)).Run(n); err != nil {
			return err
		}
		return n.confirmRole()
	})
}
