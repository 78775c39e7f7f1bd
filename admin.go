package skein

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/policy"
	"kestrel.example/skein/internal/store"
)

var (
	// ErrForbidden means that a role does not allow a call, or that the channel has no owner and so no roles.
	ErrForbidden = policy.ErrForbidden
	// ErrPartial means that a key's role was not lowered, or an invite not revoked, because this node may not know all that should stay.
	// With [RedactAll] it means that the key was banned, but may have more posts than were erased.
	ErrPartial = errors.New("this node may not know all posts and members")
	// ErrUnknownInvite means that the node knows no invite with a key.
	ErrUnknownInvite = policy.ErrUnknownInvite
)

// catchUpWait is how long a moderator's call waits for the node to be up to date.
const catchUpWait = 4 * time.Second

// Admin moderates an owned channel. Each call returns once its records are on this node's disk, from where they spread
// like messages. After an error or a crash, repeat the call.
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

type drafter = func(policy.Signer) ([]record.Draft, error)

func (a Admin) sign(ctx context.Context, draft drafter) error {
	c := a.channel
	return c.node.request(func(now mono.Time, done func(error)) {
		if err := errors.Join(ctx.Err(), c.ended()); err != nil {
			done(err)
			return
		}
		c.inner.Moderate(now, a.owner, draft, done)
	})
}

// try fails as sign would for want of a right, and signs nothing.
func (a Admin) try(draft drafter) (drafts []record.Draft, err error) {
	err = a.channel.with(func(mono.Time) error {
		signer, _, err := a.channel.inner.Signer(a.owner)
		if err == nil {
			drafts, err = draft(signer)
		}
		return err
	})
	return drafts, err
}

// Invite makes an invite that gives the role [Writer] or [Reader] to any number of keys, until it is revoked.
func (a Admin) Invite(ctx context.Context, role Role) (Invite, error) {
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
	if err == nil && revoked {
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
	list, now := append(names, convert(addrs, netip.AddrPort.String)...), uint64(max(0, time.Now().UnixMilli()))
	return a.sign(context.Background(), func(s policy.Signer) ([]record.Draft, error) { return s.Move(now, list) })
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

// Drop makes these posts void although this node has seen them.
func Drop(posts ...PostID) LowerOption {
	return func(l *lowering) { l.drop = append(l.drop, posts...) }
}

// RedactAll makes all of the key's posts void, and redacts those in this node's log, but for the ones named by [Keep].
// If the node is not up to date, the call does that and then fails with [ErrPartial]: repeat it later.
func RedactAll() LowerOption { return func(l *lowering) { l.erase = true } }

// Except shuts out these keys although they had joined by the invite.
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
	draft := func(s policy.Signer) ([]record.Draft, error) {
		return s.Revoke(wire.Key(invite), convert(l.except, func(k Key) wire.Key { return wire.Key(k) }))
	}
	if _, err := a.try(draft); err != nil {
		return err
	}
	if !l.partial && !a.channel.catchUp(ctx, func(s Status) bool { return s.RecordsSynced }) {
		return fmt.Errorf("%w: it has yet to hear who has joined", ErrPartial)
	}
	return a.sign(ctx, draft)
}

// catchUp syncs, and reports whether the status soon meets a test. If the channel has keepers they must end the sync,
// since the neighbours may all lack a kept message.
func (c *Channel) catchUp(ctx context.Context, enough func(Status) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	_ = c.with(func(now mono.Time) error {
		c.inner.Stay(now)
		return nil
	})
	if !c.hasKeepers() {
		_ = c.Sync(ctx) // the status tells
	} else if _, err := c.SyncBy(ctx, ByKeepers); err != nil {
		return false
	}
	for status := range c.Watch(ctx) {
		if enough(status) {
			return true
		}
	}
	return enough(c.Status())
}

// SetRole gives a key a role: [None] bans it, and [Reader] mutes it. Its posts in this node's log then go on standing, and
// all others are void at every member, whenever they were written. So that fails with [ErrPartial] if the node is not
// up to date or lacks history. A second call can add posts. Giving the role back revives none.
//
// Demoting a moderator treats its bans, redactions and invites in the same way.
func (a Admin) SetRole(ctx context.Context, key Key, role Role, options ...LowerOption) error {
	l, c := loweringOf(options), a.channel
	keep := map[wire.PostID]bool{}
	for _, post := range l.keep {
		keep[wirePost(post)] = true
	}
	draft := func(s policy.Signer) ([]record.Draft, error) {
		return s.SetRole(wire.Key(key), record.Role(role), slices.Collect(maps.Keys(keep)))
	}
	if l.erase {
		return a.purge(ctx, draft, func(m *wire.Message) bool { return Key(m.Author) == key && !keep[m.Post()] }, l.partial)
	}
	if _, err := a.try(draft); err != nil {
		return err
	}
	synced := l.partial || c.needsNoCatchUp() || c.catchUp(ctx, isSynced)
	drafts, err := a.try(draft) // the key's role may have changed meanwhile
	if err == nil && len(drafts) > 0 && drafts[0].Kind == record.Lower && !l.partial {
		err = c.checkWhole(synced, role < Writer)
	}
	if err == nil && role < Writer {
		err = c.scan(ctx, func(m *wire.Message) bool { return Key(m.Author) == key }, func(h policy.Header, v engine.Verdict) {
			if !v.Void && !slices.Contains(l.drop, PostID(h.Post)) {
				keep[h.Post] = true
			}
		})
	}
	if err != nil {
		return err
	}
	return a.sign(ctx, draft)
}

func (c *Channel) hasKeepers() bool { return query(c, (*engine.Channel).Visits) }

func (c *Channel) needsNoCatchUp() bool { return !c.hasKeepers() && c.Status().Synced }

func isSynced(s Status) bool { return s.Synced }

func (c *Channel) checkWhole(synced, history bool) error {
	switch s := c.Status(); {
	case history && (s.Floor > 0 || s.Start.Index > 0 || s.Skipped > 0):
		return fmt.Errorf("%w: it lacks some of the history", ErrPartial)
	case !synced:
		return fmt.Errorf("%w: it is not up to date", ErrPartial)
	}
	return nil
}

// purge signs a ban and then redacts the key's posts, with those that others let in before they heard of the ban.
func (a Admin) purge(ctx context.Context, ban drafter, match func(*wire.Message) bool, partial bool) error {
	synced := a.channel.needsNoCatchUp() // the key may be the only neighbour
	if err := a.sign(ctx, ban); err != nil {
		return err
	}
	synced = a.channel.catchUp(ctx, isSynced) || synced
	if err := a.redact(ctx, nil, match); err != nil || synced || partial {
		return err
	}
	return fmt.Errorf("%w: it has set the role and erased the posts that it has, but is not up to date", ErrPartial)
}

// Redact has every member erase the payloads of posts from its files, for good.
func (a Admin) Redact(ctx context.Context, posts ...PostID) error {
	named := map[wire.PostID]bool{}
	for _, post := range posts {
		named[wirePost(post)] = true
	}
	if _, err := a.try(func(s policy.Signer) ([]record.Draft, error) { return s.Redact(nil, nil) }); err != nil {
		return err
	}
	return a.redact(ctx, convert(posts, wirePost), func(m *wire.Message) bool { return named[m.Post()] })
}

// redact redacts posts, and those of the messages in the log that match.
func (a Admin) redact(ctx context.Context, posts []wire.PostID, match func(*wire.Message) bool) error {
	seats := map[policy.Seat]bool{}
	err := a.channel.scan(ctx, match, func(h policy.Header, v engine.Verdict) {
		if !v.Erased {
			posts, seats[h.Seat] = append(posts, h.Post), true
		}
	})
	if err != nil {
		return err
	}
	return a.sign(ctx, func(s policy.Signer) ([]record.Draft, error) {
		return s.Redact(posts, slices.Collect(maps.Keys(seats)))
	})
}

// scan shows visit each message of the log that matches.
func (c *Channel) scan(ctx context.Context, match func(*wire.Message) bool, visit func(policy.Header, engine.Verdict)) error {
	r := reader{channel: c, position: c.Start(), skipsChanges: true, entries: make([]store.Entry, maxBatch)}
	for ctx.Err() == nil {
		entries, err := r.next(maxBatch, func() {})
		if errors.Is(err, ErrTrimmed) {
			r.position = c.Start()
			continue
		}
		if len(entries) == 0 {
			return err
		}
		r.position = Position(entries[len(entries)-1].Position)
		for _, e := range entries {
			if match(e.Message) {
				h := policy.HeaderOf(e.Message)
				visit(h, query(c, func(inner *engine.Channel) engine.Verdict { return inner.Judge(h) }))
			}
		}
	}
	return ctx.Err()
}
