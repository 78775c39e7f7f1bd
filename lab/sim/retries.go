package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/lab/plan"
)

// This file has apps that repeat a key and its payload after their folder has lost its past, or on another device.
//
// The node may answer with an ID that it knows. Otherwise it makes a new message, which takes a Seq from the app's plan, so
// that the judge owes it to everybody like any other. On the same device that is a retry, and on another a post of its own.

// retriesAtStart is the most old sends that an app repeats as soon as it starts, before its node can have caught up.
const retriesAtStart = 3

// loss names how an app was last set back.
type loss string

const (
	bySnapshot      loss = "a snapshot"
	byBackup        loss = "a restore"
	byRejoin        loss = "a rejoin"
	byRejoinFromNow loss = "a rejoin from now"
	byWipe          loss = "a wipe"
	byNewDevice     loss = "NewDevice"
	byDamage        loss = "damage"
)

// try is a send under a key that the node has accepted.
type try struct {
	key     string
	payload []byte
	id      wire.ID
	// seq is its own number, and post that of its device's first try of the key.
	seq, post plan.Seq
	device    int
	// inherited is true if it was made before NewDevice. The folder may know its ID, but would make a post of its own.
	inherited bool
}

func (i *identity) lastLoss() loss { return cmp.Or(i.lost, "no loss") }

// triesOf returns the present device's tries of a key.
func (i *identity) triesOf(key string) []try {
	return slices.DeleteFunc(slices.Clone(i.tries), func(t try) bool { return t.device != i.device || t.key != key })
}

// noteTry follows a send that the node has accepted.
func (c *chaos) noteTry(s *seat, sent sending) {
	if c == nil || sent.key == "" || s.device == unknownDevice {
		return
	}
	t := try{key: sent.key, payload: sent.Payload, id: sent.id, seq: sent.Seq, post: sent.post, device: s.device}
	s.tries = append(s.tries, t)
	if twin := c.twin(); twin != nil && slices.Contains(s.members, int32(twin.index)) {
		c.m.world.later(c.m.host, func() error {
			twin.seat(s.id).twinsLast = &t
			return nil
		})
	}
}

// twin returns the other phone with this one's author key, or nil.
func (c *chaos) twin() *member {
	if !c.Twins || c.m.index > 1 {
		return nil
	}
	return c.m.run.members[1-c.m.index]
}

// putOffCopiedSends follows a power loss, which may have taken an open send that a second device has. Repeating that makes
// a second message. So it is left to retry, which gives it a Seq of its own.
func (m *member) putOffCopiedSends() {
	m.unacked = slices.DeleteFunc(m.unacked, func(open sending) bool {
		copied := !open.returned && slices.ContainsFunc(m.copied, func(s sending) bool { return s.id == open.id })
		if s := m.seat(open.room.id); copied {
			s.unanswered, s.old = append(s.unanswered, s.triesOf(open.key)...), len(s.tries)
		}
		return copied
	})
}

// pick returns the send to repeat: an unanswered one, the twin's last, or one from before the last set-back, mostly a late one.
func (c *chaos) pick(s *seat) *try {
	if len(s.unanswered) > 0 {
		t := &s.unanswered[0]
		s.unanswered = s.unanswered[1:]
		return t
	}
	if t := s.twinsLast; t != nil && (s.lost == byNewDevice || c.retryDice.IntN(3) == 0) {
		s.twinsLast = nil
		return t
	}
	if s.old == 0 {
		return nil
	}
	return &s.tries[s.old-1-c.retryDice.IntN(1+c.retryDice.IntN(min(s.old, 20)))]
}

// retryHeld repeats one of the sends from before the last set-back, in turn, if it is this device's and the log has it.
// That must send nothing.
func (c *chaos) retryHeld(s *seat) {
	if s.old == 0 {
		return
	}
	s.retried++
	old := s.tries[s.old-1-s.retried%s.old]
	if old.device != s.device || old.inherited || !s.channel.Holds(old.id) {
		return
	}
	id, _, err := s.channel.Send(c.m.mono(), old.key, old.payload)
	known := slices.ContainsFunc(s.triesOf(old.key), func(t try) bool { return t.id == id })
	damaged := errors.Is(err, engine.ErrBusy) && c.Damage > 0
	if !known && !c.m.crashed && !damaged && !c.spell.explains(err) {
		panic(fmt.Sprintf("key %s gave %v, which the log has again, and now gives %v, %v", old.key, old.id, id, err))
	}
}

// retryAtStart follows a start or a return. It may use the slots that fell due while the app was down or away, or else takes the next.
func (c *chaos) retryAtStart(missed []plan.Slot) {
	if c == nil || c.Retries == 0 {
		return
	}
	m := c.m
	if c.considerate && slices.ContainsFunc(m.seats, func(s seat) bool { return s.old > 0 }) && len(missed) == 0 && m.script.Next() != mono.Never {
		missed = m.script.Restart(m.script.Next() + 1)
	}
	for _, slot := range missed[:min(len(missed), retriesAtStart)] {
		if m.node == nil {
			return
		}
		if s := m.seat(m.run.rooms[slot.Channel].id); !s.left {
			c.retry(s, slot.Seq)
			m.settle()
		}
	}
}

// retriesInstead sometimes repeats an old send in place of a new one, and reports whether that has used up its Seq.
func (c *chaos) retriesInstead(s *seat, seq plan.Seq) bool {
	return c != nil && c.Retries > 0 && c.retryDice.Float64() < c.Retries && c.retry(s, seq)
}

// retry repeats an earlier send, and reports whether that made a new message.
// It lets no crash fall inside the call, since only its ID tells a retry from the first try.
func (c *chaos) retry(s *seat, seq plan.Seq) bool {
	if !c.considerate || s.device == unknownDevice || c.fuse > 0 {
		return false
	}
	m, old := c.m, c.pick(s)
	if old == nil {
		return false
	}
	sent := sending{Send: plan.Send{Channel: s.index, Seq: seq, Due: m.clock, Payload: old.payload}, room: s.room, key: old.key, post: seq, repeats: true}
	earlier := s.triesOf(old.key)
	id, saved, err := m.submit(s, seq, old.key, old.payload)
	known := slices.IndexFunc(earlier, func(t try) bool { return t.id == id })
	first := slices.IndexFunc(earlier, func(t try) bool { return !t.inherited })
	switch {
	case err != nil && !errors.Is(err, engine.ErrKeyReused):
		m.reach("a retry after %s was refused", s.lastLoss())
		c.abandonRecovery(s)
		return false
	case known >= 0 && !saved: // signed again with the same cites, or still on its way to the disk
		m.reach("a retry after %s saved a known ID", s.lastLoss())
		return false
	case known >= 0:
		m.reach("a retry after %s gave a known ID", s.lastLoss())
		c.checkRecalled(s, earlier[known])
		return false
	case err != nil || saved:
		panic(fmt.Sprintf("key %s, with its first payload, gives %v, %v after %s; this device has tried %d times", old.key, id, err, s.lastLoss(), len(earlier)))
	case first >= 0:
		m.reach("a retry after %s made a second try", s.lastLoss())
		sent.post = earlier[first].post
	default:
		m.reach("another device's key made a post, after %s", s.lastLoss())
	}
	s.lineage.retries.Store(id, seq)
	m.noteSending(sent.Send)
	m.noteMentions(s, seq, old.key)
	m.recorder.Retry(m.clock, s.index, seq, sent.post)
	sent.id = id
	m.accepted(s, sent)
	return true
}

// abandonRecovery has an app that gives up sometimes end the wait for other members, so that its next retry is sent.
func (c *chaos) abandonRecovery(s *seat) {
	if status := s.channel.Status(); c.givesUp && status.Recovering != "" && len(status.Missing) == 0 && c.retryDice.IntN(3) == 0 {
		s.formerly = nil
		if err := s.channel.GiveUp(c.m.mono()); err == nil {
			c.m.reach("an app gave up a recovery after %s", s.lastLoss())
		}
	}
}

// checkRecalled fails the run if Send has answered with the ID of a message that can enter no other log.
func (c *chaos) checkRecalled(s *seat, t try) {
	m := c.m
	if c.Damage > 0 || s.channel.InOutbox(t.id) != nil || m.holds(s.id, t.id) {
		return
	}
	m.world.later(m.host, func() error {
		had := func(phone int32) bool {
			return int(phone) != m.index && m.run.members[phone].seat(s.id).ever.has(int(t.seq))
		}
		if slices.ContainsFunc(s.members, had) || m.run.fleet.hasHad(s.id, t.seq) || m.run.heldByAnother(s.room, t.id, m.index, (*member).holds) {
			return nil
		}
		return fmt.Errorf("phone %d: key %s gives %v, which it does not hold, and which no other member has had", m.index, t.key, t.id)
	})
}

// becomeSecondDevice follows a wipe. One of two twins is then set up from a copy of the other's folder, with NewDevice.
func (c *chaos) becomeSecondDevice() {
	if c == nil || !c.SecondDevices || c.twin() == nil {
		return
	}
	m, first := c.m, c.twin()
	m.world.later(m.host, func() error {
		if m.node != nil || len(m.disk.Files()) > 0 || !first.canStandFor(m) {
			return nil
		}
		m.disk, first.copied = first.disk.Clone(), append(first.copied, first.unacked...)
		m.disk.SetFull(false)
		c.markRestored(m.disk)
		for i := range m.seats {
			s, theirs := &m.seats[i], &first.seats[i]
			s.noteJoined()
			s.settled.addAll(theirs.settled)
			s.ever.addAll(theirs.settled)
			for _, t := range theirs.tries {
				if t.device == theirs.device {
					t.device, t.inherited = s.device, true
					s.tries = append(s.tries, t)
				}
			}
			s.old, s.lost = len(s.tries), byNewDevice
		}
		m.reach("a copy became a second device")
		return folder.NewDevice(m.disk, c.retryDice)
	})
}

// canStandFor reports whether the judge can take a copy of the member's folder for one that the other has filled by
// itself: it has the same channels and limits, and has neither skipped nor given up anything.
func (m *member) canStandFor(other *member) bool {
	p, hits := m.run.plan, m.run.schedule.History
	if m.node == nil || !slices.Equal(p.ChannelsOf(m.index), p.ChannelsOf(other.index)) {
		return false
	}
	return !slices.ContainsFunc(m.seats, func(s seat) bool {
		bytes, age := p.Retain(s.index, m.index)
		otherBytes, otherAge := p.Retain(s.index, other.index)
		return m.chaos.patient() != other.chaos.patient() || s.left || s.device == unknownDevice || s.mayBeDeleted || bytes != otherBytes || age != otherAge || s.channel.Status().Skipped > 0 ||
			p.FromNow(s.index, m.index, hits) || p.FromNow(s.index, other.index, hits)
	})
}

// retryDiceOf returns a phone's stream for retries, so that they leave its other draws as they were.
func retryDiceOf(m *member) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(m.run.scenario.Seed), uint64(m.index)<<8|4))
}
