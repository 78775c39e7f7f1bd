package sim

import (
	"fmt"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/store"
	"kestrel.example/skein/lab/judge"
	"kestrel.example/skein/lab/plan"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
)

// This file bounds the judge's excuses in a run with chaos. Each needs a cause that the product could not have prevented.

// linkLag is how much later than one end of a link the other may come up.
const linkLag = 3 * time.Second

// recalledEntries is how many of the latest entries a member knows by ID at least. Each may take two of the 9,216 IDs in
// its record: its own and its bundle's.
const recalledEntries = 9216 / 2

func (r *run) judging() judge.Options {
	asleep := func(phone int, at mono.Time) bool {
		if r.plan.Keeper(phone) {
			return false
		}
		c := r.members[phone].chaos
		return c.sleepsOn(at) || c.sleepsOn(at.Add(-linkTime))
	}
	outcast := func(channel, phone int, at mono.Time) bool {
		return !r.plan.Keeper(phone) && r.rooms[channel].isOutcast(r.members[phone], at)
	}
	return judge.Options{Mode: "sim", FaultMemory: r.chaos.FaultMemory, Traced: r.chaos != (Chaos{}), Asleep: asleep, Outcast: outcast, Rotted: r.hasRotted}
}

// noteAcquaintance follows each change of status.
func (m *member) noteAcquaintance(s *seat) {
	if c := m.run.chaos; c.Leaves > 0 && m.clock < m.run.scenario.Start().Add(c.LeaveAt) {
		// A twin that has yet to join has only its key in common with the neighbour.
		met := slices.DeleteFunc(m.neighbours(s), func(phone int) bool { return m.run.schedule.Under(phone, scenario.Join, m.clock) })
		s.acquainted = slices.Compact(slices.Sorted(slices.Values(append(s.acquainted, met...))))
	}
}

// checkLastCopies fails a run in which a message has no copy left, although no fault took a disk. Leavers may only
// delete what no member that they can know of still wants. It looks at the first channel, which has all the phones but the other channels' servers.
func (r *run) checkLastCopies(rep *report.Report) error {
	if rep.Excused <= r.unownedBacklog() || r.chaos == (Chaos{}) || hasFault(r.scenario, scenario.Wipe, scenario.Rollback, scenario.Vanish) {
		return nil
	}
	left := func(phone int) bool {
		s := r.members[phone].seat(r.rooms[0].id)
		return s.left || s.returnedAt != 0
	}
	// To a banned member all others have left, and it has to them.
	owes := func(phone int) bool { return left(phone) && !r.rooms[0].wasBanned(r.members[phone]) }
	wanted := r.scenario.Channels[0].RetainShare == 0 && slices.ContainsFunc(r.plan.Channels[0].Members, func(phone int32) bool {
		m := r.members[phone]
		return !left(m.index) && !r.rooms[0].wasBanned(m) && slices.ContainsFunc(m.seat(r.rooms[0].id).acquainted, owes) && r.plan.KeepsAll(0, m.index, r.schedule.History)
	})
	if r.chaos.Leaves > 0 && !wanted {
		return nil
	}
	return fmt.Errorf("the last copies of %d messages were deleted, while a member that stays wants them", rep.Excused)
}

// unownedBacklog counts the backlogs that nobody was given, since all members of their channels join late.
func (r *run) unownedBacklog() (messages int64) {
	for _, c := range r.plan.Channels {
		if !slices.ContainsFunc(c.Members, func(phone int32) bool { return !r.schedule.Joiner(int(phone)) }) {
			messages += int64(c.Backlog)
		}
	}
	return messages
}

// checkNothingWaitsUnreported fails a run that ends with a parked message and no report, at a member that has somebody
// to ask. The judge would miss that if the message is parked and nowhere else.
func (r *run) checkNothingWaitsUnreported() error {
	for _, m := range r.members {
		for i := range m.seats {
			if s := &m.seats[i]; m.chaos != nil && m.node != nil && !s.left && s.waitsUnreported() && len(m.neighbours(s)) > 0 {
				return fmt.Errorf("phone %d ends with parked messages in channel %d, and calls nothing missing", m.index, s.index)
			}
		}
	}
	return nil
}

// checkUnconfirmedIsReported fails a run that ends with an unconfirmed message at a member that has a neighbour, unless some
// app is told why: it is stranded, or a neighbour or its author waits for a missing message. The judge asks only who has it.
func (r *run) checkUnconfirmedIsReported() error {
	for _, m := range r.members {
		for i := range m.seats {
			s := &m.seats[i]
			if m.chaos == nil || m.node == nil || s.left {
				continue
			}
			misses := func(phone int) bool {
				other := r.members[phone]
				theirs := other.seat(s.id)
				return other.node != nil && !theirs.left && len(theirs.channel.Status().Missing) > 0
			}
			status, neighbours := s.channel.Status(), m.neighbours(s)
			if status.Outbox > status.Stranded && len(neighbours) > 0 && !misses(m.index) && !slices.ContainsFunc(neighbours, misses) {
				return fmt.Errorf("phone %d ends with %d unconfirmed messages in channel %d, of which %d are stranded, and no cause is reported",
					m.index, status.Outbox, s.index, status.Stranded)
			}
		}
	}
	return nil
}

func (s *seat) waitsUnreported() bool {
	return len(s.channel.Status().Missing) == 0 && len(s.channel.Blocked(1)) > 0
}

// noteWaitForStart follows each change at a member from now that has yet to find its start.
func (m *member) noteWaitForStart(s *seat) {
	since := map[int]mono.Time{}
	for _, phone := range append(m.neighbours(s), m.linkedKeepers(s)...) {
		if since[phone] = m.clock; s.linkedSince[phone] != 0 && !s.left {
			since[phone] = s.linkedSince[phone]
		}
		s.lastLinkedAt = max(s.lastLinkedAt, since[phone])
	}
	s.linkedSince = since
}

// latestStart follows the finding of a start, and returns after when nothing that is written can be history to the member.
// The cut is of the time of a meeting, and any neighbour may have lent it, so that is when the newest link came up.
// It returns mono.Never if a fault may have replaced a link unseen.
func (m *member) latestStart(s *seat) mono.Time {
	latest, linked := s.lastLinkedAt.Add(linkLag), append(m.neighbours(s), m.linkedKeepers(s)...)
	for _, phone := range linked {
		if since := s.linkedSince[phone]; since == 0 || !m.wasSteady(phone, since, m.clock) || m.clockJumped(phone, since) {
			latest = mono.Never
		}
	}
	if len(linked) == 0 {
		latest = mono.Never
	}
	s.linkedSince = nil
	return latest
}

// goneAtAny reports whether one of the phones has trimmed or skipped a message. The cut that it lends then covers that.
func (r *run) goneAtAny(room *room, phones []int, seq plan.Seq) bool {
	return slices.ContainsFunc(phones, func(phone int) bool {
		if r.plan.Keeper(phone) {
			return false
		}
		m := r.members[phone]
		return m.seat(room.id).ever.has(int(seq)) && !m.holds(room.id, room.lineage.bySeq[seq])
	})
}

// wasSteady reports whether no fault has come between the member and a neighbour. Of two phones with one key,
// the simulator cannot tell which is the neighbour. A link may look sound for a while after either end has moved.
func (m *member) wasSteady(phone int, since, now mono.Time) bool {
	moved := slices.ContainsFunc(m.run.schedule.Hits, func(hit plan.Hit) bool {
		return hit.Kind == scenario.Readdress && (hit.Node == phone || hit.Node == m.index) && since.Add(-plan.FaultMemory) < hit.At && hit.At <= now
	})
	twin := m.run.chaos.Twins && phone < 2
	return !twin && !moved && !m.run.schedule.CutOff(m.index, phone, since, now) && !m.run.fleet.wasIll(phone, since, now)
}

// clockJumped reports whether the wall clock of the member or of a neighbour has jumped forward since a time. Its node
// takes that for a sleep, and links anew. That may put a start off, but excuses no Sync, which dials again.
func (m *member) clockJumped(phone int, since mono.Time) bool {
	return slices.ContainsFunc(m.run.schedule.Hits, func(hit plan.Hit) bool {
		jump := hit.At
		if hit.Offset < 0 {
			jump = hit.End
		}
		return hit.Kind == scenario.ClockSkew && (hit.Node == phone || hit.Node == m.index) && since <= jump && jump <= m.clock
	})
}

// notePlace follows each entry that the app reads.
func (m *member) notePlace(s *seat, seq plan.Seq, at store.Position) {
	if m.chaos == nil {
		return
	}
	if s.places == nil {
		s.places = map[plan.Seq]uint64{}
	}
	s.places[seq] = at.Index
}

// noteSentPlace follows each entry that the app or the simulator reads.
func (m *member) noteSentPlace(s *seat, e store.Entry) {
	if m.chaos == nil || m.node == nil || e.Message.Author != m.node.Key() {
		return
	}
	if s.sentPlaces == nil {
		s.sentPlaces = map[wire.ID]uint64{}
	}
	s.sentPlaces[e.Message.ID] = e.Position.Index
}

// showsConfirmed reports whether an app that has started finds a send confirmed. A kill may fall between the commit that
// confirms a message and the news of it. If retention has taken it since, it is unknown, and is judged as confirmed.
func (s *seat) showsConfirmed(sent sending) bool {
	if s.channel == nil {
		return false
	}
	state := s.channel.State(sent.id)
	place, logged := s.sentPlaces[sent.id]
	return state == engine.StateConfirmed || state == engine.Unknown && logged && place <= s.channel.First().Index
}

// isBeyondRecall reports whether a member that has read a message may have forgotten its ID. If nobody can show it the
// message, it cannot know that it had it, and must report it.
func (s *seat) isBeyondRecall(seq plan.Seq) bool {
	place, read := s.places[seq]
	return read && s.channel != nil && place+recalledEntries <= s.channel.First().Index
}
