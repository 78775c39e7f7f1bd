package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/lab/plan"
)

// This file has the calls that only some apps make. A wrong answer to one ends the run with an error.

const (
	// probeShare of a considerate app's sends come after calls that must send nothing.
	probeShare = 0.2
	// giveUpAgain is how long an app waits before it looks again whether it may give up.
	giveUpAgain = 5 * time.Second
	// As docs/protocol.md says, Sync waits for syncQuorum neighbours, and dials one whose link ends for syncPatience.
	syncPatience, syncQuorum = 3 * time.Second, 8
)

// answers returns what a considerate app's next message answers: the last that it read, if the log has it.
func (c *chaos) answers(s *seat) []wire.ID {
	if c == nil || !c.considerate || !s.channel.Holds(s.lastRead) {
		return nil
	}
	return []wire.ID{s.lastRead}
}

// probe sometimes repeats the app's last send, uses its key for another payload, and answers nothing real.
func (c *chaos) probe(s *seat) {
	c.retryHeld(s)
	if c == nil || !c.considerate || s.lastSent == nil || c.rng.Float64() >= probeShare {
		return
	}
	last, m := s.lastSent, c.m
	key := last.key
	id, saved, replayed := s.channel.Send(m.mono(), key, last.Payload)
	_, _, reused := s.channel.Send(m.mono(), key, last.Payload[1:])
	_, _, unknown := s.channel.Send(m.mono(), "", nil, wire.ID{Height: last.id.Height})
	refusal, recovering := errors.AsType[*engine.RecoveryError](unknown)
	cutting := recovering && refusal.Cause == folder.CauseLog // a store that is closed for a cut proves nothing absent
	explains := func(err error) bool {                        // a start whose sync has failed vouches for nothing
		// If that sync was to note a torn log, this lasts until the log is cut, a moment after the disk works again.
		uncut := c.FailedSyncs > 0 && errors.Is(err, store.ErrDamaged) && s.channel.Mending() && s.channel.Status().Recovering != "" && !s.channel.Holds(last.id)
		return uncut || c.spell.explains(err) || errors.Is(err, errSyncFailed) && s.channel.Status().DiskError != nil
	}
	switch {
	case m.crashed:
	case !explains(replayed) && (replayed != nil || id != last.id || !saved):
		panic(fmt.Sprintf("key %s gave %v, and now gives %v, saved %v, %v", key, last.id, id, saved, replayed))
	case !explains(reused) && !errors.Is(reused, engine.ErrKeyReused):
		panic(fmt.Sprintf("key %s with another payload: %v", key, reused))
	case !explains(unknown) && !cutting && !errors.Is(unknown, engine.ErrUnknownAnswer):
		panic(fmt.Sprintf("an answer to a message that does not exist: %v", unknown))
	}
}

// retries reports whether the app repeats, under their keys, the sends that a crash left unanswered.
func (c *chaos) retries() bool { return c != nil && c.considerate }

// considerGivingUp gives up what is missing as soon as no disk has any of it. The app could not know that.
// It stands for a user who has asked around, and keeps the judge exact about what is still owed.
func (c *chaos) considerGivingUp(s *seat) {
	if c == nil || !c.givesUp || s.considering {
		return
	}
	m := c.m
	s.considering = true
	m.world.later(m.host, func() error {
		if s.considering = false; m.node == nil || s.left {
			return nil
		}
		missing := s.channel.Status().Missing
		held := slices.ContainsFunc(missing, func(id wire.ID) bool { return m.run.heldByAnother(s.room, id, m.index, (*member).holds) })
		if !held && !m.frozen {
			m.clock = max(m.clock, m.world.now)
			m.stepAt, s.formerly = m.clock, nil
			s.noteDeclined(missing)
			if err := s.channel.GiveUp(m.mono()); err != nil && !m.crashed {
				m.run.complain(m.host, "give up", err)
			}
			m.settle()
		}
		if s.considering = len(missing) > 0; s.considering {
			m.at(m.clock.Add(giveUpAgain), func(mono.Time) { s.considering = false; c.considerGivingUp(s) })
		}
		m.reschedule()
		return nil
	})
}

// syncing is a call of Sync that has not returned.
type syncing struct {
	ticket engine.Ticket
	at     mono.Time
	// linked lists the neighbours at the call.
	linked []int
	// had is what each member's app had read at the call. It counts only while the app's own set is still the one in reads.
	had, reads map[int]*bitset
}

// sync calls Sync on one of the phone's channels.
func (c *chaos) sync() {
	m := c.m
	if m.node == nil || m.frozen || len(m.seats) == 0 {
		return
	}
	s := &m.seats[c.rng.IntN(len(m.seats))]
	if s.left {
		return
	}
	call := &syncing{at: m.clock, linked: m.neighbours(s), ticket: s.channel.Sync(m.mono()), had: map[int]*bitset{}, reads: map[int]*bitset{}}
	s.syncing = append(s.syncing, call)
	m.world.later(m.host, func() error { // no question can have reached anyone by then
		for _, phone := range s.members {
			if other := m.run.members[phone].seat(s.id); !other.left {
				call.had[int(phone)], call.reads[int(phone)] = other.read.clone(), other.read
			}
		}
		return nil
	})
	m.settle()
}

// checkSyncs follows each change of status. A Sync that has returned must have brought all that the neighbours which
// answered had at the call. The simulator does not see who answered. But a round that ends within syncPatience has heard
// syncQuorum neighbours, or all if there are fewer, and a longer one may only have passed over those that a fault kept silent.
func (m *member) checkSyncs(s *seat) {
	s.syncing = slices.DeleteFunc(s.syncing, func(call *syncing) bool {
		if !s.channel.Synced(call.ticket) {
			return false
		}
		if s.channel.SyncedByKeepers(call.ticket) { // the judge checks those
			return s.position == s.channel.End() && m.noteKeepersSync(s, call.ticket, call.at)
		}
		now, settled, late, neighbours, answered := m.clock, s.settled, s.late, m.neighbours(s), 1
		if now.Sub(call.at) < syncPatience && !m.run.plan.Kept(s.index) { // links may come up while it waits for keepers
			answered = min(max(len(s.channel.Status().Neighbours), 1), syncQuorum)
		}
		keepers := len(m.linkedKeepers(s))
		m.world.later(m.host, func() error {
			if late || m.node == nil || s.settled != settled {
				return nil // the simulator cannot tell what the log has had
			}
			answered = max(answered, min(m.countSteady(call, neighbours, now), syncQuorum))
			s.lineage.refresh()
			var lacking []string
			for _, phone := range neighbours {
				if other := m.run.members[phone].seat(s.id); other.left || other.read != call.reads[phone] {
					continue // it may have lost its log since the call
				}
				lacks := slices.DeleteFunc(call.had[phone].without(settled), func(seq plan.Seq) bool {
					return m.holds(s.id, s.lineage.bySeq[seq])
				})
				if len(lacks) > s.unseen {
					lacking = append(lacking, fmt.Sprintf("message %d that phone %d had at the call", lacks[0], phone))
				}
			}
			if keepers+len(neighbours)-len(lacking) >= answered {
				return nil
			}
			return fmt.Errorf("phone %d: Sync of channel %d returned at %v, after %v, with neighbours %v, but without %s",
				m.index, s.index, time.Duration(now), now.Sub(call.at), neighbours, strings.Join(lacking, ", or "))
		})
		return true
	})
}

// checkAllSyncs follows the app's reading.
func (m *member) checkAllSyncs() {
	for i := range m.seats {
		if m.run.plan.Kept(m.seats[i].index) && !m.seats[i].left {
			m.checkSyncs(&m.seats[i])
		}
	}
}

// countSteady counts the neighbours that were linked at a call and at its end, with no fault between them and the caller.
func (m *member) countSteady(call *syncing, neighbours []int, now mono.Time) (steady int) {
	for _, phone := range neighbours {
		if slices.Contains(call.linked, phone) && m.wasSteady(phone, call.at, now) {
			steady++
		}
	}
	return steady
}
