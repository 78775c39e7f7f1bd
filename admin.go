package skein

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/each"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/hosts"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/moderate"
	"kestrel.example/skein/internal/proto/acl/policy"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/feed/rpc"
	"kestrel.example/skein/internal/store"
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
	except := each.Map(l.except, func(k Key) wire.Key { return wire.Key(k) })
	revocation := moderate.Revocation{Invite: wire.Key(invite), Except: except, Partial: l.partial}
	return a.run(ctx, func(n *moderator) error { return revocation.Run(n) })
}

// SetRole gives a key a role: [None] bans it, and [Reader] mutes it. Its posts in this node's log then go on standing, and
// all others are void at every member, whenever they were written. So the call first syncs, and fails with [ErrPartial] if it
// cannot, if the node lacks history, or if the key has not called the keepers since all three were down. A second call can add posts. Giving the role back revives none.
// A mute of a key that turns out to be banned leaves it banned.
//
// Demoting a moderator treats its bans, redactions and invites in the same way.
func (a Admin) SetRole(ctx context.Context, key Key, role Role, options ...LowerOption) error {
	l := loweringOf(options)
	if len(l.except) > 0 {
		return fmt.Errorf("%w: Except applies only to Revoke", ErrForbidden)
	}
	change := moderate.RoleChange{
		Key: wire.Key(key), Role: record.Role(role), Keep: each.Map(l.keep, wirePost), Drop: each.Map(l.drop, wirePost),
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
	case <-c.node.driver.Done:
	default:
		folder.Lowering{Channel: wire.ChannelID(c.id), Key: change.Key, Role: change.Role}.Note(c.node.driver.Disk, time.Now(), unfinished)
	}
}

// Redact has every member erase the payloads of posts from its files, for good. A post need not be in this node's log.
// But then it may be another moderator's, and stay: if the channel has one, the call redacts and fails with [ErrPartial].
// It does the same if the channel has other members, and no member or keeper can be asked whether this node is still a moderator.
func (a Admin) Redact(ctx context.Context, posts ...PostID) error {
	return a.run(ctx, func(n *moderator) error {
		if err := moderate.Redaction(each.Map(posts, wirePost)).Run(n); err != nil {
			return err
		}
		return n.confirmRole()
	})
}

// A moderator's call waits catchUpWait for its Sync. While the node seems up to date it waits up to longCatchUpWait, which
// outlasts the link to a neighbour that has vanished.
const catchUpWait, longCatchUpWait = 4 * time.Second, 15 * time.Second

// membersWait is how long it first gives the members of a channel with keepers, who may hold what is confirmed and not kept.
const membersWait = 3 * time.Second

// doubtPoll is how often it then looks whether a doubt remains.
const doubtPoll = 200 * time.Millisecond

// moderator is a channel as one call of an [Admin] sees it. It implements [moderate.Node].
type moderator struct {
	Admin
	ctx              context.Context
	caughtUp, signed bool
	// under is the grant by which it has signed.
	under record.ID
}

// run makes a call, and then gives others time to store its records. Otherwise a phone that sleeps at once would hold back
// a ban, which later voids what keepers have accepted meanwhile.
func (a Admin) run(ctx context.Context, call func(*moderator) error) error {
	m := &moderator{Admin: a, ctx: ctx}
	switch err := call(m); {
	case !m.signed:
		return err
	case err != nil || !m.caughtUp || !a.channel.hasKeepers():
		brief, cancel := context.WithTimeout(ctx, catchUpWait)
		defer cancel()
		a.channel.awaitRecords(brief, false)
		return cmp.Or(err, m.Look(m.stillSigns))
	case !a.channel.awaitRecords(ctx, true):
		return cmp.Or(m.Look(m.stillSigns), fmt.Errorf("%w: the call has taken effect on this node, but the keepers have yet to store it", ErrNotSynced))
	}
	return m.Look(m.stillSigns)
}

// stillSigns fails if the node has heard of its demotion since it signed. That ends the wait too, since void records are not owed.
func (m *moderator) stillSigns(signer policy.Signer) error {
	if signer.Under != m.under {
		return fmt.Errorf("%w: it has been appointed anew, so repeat the call", ErrPartial)
	}
	return nil
}

// confirmRole follows a call that has signed without catching up. If the owner has demoted this node meanwhile, those records are
// void at every other member. So the call succeeds only once the node has compared its records with others' and is still a moderator.
func (m *moderator) confirmRole() error {
	known, err := m.learnRole()
	if err = cmp.Or(err, m.Look(m.stillSigns)); err != nil || known {
		return err
	}
	return fmt.Errorf("%w: the call has taken effect on this node, but nobody in reach can confirm that it is still a moderator; repeat the call online", ErrPartial)
}

// learnRole fetches the records of others, which would include this node's demotion, and reports whether it has got them.
// The owner cannot be demoted, and a node that knows no other member has nobody to ask. It fails if the node is no moderator.
func (m *moderator) learnRole() (known bool, err error) {
	needless, self := m.caughtUp, m.Key()
	err = m.Look(func(signer policy.Signer) error {
		needless = needless || signer.IsOwner() || !slices.ContainsFunc(signer.State().Members(), func(other policy.Member) bool { return other.Key != self })
		return nil
	})
	if err != nil || needless {
		return needless, err
	}
	ctx, cancel := context.WithTimeout(m.ctx, m.within(catchUpWait))
	defer cancel()
	known = m.channel.compareRecords(ctx)
	return known, m.Look(func(policy.Signer) error { return nil })
}

// within shortens a wait, if need be, so that the call has time left before its deadline for what follows.
func (m *moderator) within(wait time.Duration) time.Duration {
	if deadline, bounded := m.ctx.Deadline(); bounded {
		return min(wait, time.Until(deadline)/4*3)
	}
	return wait
}

// compareRecords waits for the records of two keepers, or of all neighbours if there are no keepers. Once ctx has ended,
// one neighbour's will do. It reports whether the node has got any of those.
func (c *Channel) compareRecords(ctx context.Context) bool {
	ticket, err := c.beginSync()
	for ; err == nil && ctx.Err() == nil; time.Sleep(leaverPoll) {
		if query(c, func(inner *engine.Channel) bool { return inner.RecordsCompared(ticket) }) {
			return true
		}
	}
	return err == nil && query(c, (*engine.Channel).RecordsComparedWithOne)
}

func (m *moderator) Key() wire.Key { return wire.Key(m.channel.node.Key()) }

func (m *moderator) Nonce() (nonce wire.PostID) {
	rand.Read(nonce[:])
	return nonce
}

func (m *moderator) Sign(draft moderate.Drafter) error {
	err := m.sign(m.ctx, func(signer policy.Signer) ([]record.Draft, error) {
		m.under = signer.Under
		return draft(signer)
	})
	m.signed = m.signed || err == nil
	return err
}

func (m *moderator) Look(read func(policy.Signer) error) error {
	return m.channel.with(func(mono.Time) error {
		signer, _, err := m.channel.inner.Signer(m.owner)
		if err != nil {
			return err
		}
		return read(signer)
	})
}

func (c *Channel) hasKeepers() bool { return query(c, (*engine.Channel).Visits) }

func (m *moderator) AsksOnly(key wire.Key) bool {
	linked := m.channel.Status().Neighbours
	return len(linked) > 0 && !m.channel.hasKeepers() && !slices.ContainsFunc(linked, func(n Neighbour) bool { return n.Key != Key(key) })
}

func (m *moderator) CatchUp(joins bool) error {
	c, wait := m.channel, m.within(longCatchUpWait)
	ctx, cancel := context.WithTimeout(m.ctx, wait)
	defer cancel()
	_ = c.with(func(now mono.Time) error {
		c.inner.Stay(now)
		return nil
	})
	if c.hasKeepers() {
		c.askMembers(ctx, min(membersWait, wait/3))
	}
	impatience := time.AfterFunc(catchUpWait, func() {
		defer cancel()
		for status := range c.Watch(ctx) {
			if !status.Synced || status.Recovering != "" || c.hasKeepers() {
				return
			}
		}
	})
	defer impatience.Stop()
	if why := c.catchUp(ctx, joins); why != "" {
		return fmt.Errorf("%w: %s", ErrPartial, why)
	}
	m.caughtUp = true
	return nil
}

var (
	errUnanswered = fmt.Errorf("%w: %s", ErrPartial, notUpToDate)
	errUnheard    = fmt.Errorf("%w: the keepers have been down, and that member has not called them since", ErrPartial)
)

// CatchUpOn tries twice, since keepers that are just returning may refuse the question and still end the Sync.
func (m *moderator) CatchUpOn(author wire.Key) error {
	if err := m.askAndCatchUp(author); !errors.Is(err, errUnanswered) {
		return err
	}
	return m.askAndCatchUp(author)
}

// askAndCatchUp asks first, so that the Sync brings what the author has handed in by the time of the answer.
func (m *moderator) askAndCatchUp(author wire.Key) error {
	c := m.channel
	var question *rpc.CallerQuestion
	_ = c.with(func(now mono.Time) error { // CatchUp fails in a channel that has ended
		question = c.inner.AskAboutCaller(now, author)
		return nil
	})
	if question == nil {
		return m.CatchUp(false)
	}
	err := m.CatchUp(false)
	var answered, unheard bool
	c.node.driver.Step(func(*engine.Node, mono.Time) { answered, unheard = question.End() })
	switch {
	case err != nil || slices.ContainsFunc(c.Status().Neighbours, func(n Neighbour) bool { return n.Key == Key(author) }):
		return err
	case unheard:
		return errUnheard
	case !answered:
		return errUnanswered
	}
	return nil
}

// askMembers waits a while for links to them, since the first may be behind too, and then for what the neighbours have. All may be asleep, so it cannot fail.
func (c *Channel) askMembers(ctx context.Context, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for settled := false; !settled && ctx.Err() == nil; time.Sleep(leaverPoll) {
		c.node.driver.Step(func(_ *engine.Node, now mono.Time) { settled = c.inner.AmongMembersSince() <= now.Add(-membersWait/2) })
	}
	ticket, err := c.beginSync()
	answered := func(inner *engine.Channel) bool { return inner.NeighboursAnswered(ticket) }
	for err == nil && ctx.Err() == nil && !query(c, answered) {
		time.Sleep(leaverPoll)
	}
}

// catchUp syncs, and returns why the node may still be behind when ctx ends, or "". If the channel has keepers they must
// end the Sync, since the neighbours may all lack a kept message.
func (c *Channel) catchUp(ctx context.Context, joins bool) string {
	basis, err := ByNeighbours, error(nil)
	if !c.hasKeepers() {
		basis, err = c.SyncBy(ctx, ByNeighbours)
	}
	if basis != ByKeepers && c.hasKeepers() { // it may have learnt of them meanwhile
		basis, err = c.SyncBy(ctx, ByKeepers)
	}
	if err != nil {
		return notUpToDate
	}
	why := c.doubt(basis, joins)
	for tick := time.Tick(doubtPoll); why != "" && why != noWitness && ctx.Err() == nil; why = c.doubt(basis, joins) {
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
	return why
}

const (
	notUpToDate = "it is not up to date"
	noWitness   = "its neighbours have only just come online themselves, and other members do not answer"
)

// doubt returns why a node whose Sync has succeeded may be behind all the same, or "".
func (c *Channel) doubt(basis Basis, joins bool) string {
	why := notUpToDate
	_ = c.with(func(now mono.Time) error { // a channel that has ended is not up to date
		hasJoins, _ := c.inner.RecordsStatus()
		switch status := c.inner.StatusAt(now); {
		case status.Recovering != "":
			why = "it is recovering"
		case joins && basis == ByKeepers && !c.inner.LinkKeeper(now), joins && !hasJoins: // a visit brings only the joins of authors
			why = "it has yet to hear who has joined"
		case c.inner.LacksUnkept():
			why = "it lacks a message that the keepers have no room for"
		case !status.Synced:
		case basis != ByKeepers && !c.inner.IsWitness(now):
			why = noWitness
		default:
			why = ""
		}
		return nil
	})
	return why
}

func (m *moderator) Scan(match func(policy.Header) bool) (found []policy.Header, err error) {
	c := m.channel
	r := reader{channel: c, position: c.Start(), skipsChanges: true, entries: make([]store.Entry, maxBatch)}
	for m.ctx.Err() == nil {
		entries, err := r.next(maxBatch, func() {})
		if errors.Is(err, ErrTrimmed) {
			r.position = c.Start()
			continue
		}
		if len(entries) == 0 {
			return found, err
		}
		r.position = Position(entries[len(entries)-1].Position)
		for _, e := range entries {
			if h := policy.HeaderOf(e.Message); match(h) {
				found = append(found, h)
			}
		}
	}
	return nil, m.ctx.Err()
}

func (m *moderator) Whole() bool { return query(m.channel, hasWholeHistory) }

func hasWholeHistory(inner *engine.Channel) bool {
	s := inner.Status()
	return s.Floor == 0 && inner.First().Index == 0 && s.Skipped == 0 && s.Recovering == ""
}
