package skein

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/record"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/moderate"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/proto/policy"
	"kestrel.example/skein/internal/store"
)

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

// askMembers waits a while for links to them, since the first may be behind too, and then for what the neighbours have. All may be asleep, so it cannot fail.
func (c *Channel) askMembers(ctx context.Context, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for settled := false; !settled && ctx.Err() == nil; time.Sleep(leaverPoll) {
		c.node.step(func(_ *engine.Node, now mono.Time) { settled = c.inner.AmongMembersSince() <= now.Add(-membersWait/2) })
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
