// Package syncer finds out whether a member is up to date.
//
// A round asks neighbours for their heads, and ends once the log has them all. Each question has a serial
// of its own, so every answer that counts was given after the round began.
package syncer

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/pace"
)

const (
	// maxAsked is how many neighbours a round asks at once.
	maxAsked = 8
	// Once enough have answered, one of them up to date, the rest get only tries questions each.
	enough, tries = 3, 8
	// patience is how long a neighbour gets to answer, and a known member to be reached: a dozen tries or more.
	patience = 3 * time.Second
	// longDial is how long known members are dialled while few have answered, and none of them is up to date itself.
	// Members that have just woken agree with each other, and that says nothing.
	longDial = 10 * time.Second
	// leastRetry and mostRetry bound the time between questions to one neighbour.
	leastRetry, mostRetry = 100 * time.Millisecond, time.Minute
)

// Log is what a round asks of the member's own history.
type Log interface {
	// Settled reports whether id is in the log on disk, or will never enter it.
	Settled(id wire.ID) bool
}

// Ticket names a round. A later round has a greater one.
type Ticket uint64

// Lack is a neighbour's head that the log lacks.
type Lack struct {
	From *mesh.Peer
	ID   wire.ID
}

// question is one neighbour's part in a round.
type question struct {
	to *mesh.Peer
	// ask is repeated at due until it is answered. It was first sent at askedAt.
	ask          frame.AskHeads
	askedAt, due mono.Time
	// answer is to ask, if answered. It came at answeredAt, and its IDs are those that the log still lacks.
	answered   bool
	answer     frame.Heads
	answeredAt mono.Time
	last       wire.ID // of its IDs as they came
	// top is from the latest answer, if heard.
	top   uint64
	heard bool
}

func (q *question) done() bool {
	return q.answered && len(q.answer.IDs) == 0 && q.answer.Flags&(frame.HeadsMore|frame.HeadsBehind) == 0
}

// Syncer runs one member's rounds in one channel.
type Syncer struct {
	// Rooted is true once a round has brought all that a member had which is no newcomer.
	Rooted bool
	// WantsLinks is set when all known members should be dialled. The caller clears it.
	WantsLinks bool

	out pace.Sender
	log Log

	// Rounds up to finished have ended. One is running if running is greater, and the next is wanted if wanted is.
	finished, running, wanted Ticket
	// current is the least ticket that speaks for the time since the member last lost touch.
	current   Ticket
	questions []question
	serial    uint64
	// beganAt is when the running round did.
	beganAt mono.Time
	// linkedAt is when the member last went from no neighbours to one.
	linkedAt mono.Time
	// widenedAt is when a round last went on beyond its patience, for want of a neighbour that is up to date.
	widenedAt mono.Time
	due       mono.Time
}

// New returns the Syncer of a member that has just started, and so wants a round.
func New(out pace.Sender, log Log) *Syncer {
	return &Syncer{out: out, log: log, wanted: 1, current: 1, due: mono.Never}
}

// Request returns the ticket of a round that begins after now. Calls during one round share the next.
func (s *Syncer) Request(now mono.Time) Ticket {
	s.wanted, s.due = s.running+1, now
	return s.wanted
}

// Finished reports whether that round has ended.
func (s *Syncer) Finished(t Ticket) bool { return s.finished >= t }

// Synced reports whether a round has ended that began after the member last lost touch.
func (s *Syncer) Synced() bool { return s.Finished(s.current) }

// LostTouch says that the member may have missed something, as in a pause. It drops the round that is
// running, since the answers are stale.
func (s *Syncer) LostTouch(now mono.Time) {
	s.running, s.questions, s.linkedAt = s.finished, nil, now
	s.wanted, s.current, s.due = max(s.wanted, s.finished+1), s.finished+1, now
}

// Up notes a new neighbour.
func (s *Syncer) Up(now mono.Time, peers []*mesh.Peer) {
	if len(peers) == 1 {
		s.linkedAt = now
	}
	s.Changed(now)
}

// Down forgets a neighbour, which has left peers.
func (s *Syncer) Down(now mono.Time, p *mesh.Peer, peers []*mesh.Peer) {
	s.questions = slices.DeleteFunc(s.questions, func(q question) bool { return q.to == p })
	if s.Changed(now); len(peers) == 0 {
		s.LostTouch(now)
	}
}

// Changed says that a round may be able to go on, as when the log has grown.
func (s *Syncer) Changed(now mono.Time) {
	if s.wanted > s.finished {
		s.due = now
	}
}

// Answer tells a neighbour the next page of this member's heads, which ascend.
func (s *Syncer) Answer(now mono.Time, to *mesh.Peer, ask frame.AskHeads, heads []wire.ID, flags frame.HeadsFlags) {
	answer := frame.Heads{Serial: ask.Serial, Flags: flags}
	if len(heads) > 0 {
		answer.Top = heads[len(heads)-1].Height
	}
	from, _ := slices.BinarySearchFunc(heads, ask.After.Next(), wire.ID.Compare)
	if answer.IDs = heads[from:]; len(answer.IDs) > frame.MaxHeads {
		answer.IDs, answer.Flags = answer.IDs[:frame.MaxHeads], flags|frame.HeadsMore
	}
	s.out.Send(now, to, terms(frame.KindHeads), answer.Append(nil))
}

func terms(kind frame.Kind) pace.Terms {
	return pace.Terms{Class: pace.Control, Life: patience, Key: uint64(kind) << 56}
}

// Heads takes a neighbour's answer.
func (s *Syncer) Heads(now mono.Time, from *mesh.Peer, answer frame.Heads) {
	for i := range s.questions {
		if q := &s.questions[i]; q.to == from && q.ask.Serial == answer.Serial && !q.answered {
			q.answered, q.answer, q.answeredAt, q.top, q.heard = true, answer, now, answer.Top, true
			if q.due, s.due = now, now; len(answer.IDs) > 0 {
				q.last = answer.IDs[len(answer.IDs)-1]
			}
		}
	}
}

// Lacking returns the neighbours' heads that the round waits for.
func (s *Syncer) Lacking() (ids []wire.ID) {
	for _, q := range s.questions {
		ids = append(ids, q.answer.IDs...)
	}
	return ids
}

// Tops returns the greatest heights that the neighbours have named in this round, ascending.
func (s *Syncer) Tops() (tops []uint64) {
	for _, q := range s.questions {
		if q.heard {
			tops = append(tops, q.top)
		}
	}
	slices.Sort(tops)
	return tops
}

// Deadline returns when Tick is next due.
func (s *Syncer) Deadline() mono.Time { return s.due }

// Tick asks what is due, ends the round if it can, and returns heads to fetch. Unreached says that the member
// is dialling others that it knows.
func (s *Syncer) Tick(now mono.Time, peers []*mesh.Peer, unreached bool) (lacks []Lack) {
	for s.due <= now {
		if s.due = mono.Never; s.wanted == s.finished || len(peers) == 0 {
			break
		}
		if s.running == s.finished {
			s.running, s.beganAt = s.wanted, now
		}
		s.enlist(now, peers)
		for i := range s.questions {
			lacks = s.advance(now, &s.questions[i], lacks)
		}
		if s.complete(now, unreached) {
			s.Rooted = s.Rooted || slices.ContainsFunc(s.questions, func(q question) bool { return q.done() && q.answer.Flags&frame.HeadsNewcomer == 0 })
			s.finished, s.questions, s.due = s.running, nil, now
		}
	}
	return lacks
}

// enlist asks the oldest neighbours that the round has room for. One that is silent or behind takes no room.
func (s *Syncer) enlist(now mono.Time, peers []*mesh.Peer) {
	room := maxAsked
	for _, q := range s.questions {
		if !q.passedOver(now) {
			room--
		}
	}
	for _, p := range peers {
		if room <= 0 || len(s.questions) >= 4*maxAsked {
			return
		}
		if !slices.ContainsFunc(s.questions, func(q question) bool { return q.to == p }) {
			s.questions, room = append(s.questions, question{to: p}), room-1
			s.put(now, &s.questions[len(s.questions)-1], wire.ID{})
		}
	}
}

func (q *question) passedOver(now mono.Time) bool {
	return !q.answered && now.Sub(q.askedAt) >= patience || q.answer.Flags&frame.HeadsBehind != 0
}

// put makes a new question due.
func (s *Syncer) put(now mono.Time, q *question, after wire.ID) {
	s.serial++
	q.ask, q.askedAt, q.due, q.answered, q.last = frame.AskHeads{Serial: s.serial, After: after}, now, now, false, wire.ID{}
}

func (s *Syncer) advance(now mono.Time, q *question, lacks []Lack) []Lack {
	q.answer.IDs = slices.DeleteFunc(q.answer.IDs, s.log.Settled)
	switch {
	case q.done():
		return lacks
	case !q.answered || len(q.answer.IDs) > 0:
	case q.answer.Flags&frame.HeadsMore != 0 && q.last != wire.ID{}:
		s.put(now, q, q.last)
	case now.Sub(q.answeredAt) >= patience/4: // it was behind, and has come further since
		s.put(now, q, wire.ID{})
	}
	if q.due <= now {
		// Past its patience a question is repeated ever more rarely, so a silent neighbour costs little.
		q.due = now.Add(min(max(leastRetry, q.to.Timeout(), (now.Sub(q.askedAt)-patience)/2), mostRetry))
		if !q.answered {
			s.out.Send(now, q.to, terms(frame.KindAskHeads), q.ask.Append(nil))
		}
		for _, id := range q.answer.IDs {
			lacks = append(lacks, Lack{q.to, id})
		}
	}
	s.due = min(s.due, q.due)
	return lacks
}

// complete reports whether the round can end. Whatever a neighbour has named is waited for, since it may
// be the only holder.
func (s *Syncer) complete(now mono.Time, unreached bool) bool {
	done, synced, waiting, trying := 0, false, false, false
	for i := range s.questions {
		switch q := &s.questions[i]; {
		case q.done():
			done, synced = done+1, synced || q.answer.Flags&frame.HeadsSynced != 0
		case len(q.answer.IDs) > 0 || q.answer.Flags&frame.HeadsMore != 0 && !q.passedOver(now):
			return false
		case q.answer.Flags&frame.HeadsBehind != 0 || !q.passedOver(now):
			waiting = true
			trying = trying || !q.heard && now.Sub(q.askedAt) < tries*max(leastRetry, q.to.Timeout())
		}
	}
	// Neighbours that are behind may stay so for good, and a member may have few others.
	if (done >= enough || now.Sub(s.beganAt) >= longDial) && synced && !trying {
		return true
	}
	dialledAt := s.linkedAt.Add(patience)
	if !synced && done < enough && unreached && now >= dialledAt {
		s.WantsLinks = s.WantsLinks || s.widenedAt < s.linkedAt
		s.widenedAt, dialledAt = now, s.linkedAt.Add(longDial)
	}
	if unreached && now < dialledAt {
		s.due = min(s.due, dialledAt)
		return false
	}
	return done > 0 && !waiting
}
