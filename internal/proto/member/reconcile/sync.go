package reconcile

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

const (
	// maxAsked is how many neighbours a round asks at once.
	maxAsked = 8
	// Once enough neighbours have answered, one of them synced itself, those that are behind or absent are not waited for.
	enough = 3
	// patience is how long a known member gets to be reached, and a neighbour to answer before another is asked as well.
	patience = 3 * time.Second
	// checkAfter is how long a neighbour may be silent before all silent links are tested. It leaves time for their
	// answers within patience.
	checkAfter = 2 * time.Second
	// longDial is how long known members are dialled while few neighbours have answered and none is synced itself.
	// Members that have just woken agree with each other, which proves nothing. It is also how long a neighbour
	// that does not answer holds a round up.
	longDial = 10 * time.Second
	// maxOwed is how many heads of vanished neighbours a member waits for before it asks no further neighbour.
	maxOwed = 1024
	// leastRetry is the least time between two questions to one neighbour.
	leastRetry = 100 * time.Millisecond
)

// Ticket names a round of Sync. A later round has a greater one.
type Ticket uint64

// Lack is a neighbour's head that the log lacks.
type Lack struct {
	From *mesh.Peer
	ID   wire.ID
}

// rounds finds out whether the member is up to date. A round asks neighbours for their heads, and ends once the log
// has them all. The question is a summary with a new serial, and the answer a summary that repeats the serial. So
// every answer that counts was given after the round began.
//
// Silence is no answer. A round waits for each neighbour that it has asked, until that answers or its link ends.
// Only the member's own work goes on without one that does neither: for the app, rounds repeat until none is left out.
type rounds struct {
	// Rooted is true once a round has brought all the history of a neighbour that is no newcomer.
	Rooted bool
	// WantsLinks is set when all known members should be dialled. The caller clears it.
	WantsLinks bool
	// Recovering is set by the caller while the member may have forgotten messages of its own.
	Recovering bool
	// Compared holds the neighbours all of whose heads the last finished round brought, also those that are behind.
	Compared []*mesh.Peer

	proof
	notices
	// Rounds up to finished have ended. One is running if running is greater, and the next is wanted if wanted is.
	finished, running, wanted Ticket
	// demanded is the last round that the app waits for, and vouched the last that left no neighbour out and no doubt.
	demanded, vouched Ticket
	// current is the first round that began after the member last lost touch.
	current   Ticket
	questions []question
	// owed holds, ascending, the lacking heads from questions that were dropped. No round ends without them.
	owed   []wire.ID
	serial uint64
	// beganAt is when the running round began, and linkedAt when the member last went from no neighbours to one.
	beganAt, linkedAt mono.Time
	// redialUntil is how long a neighbour whose link ended before it had answered the app's round gets to link again.
	redialUntil mono.Time
	// dialledAll is true if WantsLinks has been set since linkedAt.
	dialledAll bool
	roundDue   mono.Time
}

// question is one neighbour's part in a round.
type question struct {
	to *mesh.Peer
	// serial is zero once the neighbour has answered. Until then the question, first sent at since, is repeated at due.
	serial     uint64
	since, due mono.Time
	// after is the head at which the next page begins, or zero for the first.
	after wire.ID
	// flags and top are from the latest answer, and lacking holds those of its heads that the log lacks.
	flags   frame.SummaryFlags
	top     uint64
	lacking []wire.ID
	// packed holds its heads that are packed bundles, and within their last messages.
	packed, within []wire.ID
	// withholds is true if its log has messages that it may not name yet.
	withholds bool
}

// owed returns what must still come if the neighbour goes: messages, however they are packed.
func (q *question) owed() []wire.ID {
	ids := slices.DeleteFunc(slices.Clone(q.lacking), func(id wire.ID) bool { return slices.Contains(q.packed, id) })
	if len(ids) < len(q.lacking) {
		ids = append(ids, q.within...)
	}
	return ids
}

func (q *question) heard() bool { return q.flags.Has(frame.SummaryAnswer) }

func (q *question) behind() bool { return q.flags.Has(frame.SummaryBehind) }

func (q *question) more() bool { return q.after != wire.ID{} }

// brought reports whether the log has all that the neighbour has named.
func (q *question) brought() bool { return q.heard() && len(q.lacking) == 0 && !q.more() }

func (q *question) done() bool { return q.serial == 0 && q.brought() && !q.behind() }

// passedOver reports whether the neighbour is silent or behind, so that another should be asked as well.
// One that is heard gets longer, since its answer may be waiting for a thin uplink.
func (q *question) passedOver(now mono.Time) bool {
	silent := now.Sub(max(q.since, q.to.Heard)) >= patience || now.Sub(q.since) >= longDial
	return q.serial != 0 && silent || q.behind()
}

// Request returns the ticket of a round that begins after now. Calls during one round share the next.
func (r *rounds) Request(now mono.Time) Ticket {
	r.wanted, r.roundDue = max(r.wanted, r.running+1), now
	return r.wanted
}

// Demand is Request for the app, which waits until Vouched has reached the ticket.
func (r *rounds) Demand(now mono.Time) Ticket {
	r.demanded, r.doubtedAt, r.calledAt, r.soughtAt = r.Request(now), now, now, min(r.soughtAt, now)
	return r.demanded
}

// Vouched returns the last round that brought all that each neighbour had which it asked, and which was still linked.
// It left no doubt.
func (r *rounds) Vouched() Ticket { return r.vouched }

// Finished reports whether that round has ended.
func (r *rounds) Finished(t Ticket) bool { return r.finished >= t }

// Synced reports whether a round has ended that began after the member last lost touch.
func (r *rounds) Synced() bool { return r.Finished(r.current) }

// LostTouch says that the member may have missed something, as in a pause. It drops the round that is
// running, since the answers are stale.
func (r *rounds) LostTouch(now mono.Time) {
	r.dropQuestions(func(question) bool { return true })
	r.running, r.linkedAt, r.dialledAll, r.proof = r.finished, now, false, noProof()
	if r.demanded > r.vouched {
		r.soughtAt = now
	}
	r.wanted, r.current, r.roundDue = max(r.wanted, r.finished+1), r.finished+1, now
}

// Started says that the member has chosen where its history starts. What was named before then is not owed to it.
func (r *rounds) Started(now mono.Time) {
	r.LostTouch(now)
	r.owed = nil
}

// dropQuestions forgets the questions that match, but not what their answers named: that exists, whoever holds it now.
func (r *rounds) dropQuestions(match func(question) bool) {
	for _, q := range r.questions {
		if match(q) {
			r.owed = append(r.owed, q.owed()...)
		}
	}
	slices.SortFunc(r.owed, wire.ID.Compare)
	r.owed, r.questions = slices.Compact(r.owed), slices.DeleteFunc(r.questions, match)
}

// lose forgets the question to a neighbour whose link has ended. If that has not answered, it may only have restarted.
func (r *rounds) lose(now mono.Time, p *mesh.Peer) {
	if q := r.questionTo(p); q != nil && (!q.heard() || q.more()) && r.demanded > r.vouched && now.Sub(r.beganAt) < 2*longDial {
		r.WantsLinks, r.redialUntil = true, now.Add(patience)
	}
	r.dropQuestions(func(q question) bool { return q.to == p })
}

// Disown forgets what a neighbour that has been banned has named. Nobody else need ever get that.
func (r *rounds) Disown(p *mesh.Peer) {
	r.questions = slices.DeleteFunc(r.questions, func(q question) bool { return q.to == p })
}

// Owed reports whether id is a lacking head of a neighbour that has gone.
func (r *rounds) Owed(id wire.ID) bool {
	_, found := slices.BinarySearchFunc(r.owed, id, wire.ID.Compare)
	return found
}

// Changed says that a round may be able to go on, as when more of the log is on disk.
func (r *rounds) Changed(now mono.Time) {
	if r.wanted > r.finished {
		r.roundDue = now
	}
}

// Lacking returns the neighbours' heads that the round waits for.
func (r *rounds) Lacking() (ids []wire.ID) {
	for _, q := range r.questions {
		ids = append(ids, q.lacking...)
	}
	return append(ids, r.owed...)
}

// Tops returns the greatest heights that the neighbours have named in this round, ascending.
func (r *rounds) Tops() (tops []uint64) {
	for _, q := range r.questions {
		if q.heard() {
			tops = append(tops, q.top)
		}
	}
	slices.Sort(tops)
	return tops
}

// questionTo returns p's part in the running round, or nil.
func (r *rounds) questionTo(p *mesh.Peer) *question {
	for i := range r.questions {
		if r.questions[i].to == p {
			return &r.questions[i]
		}
	}
	return nil
}

// ask makes a new question due.
func (r *rounds) ask(now mono.Time, q *question) {
	r.serial++
	q.serial, q.since, q.due = r.serial, now, now
}

// takeAnswer ignores an answer to any but the open question.
func (r *rounds) takeAnswer(now mono.Time, from *mesh.Peer, answer *frame.Summary) {
	q := r.questionTo(from)
	if q == nil || q.serial == 0 || q.serial != answer.Serial {
		return
	}
	withholds := answer.Flags.Has(frame.SummaryPartial) && !q.more() && len(answer.Heads) < frame.MaxSummaryHeads
	// A member from now may have a floor and no head yet.
	*q = question{to: from, since: now, due: now, flags: answer.Flags, top: max(answer.Top, max(answer.Floor, 1)-1), lacking: slices.Clone(answer.Heads)}
	q.within, q.withholds = slices.Clone(answer.Within), withholds
	for i, id := range answer.Heads {
		if q.top = max(q.top, id.Height); answer.Packed&(1<<i) != 0 {
			q.packed = append(q.packed, id)
		}
	}
	if len(answer.Heads) == frame.MaxSummaryHeads {
		q.after = answer.Heads[len(answer.Heads)-1]
	}
	r.roundDue = now
}

// runRounds asks what is due, ends the round if it can, and returns heads to fetch.
func (s *Syncer) runRounds(now mono.Time) (lacks []Lack) {
	if s.repeatAt <= now {
		s.repeat(now)
	}
	for s.roundDue <= now {
		s.roundDue = mono.Never
		if s.wanted == s.finished || len(s.member.Peers()) == 0 {
			break
		}
		if s.running == s.finished {
			s.running, s.beganAt = s.wanted, now
		}
		if s.owed = slices.DeleteFunc(s.owed, s.member.Settled); len(s.owed) < maxOwed {
			s.enlist(now)
		}
		for i := range s.questions {
			lacks = s.advance(now, &s.questions[i], lacks)
		}
		if awaits := s.awaitsNotices(now); s.complete(now) && len(s.owed) == 0 && !awaits {
			s.weigh(now)
			s.finish(now)
		}
	}
	return lacks
}

func (r *rounds) finish(now mono.Time) {
	r.Compared = nil
	for _, q := range r.questions {
		if q.brought() {
			r.Compared = append(r.Compared, q.to)
		}
		r.Rooted = r.Rooted || q.done() && !q.flags.Has(frame.SummaryNewcomer)
	}
	switch whole := len(r.Compared) == len(r.questions) && !slices.ContainsFunc(r.questions, func(q question) bool { return q.withholds }); {
	case whole && r.doubt == NoDoubt:
		r.vouched = r.running
	case !whole && r.demanded > r.vouched:
		r.Request(now)
	}
	r.finished, r.questions, r.roundDue = r.running, nil, now
}

// enlist asks as many neighbours as the round has room for. One that is passed over takes no room, nor
// one that has answered while a witness is sought.
func (s *Syncer) enlist(now mono.Time) {
	room, seeking := maxAsked, s.SeeksWitness()
	for _, q := range s.questions {
		if !q.passedOver(now) && (!seeking || !q.done()) {
			room--
		}
	}
	candidates := s.member.ToAsk()
	if room > 0 && !s.Recovering && now.Sub(s.beganAt) >= checkAfter {
		// Neighbours vanish together. One that is asked in place of another should be known to be there.
		candidates = slices.SortedStableFunc(slices.Values(candidates), func(a, b *mesh.Peer) int { return cmp.Compare(b.Heard, a.Heard) })
	}
	for _, p := range candidates {
		if room <= 0 || len(s.questions) >= 4*maxAsked {
			return
		}
		if s.questionTo(p) == nil {
			s.questions, room = append(s.questions, question{to: p}), room-1
			s.ask(now, &s.questions[len(s.questions)-1])
		}
	}
}

// advance repeats a question, or asks the next, and appends the heads that are due to be fetched again.
func (s *Syncer) advance(now mono.Time, q *question, lacks []Lack) []Lack {
	q.lacking = slices.DeleteFunc(q.lacking, s.member.Settled)
	if q.counts() {
		s.witnessAt = min(s.witnessAt, max(now, s.linkedAt.Add(witnessAfter)))
		s.meet(now, q)
	}
	if q.done() {
		return lacks
	}
	// The neighbour has more pages, or it was behind and has had time to come further.
	if q.serial == 0 && len(q.lacking) == 0 && (q.more() || now.Sub(q.since) >= patience/4) {
		s.ask(now, q)
	}
	if q.due <= now {
		// Past its patience a question is repeated ever more rarely, so a silent neighbour costs little.
		q.due = now.Add(min(max(leastRetry, q.to.Timeout(), (now.Sub(q.since)-patience)/2), longestRetry))
		if q.serial != 0 {
			s.send(now, q.to, frame.Summary{Flags: frame.SummaryAsks}, 0)
		}
		// Each dead link holds the app's round up until it ends. Tested together, they cost that time once.
		if q.serial != 0 && s.demanded > s.vouched && now.Sub(max(q.since, q.to.Heard)) >= checkAfter {
			s.member.RollCall(now, checkAfter)
		}
		for _, id := range q.lacking {
			lacks = append(lacks, Lack{q.to, id})
		}
	}
	s.roundDue = min(s.roundDue, q.due)
	return lacks
}

// complete reports whether the round can end. Whatever a neighbour has named is waited for, since that neighbour may
// be the only holder.
func (s *Syncer) complete(now mono.Time) bool {
	done, synced, waiting := 0, false, false
	for i := range s.questions {
		switch q := &s.questions[i]; {
		case q.done():
			done, synced = done+1, synced || q.fromWitness()
		case len(q.lacking) > 0 || !q.brought() && now.Sub(q.since) < longDial:
			return false
		case q.withholds && s.demanded > s.vouched && now.Sub(s.beganAt) < longDial:
			return false
		// A neighbour that is behind may stay so for good. It is waited for only as long as an absent one.
		case q.behind() && now.Sub(s.beganAt) < longDial:
			waiting = true
		}
	}
	if now < s.redialUntil && s.member.Unreached() {
		s.roundDue = min(s.roundDue, s.redialUntil)
		return false
	}
	if (done >= enough || now.Sub(s.beganAt) >= longDial) && synced {
		return true
	}
	if s.member.Unreached() {
		dialUntil := s.linkedAt.Add(patience)
		if !synced && done < enough && now >= dialUntil {
			s.WantsLinks = s.WantsLinks || !s.dialledAll
			s.dialledAll, dialUntil = true, s.linkedAt.Add(longDial)
		}
		if now < dialUntil {
			s.roundDue = min(s.roundDue, dialUntil)
			return false
		}
	}
	return done > 0 && !waiting
}
