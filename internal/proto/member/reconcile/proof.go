package reconcile

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/net/mesh"
)

// A round that has ended shows that the member has what its neighbours had. That is enough for its own work, but members
// that have just woken agree with each other whatever they have missed. So the app is told that it is up to date only once
//
//   - a witness has answered, which is a member that has been shown to be up to date itself, and no notice gainsays it (notices.go), or
//   - every member that the member lists and the introducers name has answered, or
//   - some member has answered, and absent ones have been dialled for longDial.
//
// Until then the rounds repeat. An answer from a member that is recovering counts for none of these,
// since the holder of what that has lost may be unknown to both: but see stayed and excused.
// The first two make this member a witness too. The third does not, or one unlucky member would pass its guess on to all.
// Nor does it end the dialling of a server, which goes on for serverDial if the app has the time.

// witnessAfter is how long a member must stay in touch to become a witness by itself, as the first to start must. By then
// each running member that knows of it has dialled it.
const witnessAfter = 40 * time.Second

// introducerWait takes the place of longDial if all known members have answered, and no introducer has said whether there are more.
const introducerWait = 2 * time.Second

// serverDial gives a server time to restart, and leaves a call of Sync under 20 s.
const serverDial = 18 * time.Second

// Doubt is why the neighbours' answers do not show that the member is up to date.
type Doubt uint8

const (
	// NoDoubt means that they do, or that no round has ended.
	NoDoubt Doubt = iota
	// NoWitness means that none of those that answered is a witness, and that absent members are being dialled.
	NoWitness
	// OnlyRecovering means that all that answered may have lost messages.
	OnlyRecovering
)

// Why explains a doubt to the app. It is empty for none.
func (d Doubt) Why() string {
	switch d {
	case NoWitness:
		return "the neighbours have only just come online themselves, and other members are being dialled"
	case OnlyRecovering:
		return "the only neighbours that have answered are recovering, and may have lost messages"
	}
	return ""
}

// proof is what the rounds have shown since the member last lost touch.
type proof struct {
	// assured is true once a round has shown that the member is up to date, and doubt is why the last has not.
	assured bool
	doubt   Doubt
	// repeatAt is when a round in doubt is repeated. The pauses grow with the time since doubtedAt.
	repeatAt, doubtedAt mono.Time
	// stayed is true if the member was a witness, and has only lost links since. It has been there to meet whoever
	// joined, so recovering members count towards every member.
	stayed bool
	// excused is true once the app has given up what recovering neighbours may have lost. They then count as some
	// member, over new links too, until a round has none.
	excused bool
	// soughtAt is when the app first waited for a round, or mono.Never.
	soughtAt mono.Time
	// serverLostAt is when a public neighbour that had been there for long last fell silent.
	serverLostAt mono.Time
	// allAt is since when all known members have answered in each round, or 0.
	allAt mono.Time
	// witnessAt is from when the member is a witness.
	witnessAt mono.Time
	// awaitsServer is true while only the time has ended the app's round, and a server is still being dialled.
	awaitsServer bool
	// met holds the members that have answered a server since it was back from a cut, at backAt. That is 0 unless it waits for more.
	met    []*mesh.Peer
	backAt mono.Time
	// cutOff is true if no introducer has answered since that cut.
	cutOff bool
}

func noProof() proof {
	return proof{repeatAt: mono.Never, soughtAt: mono.Never, serverLostAt: mono.LongAgo, witnessAt: mono.Never}
}

// counts reports whether the answer is evidence.
func (q *question) counts() bool { return q.done() && !q.flags.Has(frame.SummaryRecovering) }

func (q *question) fromWitness() bool { return q.counts() && q.flags.Has(frame.SummarySynced) }

func (r *rounds) hasWitness() bool {
	return slices.ContainsFunc(r.questions, func(q question) bool { return q.fromWitness() })
}

func (r *rounds) hasRecovering() bool {
	return slices.ContainsFunc(r.questions, func(q question) bool { return q.flags.Has(frame.SummaryRecovering) })
}

// Assured reports whether a round has shown that the member is up to date, since it last lost touch.
func (r *rounds) Assured() bool { return r.assured }

// Witness reports whether the member's answers may end the rounds of others.
func (r *rounds) Witness(now mono.Time) bool {
	return r.witnessAt <= now && now < r.overdueAt() && !r.unchecked(now)
}

// Doubt returns that of the last round.
func (r *rounds) Doubt() Doubt { return r.doubt }

// SeeksWitness reports whether the members that are likely to be witnesses should be dialled. That is only for the
// app's Sync, or all the members of a new channel would link to each other.
func (r *rounds) SeeksWitness() bool {
	return (r.demanded > r.vouched || r.awaitsServer) && (!r.hasWitness() || len(r.noticed) > 0)
}

// AwaitsServer reports whether a call of Sync that has ended should go on waiting for a witness, if it can.
func (r *rounds) AwaitsServer() bool { return r.awaitsServer }

// Reconsider repeats a round in doubt at once, since the member has learnt of who is there.
func (r *rounds) Reconsider(now mono.Time) {
	if r.repeatAt != mono.Never {
		r.repeatAt = now
	}
}

// Excuse says that the app no longer waits for what the neighbours that are recovering now may have lost.
func (r *rounds) Excuse(now mono.Time) {
	if r.doubt == OnlyRecovering || r.hasRecovering() {
		r.excused = true
		r.Reconsider(now)
	}
}

// lostLastLink is LostTouch for a member that goes on running.
//
// A server whose phones have all gone, with a goodbye or without, has missed nothing: the first to return dials it. But
// if another server has fallen silent with them, this one may be cut off while the channel goes on.
func (s *Syncer) lostLastLink(now mono.Time) {
	before := s.proof
	s.LostTouch(now)
	s.stayed, s.excused = before.stayed || before.witnessAt <= now, before.excused
	if s.member.Public() && now.Sub(before.serverLostAt) > witnessAfter {
		s.witnessAt, s.met, s.backAt, s.cutOff = before.witnessAt, before.met, before.backAt, before.cutOff
	}
}

// noticeCut is called at each new link. A server that has lost its introducers since the last, and has heard no neighbour
// since then, was probably cut off itself. Its old links may not have timed out yet. It has been in touch since one was back.
func (s *Syncer) noticeCut(now mono.Time, newcomer *mesh.Peer) {
	at, until := s.member.CutOffAt()
	heard := func(p *mesh.Peer) bool { return p != newcomer && p.Heard > at }
	if at > s.inTouchAt && s.member.Public() && !slices.ContainsFunc(s.member.Peers(), heard) {
		if s.met, s.backAt = nil, now; until != mono.Never {
			until = until.Add(witnessAfter)
		}
		s.witnessAt, s.stayed, s.linkedAt, s.cutOff = max(s.witnessAt, until), false, now, until == mono.Never
		s.Request(now)
	}
	if s.noticeReturn(now); s.cutOff && len(s.member.Peers()) == 1 { // this link may be the first sign that the cut is over
		s.witnessAt = max(s.witnessAt, now.Add(introducerWait))
		s.member.AskIntroducers()
	}
	s.inTouchAt = now
}

// noticeReturn starts a server's wait again once an introducer is back. It may have become a witness meanwhile, as it must if
// they are dead, but by members that have since gone where it could not follow.
func (s *Syncer) noticeReturn(now mono.Time) {
	if !s.cutOff {
		return
	}
	if _, until := s.member.CutOffAt(); until != mono.Never {
		s.cutOff, s.witnessAt, s.met, s.backAt = false, until.Add(witnessAfter), nil, now
		s.Request(now)
	}
}

// HeardIntroducers is called when they have answered.
func (s *Syncer) HeardIntroducers(now mono.Time) {
	s.noticeReturn(now)
	s.Reconsider(now)
}

// meet takes an answer that counts. Once every member has given one, a server has all that it can have missed in its cut,
// though they were never there together.
func (s *Syncer) meet(now mono.Time, q *question) {
	unmet := func(p *mesh.Peer) bool {
		return !slices.ContainsFunc(s.met, func(met *mesh.Peer) bool { return met.Contact().ID == p.Contact().ID })
	}
	if s.backAt == 0 || q.since < s.backAt || s.Witness(now) || len(s.met) == frame.MaxNames || !unmet(q.to) {
		return
	}
	met := append(slices.Clip(s.met), q.to)
	all, known := s.member.AbsentAmong(met)
	if !known {
		s.roundDue = min(s.roundDue, now.Add(patience/4))
	} else if s.met = met; all && !slices.ContainsFunc(s.member.Peers(), unmet) {
		s.witnessAt, s.met, s.backAt = now, nil, 0
	}
}

// repeat begins another round. If only the status waits for a witness, it does so only among a few members that are all
// there, and otherwise lets the time pass. Rounds by all the members of a new, busy channel would feed a jam.
// In a channel with keepers a member has few links however many members there are, so the census decides what "a few" is.
func (s *Syncer) repeat(now mono.Time) {
	dialUntil := s.linkedAt.Add(longDial)
	s.repeatAt = mono.Never
	switch forStatus := s.doubt == NoWitness && s.demanded <= s.vouched; {
	case forStatus && now >= dialUntil:
		s.assured, s.doubt = true, NoDoubt
	case forStatus && (s.member.KeptMembers() > maxAsked || s.member.Unreached() || len(s.member.Peers()) > maxAsked):
		s.repeatAt = dialUntil
	default:
		s.Request(now)
	}
}

// weigh judges the answers of a round that is ending, and plans another if they leave a doubt that matters.
func (s *Syncer) weigh(now mono.Time) {
	counted, present := 0, 0
	for i := range s.questions {
		if s.questions[i].counts() {
			counted++
		}
		if s.questions[i].counts() || s.questions[i].done() && s.stayed {
			present++
		}
	}
	awaited, dialUntil := s.demanded > s.vouched, s.linkedAt.Add(longDial)
	if awaited && !s.Witness(now) { // witnesses were not dialled before the call
		dialUntil = max(dialUntil, s.soughtAt.Add(longDial))
	}
	s.excused = s.excused && s.hasRecovering()
	s.strikeNoticed(now)
	if len(s.noticed) > 0 {
		dialUntil = max(dialUntil, s.overdueAt())
	}
	witnessed := s.hasWitness() && len(s.noticed) == 0 && !s.unchecked(now)
	all, sure := false, false
	if !witnessed && (counted == 0 || now < dialUntil || !s.Witness(now)) && present == len(s.member.Peers()) {
		all, sure = s.member.Everyone()
	}
	if !all {
		s.allAt = 0
	} else { // there is nobody to dial
		s.allAt = cmp.Or(s.allAt, now)
		dialUntil = min(dialUntil, s.allAt.Add(introducerWait))
	}
	doubt := NoDoubt
	switch {
	case witnessed || all && sure:
		s.witnessAt, s.noticed = min(s.witnessAt, now), nil
	case counted == 0 && !s.excused:
		doubt = OnlyRecovering
	case now < dialUntil:
		doubt = NoWitness
	}
	s.assured = s.assured || doubt == NoDoubt || doubt == NoWitness && now.Sub(s.linkedAt) >= longDial
	if doubt == NoDoubt || s.assured && !awaited {
		s.doubt, s.repeatAt = NoDoubt, mono.Never
		s.awaitsServer = (awaited || s.awaitsServer) && !s.Witness(now) && now.Sub(s.soughtAt) < serverDial && s.member.MissesServer()
		if s.awaitsServer {
			s.repeatAt = min(now.Add(patience), s.soughtAt.Add(serverDial))
		}
		return
	}
	if s.doubt == NoDoubt {
		s.doubtedAt = now
	}
	s.doubt, s.repeatAt = doubt, now.Add(min(max(patience/4, now.Sub(s.doubtedAt)/4), longDial))
	if now < dialUntil {
		s.repeatAt = min(s.repeatAt, dialUntil)
	}
	if awaited && !s.dialledAll {
		s.WantsLinks, s.dialledAll = true, true
	}
}
