package reconcile

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// Member is what a Syncer may ask about its member.
type Member interface {
	// DurableHeads returns the heads of what is on disk, in ascending order.
	DurableHeads() []wire.ID
	// Report returns what an answer adds to those heads, for an asker with that top and floor: further IDs that Sync must wait for, and flags.
	Report(top, floor uint64) ([]wire.ID, frame.SummaryFlags)
	// LastMessages returns the messages of a packed bundle in the log that no other in it depends on, the last first.
	LastMessages(id wire.ID) []wire.ID
	// Floor returns the height under which the log is not whole.
	Floor() uint64
	// Delivered reports whether id is in the log, and Settled whether it is on disk too or will never come.
	Delivered(id wire.ID) bool
	Settled(id wire.ID) bool
	// Peers returns the links that are up, oldest first. Unreached reports whether further known members are being dialled.
	Peers() []*mesh.Peer
	Unreached() bool
	// KeptMembers returns about how many members the channel has if it has keepers, and otherwise 0.
	KeptMembers() int
	// Everyone reports whether the neighbours are all the other members that anybody names. That is sure for a witness, or once the introducers have been heard.
	Everyone() (all, sure bool)
	// AbsentAmong reports whether each absent member had one of those links. That is known once the neighbours and introducers have named theirs.
	AbsentAmong(former []*mesh.Peer) (all, known bool)
	// Public reports whether any member can dial this one.
	Public() bool
	// MissesServer reports whether a public member, or one that the invite names, has no link.
	MissesServer() bool
	// CutOffAt returns when the member last lost all its introducers, or 0, and when one was back, or mono.Never.
	CutOffAt() (at, until mono.Time)
	// AskIntroducers has them tried at once.
	AskIntroducers()
	// AskNotices reports whether the introducers have answered since a time, and otherwise has them asked. Noticed gets their answers.
	AskNotices(since mono.Time) bool
	// ToAsk returns the same links, in the order in which a round asks them.
	ToAsk() []*mesh.Peer
	// Noting reports whether a new neighbour's name is on its way to the disk. AnswerHeld is called when it has got there.
	Noting(p *mesh.Peer) bool
	// RollCall tests the links that have been silent for so long.
	RollCall(now mono.Time, silent time.Duration)
}

// exchange is the state of the summaries on one link.
type exchange struct {
	upAt mono.Time
	// known is true once the neighbour has sent a summary.
	known bool
	// watching is true if this member wants to hear of the neighbour's changes promptly, and told if it has said so
	// since that last changed. Watched is true if the neighbour wants the same.
	watching, told, watched bool
	// theirs is the neighbour's digest, sent the last digest sent to it, and acked the last whose heads it has all.
	theirs, sent uint64
	acked        uint32
	sentAt       mono.Time
	tries        int // how often the digest in sent has asked for a reply
	turn         int // the index of the next head to send, when they do not all fit
	// pushed is the digest of the last bundle that the neighbour pushed, taken as a lone head, until that is acked.
	pushed uint64
	held   *heldQuestion
}

// heldQuestion waits until its asker's name is on disk, so that no crash makes this member forget one whose Sync it has ended.
// A disk that hangs delays it by patience at most.
type heldQuestion struct {
	frame []byte
	also  []wire.ID
}

// Syncer exchanges summaries with a member's neighbours, and runs its rounds of Sync (sync.go).
//
// It tells each neighbour of this member's heads until the neighbour has them all. So the loss of a channel's last
// message is noticed, and a channel in which nothing happens costs nothing.
//
// Each member watches a few neighbours, and the two ends of a watched link tell each other promptly. That reaches
// everybody at a cost that does not grow with the number of links. The other links are told every slowPeriod.
// A member that follows a stream watches nobody, since the next bundle's cite shows what it has lost.
type Syncer struct {
	// inTouchAt is when a link last came up, or a neighbour that has gone was last heard.
	inTouchAt mono.Time

	rounds
	// Bytes counts the frames that it has queued.
	Bytes uint64
	// Crowded is set by the caller in a large, busy channel, where many links may come up at once.
	Crowded bool
	// Lag is set by the caller to that of the node.
	Lag time.Duration
	// Server is set by the caller on a keeper, which has thousands of channels with no link. Their summaries set no timers.
	Server bool

	out       pace.Sender
	member    Member
	rand      *rand.Rand
	exchanges mesh.Table[exchange]
	watching  int // links
	eager     bool
	owesAcks  bool
	digest    uint64 // 0 until it is needed
	changes   flow.Meter
	stream    stream
	following bool
	// lullAt is when the heads will have been still for long enough, and lulled is true once that has been acted on.
	lullAt, due mono.Time
	lulled      bool
	// changedAt is when the heads first changed after a lull.
	changedAt mono.Time
	scratch   []byte
}

// NewSyncer returns the Syncer of a member that has just started, and so wants a round.
func NewSyncer(out pace.Sender, member Member, rand *rand.Rand) *Syncer {
	return &Syncer{
		rounds: rounds{proof: noProof(), wanted: 1, current: 1, roundDue: mono.Never}, out: out, member: member, rand: rand,
		due: mono.Never, lulled: true, changedAt: mono.LongAgo, stream: stream{arrivedAt: mono.LongAgo},
	}
}

// Deadline returns when Tick is next due.
func (s *Syncer) Deadline() mono.Time {
	if s.Server && len(s.member.Peers()) == 0 {
		return min(s.roundDue, s.repeatAt)
	}
	due := min(s.due, s.roundDue, s.repeatAt)
	if !s.lulled {
		due = min(due, s.lullAt)
	}
	if s.following {
		due = min(due, s.stream.stallsAt())
	}
	return due
}

// noticeLull does what the timer would have done for a server that has had no link.
func (s *Syncer) noticeLull(now mono.Time) { s.lulled = s.lulled || s.Server && now >= s.lullAt }

// Up greets a new neighbour.
func (s *Syncer) Up(now mono.Time, p *mesh.Peer) {
	if len(s.member.Peers()) == 1 {
		s.noticeLull(now)
	}
	s.exchanges.Reset(p)
	s.exchanges.At(p).upAt = now
	s.noticeCut(now, p)
	if s.watching < s.toWatch() {
		s.exchanges.At(p).watching, s.watching = true, s.watching+1
	}
	s.send(now, p, frame.Summary{Flags: frame.SummaryAsks}, 0)
	if len(s.member.Peers()) == 1 {
		s.linkedAt, s.dialledAll = now, false
	}
	s.Reconsider(now)
	s.Changed(now)
}

// Down forgets a neighbour, which has left the member's peers.
func (s *Syncer) Down(now mono.Time, p *mesh.Peer) {
	if s.exchanges.At(p).watching {
		s.watching, s.due = s.watching-1, now
	}
	if !p.SaidGoodbye && p.Public && now.Sub(s.exchanges.At(p).upAt) >= witnessAfter {
		s.serverLostAt = now
	}
	s.exchanges.Reset(p)
	s.inTouchAt = max(s.inTouchAt, p.Heard)
	s.lose(now, p)
	s.Compared = slices.DeleteFunc(s.Compared, (*mesh.Peer).Gone)
	s.Changed(now)
	if len(s.member.Peers()) == 0 {
		s.lostLastLink(now)
	}
}

// SetEager says whether many neighbours are to be watched, as by a member that looks for sources of history.
func (s *Syncer) SetEager(now mono.Time, eager bool) {
	if eager != s.eager {
		s.eager, s.due = eager, now
	}
}

func (s *Syncer) toWatch() int {
	switch {
	case s.eager:
		return eagerlyWatched
	case s.following:
		return 0
	}
	return watched
}

// Arrived notes a new bundle from a neighbour, and whether the member had to ask for it.
func (s *Syncer) Arrived(now mono.Time, asked bool) { s.stream.arrived(now, asked) }

// HeadsChanged notes that the heads on disk, or the floor, may have changed.
func (s *Syncer) HeadsChanged(now mono.Time) {
	if len(s.member.Peers()) == 0 {
		s.noticeLull(now)
	}
	s.strikeNoticed(now)
	s.changes.Add(now, changeMemory, 1)
	s.stream.loggedAt = now
	wait := leastLull
	// In a lively channel the next bundle shows what was lost, at no cost.
	if rate := s.changes.Rate(now, changeMemory); rate > livelyRate {
		wait = min(max(mono.Seconds(lullGaps/rate), leastLull), mostLull)
	}
	if s.lulled {
		s.changedAt = now
	}
	s.digest, s.lullAt, s.lulled, s.due = 0, now.Add(wait), false, min(s.due, now.Add(period))
	if !s.owesAcks {
		return
	}
	s.owesAcks = false
	for _, p := range s.member.Peers() {
		if e := s.exchanges.At(p); e.pushed == s.ownDigest() {
			e.theirs, e.pushed = e.pushed, 0
			if s.prompt(now, e) {
				s.send(now, p, frame.Summary{}, 0)
			}
		}
	}
}

// Receive takes a neighbour's summary, and replies if it asks. An answer names the IDs in also too.
// The caller looks at its heads.
func (s *Syncer) Receive(now mono.Time, from *mesh.Peer, got *frame.Summary, also ...wire.ID) {
	e := s.exchanges.At(from)
	e.known, e.theirs, e.watched = true, got.Digest, got.Flags.Has(frame.SummaryWatches)
	if got.Flags.Has(frame.SummaryAcks) {
		e.acked = got.Ack
	}
	if got.Flags.Has(frame.SummaryAnswer) {
		s.takeAnswer(now, from, got)
	}
	// If an equal summary has just left, it is crossing this one and says all that a plain reply would.
	crossed := e.sent == s.ownDigest() && e.theirs == e.sent && now.Sub(e.sentAt) < from.RTT()
	switch {
	case got.Flags.Has(frame.SummaryQuestion) && now.Sub(e.upAt) < patience && s.member.Noting(from):
		e.held = &heldQuestion{got.Append(nil), slices.Clone(also)}
	case got.Flags.Has(frame.SummaryQuestion):
		e.held = nil
		s.answer(now, from, got, also)
	case got.Flags.Has(frame.SummaryAsks) && !crossed:
		s.send(now, from, s.replyTo(got), s.replyLinger(now, from))
	}
	s.due = min(s.due, s.next(now, from))
}

// replyLinger lets the reply to a greeting wait for a packet of the stream. This member's own greeting has just said as much.
func (s *Syncer) replyLinger(now mono.Time, to *mesh.Peer) time.Duration {
	if e := s.exchanges.At(to); s.Crowded && s.following && now.Sub(e.sentAt) < to.RTT() && now.Sub(e.upAt) < 2*to.RTT() {
		return 3 * to.RTT()
	}
	return 0
}

// AnswerHeld answers the neighbours that the member has finished noting.
func (s *Syncer) AnswerHeld(now mono.Time) {
	for _, p := range s.member.Peers() {
		if e := s.exchanges.At(p); e.held != nil && !s.member.Noting(p) {
			r := wire.NewReader(e.held.frame[1:])
			question := frame.ReadSummary(&r, nil)
			s.answer(now, p, &question, e.held.also)
			e.held = nil
		}
	}
}

// replyTo begins a reply. It acks a digest that differs from this member's, if all of its heads are in the log.
func (s *Syncer) replyTo(got *frame.Summary) frame.Summary {
	lacks := func(id wire.ID) bool { return !s.member.Delivered(id) }
	if got.Digest == s.ownDigest() || got.Flags.Has(frame.SummaryPartial) || slices.ContainsFunc(got.Heads, lacks) {
		return frame.Summary{}
	}
	return frame.Summary{Flags: frame.SummaryAcks, Ack: uint32(got.Digest)}
}

// answer sends the page of heads that a question asks for. Pages ascend, so a head that stops being one between two
// pages is covered by a higher head on a later page.
func (s *Syncer) answer(now mono.Time, to *mesh.Peer, question *frame.Summary, also []wire.ID) {
	s.noticeReturn(now)
	extra, flags := s.member.Report(question.Top, question.Floor)
	heads := slices.Concat(s.member.DurableHeads(), extra, also)
	slices.SortFunc(heads, wire.ID.Compare)
	heads = slices.Compact(heads)
	from, _ := slices.BinarySearchFunc(heads, question.After.Next(), wire.ID.Compare)
	reply := s.replyTo(question)
	reply.Flags, reply.Serial = reply.Flags|flags|frame.SummaryAnswer, question.Serial
	if name(&reply, heads, from); question.Digest != s.ownDigest() {
		s.nameWithin(&reply)
	}
	s.transmit(now, to, reply, 0)
}

// nameWithin marks the packed heads, and adds as many of their last messages as fit, from each in turn. Such a bundle may
// die with its carrier, while its messages come in another.
func (s *Syncer) nameWithin(answer *frame.Summary) {
	var lasts [][]wire.ID
	for i, head := range slices.Backward(answer.Heads) {
		if last := s.member.LastMessages(head); len(last) > 0 {
			answer.Flags, answer.Packed, lasts = answer.Flags|frame.SummaryPacked, answer.Packed|1<<i, append(lasts, last)
		}
	}
	for turn := range frame.MaxSummaryWithin {
		for _, last := range lasts {
			if turn < len(last) && len(answer.Within) < frame.MaxSummaryWithin {
				answer.Within = append(answer.Within, last[turn])
			}
		}
	}
	slices.SortFunc(answer.Within, wire.ID.Compare)
	answer.Within = slices.Compact(answer.Within)
}

// name puts as many heads in a summary as fit, from an index on.
func name(summary *frame.Summary, heads []wire.ID, from int) {
	summary.Heads = heads[from:min(len(heads), from+frame.MaxSummaryHeads)]
	if len(summary.Heads) < len(heads) {
		summary.Flags |= frame.SummaryPartial
	}
}

// Pushed notes that a neighbour has sent or offered a bundle unasked. In a calm channel that bundle is mostly the only head,
// so the neighbour needs no summary of it. It needs an ack, unless this member's own push has crossed it.
func (s *Syncer) Pushed(now mono.Time, from *mesh.Peer, id wire.ID, held bool) {
	if s.changes.Rate(now, changeMemory) > livelyRate {
		return
	}
	e, digest := s.exchanges.At(from), s.digestOf([]wire.ID{id})
	if e.acked = uint32(digest); !held {
		e.pushed, s.owesAcks = digest, true
	}
}

// Tick sends the summaries that are due, and returns the heads that the running round needs fetched.
func (s *Syncer) Tick(now mono.Time) []Lack {
	lacks := s.runRounds(now)
	if s.Deadline() <= now {
		s.tell(now)
	}
	return lacks
}

func (s *Syncer) tell(now mono.Time) {
	s.due, s.lulled = mono.Never, s.lulled || now >= s.lullAt
	peers := s.member.Peers()
	s.following = s.stream.follows(now, len(peers))
	s.rewatch(peers)
	for _, p := range peers {
		// Those due soon go too, so that a stream costs one pass over the links each period.
		switch due := s.next(now, p); {
		case s.lulled || !s.exchanges.At(p).known:
			if due <= now {
				s.send(now, p, frame.Summary{Flags: frame.SummaryAsks}, 0)
			}
		case due <= now.Add(period/2):
			s.send(now, p, frame.Summary{}, period/4)
		}
		s.due = min(s.due, s.next(now, p))
	}
}

// rewatch draws links to watch, or lets some go, until they are as many as wanted.
func (s *Syncer) rewatch(peers []*mesh.Peer) {
	wanted := min(s.toWatch(), len(peers))
	if s.watching == wanted {
		return
	}
	more := s.watching < wanted
	for _, i := range s.rand.Perm(len(peers)) {
		if e := s.exchanges.At(peers[i]); e.watching != more && s.watching != wanted {
			e.watching, e.told = more, false
			s.watching += cmp.Compare(wanted, s.watching)
		}
	}
}

// next returns when p is owed a summary.
func (s *Syncer) next(now mono.Time, p *mesh.Peer) mono.Time {
	if s.Lag == 0 {
		return s.soonest(now, p)
	}
	return max(s.soonest(now, p), s.exchanges.At(p).sentAt.Add(period+lagPeriods*s.Lag))
}

// soonest is next for a node that does not lag.
func (s *Syncer) soonest(now mono.Time, p *mesh.Peer) mono.Time {
	e, digest := s.exchanges.At(p), s.ownDigest()
	retry := e.sentAt.Add(min(p.Timeout()*5/4<<min(max(0, e.tries-promptTries), 12), longestRetry))
	switch {
	case !e.known:
		return retry
	case !e.told:
		return now
	case e.theirs == digest || e.acked == uint32(digest):
		return mono.Never
	case !s.prompt(now, e):
		return max(retry, max(e.sentAt, s.changedAt).Add(slowPeriod))
	case !s.lulled:
		return max(e.sentAt, s.changedAt).Add(period)
	case e.sent != digest || e.tries == 0:
		return now
	}
	return retry
}

// prompt reports whether a link is told of a change as soon as the heads are still.
func (s *Syncer) prompt(now mono.Time, e *exchange) bool {
	return e.watching || e.watched || s.changes.Rate(now, changeMemory) < calmRate && len(s.member.Peers()) <= eagerlyWatched
}

// send sends a summary that is no answer. It replaces one that still waits, so it carries any open question.
func (s *Syncer) send(now mono.Time, to *mesh.Peer, summary frame.Summary, linger time.Duration) {
	e, heads := s.exchanges.At(to), s.member.DurableHeads()
	if q := s.questionTo(to); q != nil && q.serial != 0 {
		summary.Flags, summary.Serial, summary.After = summary.Flags|frame.SummaryQuestion, q.serial, q.after
		if s.Recovering {
			summary.Flags |= frame.SummaryRecovering
		}
	}
	more := false
	switch {
	case e.theirs == s.ownDigest():
	case len(heads) > 1 && !s.lulled && s.changes.Rate(now, changeMemory) > restlessRate:
		name(&summary, heads, len(heads)-1)
	default:
		if e.turn >= len(heads) || len(heads) <= frame.MaxSummaryHeads {
			e.turn = 0
		}
		name(&summary, heads, e.turn)
		e.turn += frame.MaxSummaryHeads
		more = e.turn < len(heads)
	}
	s.transmit(now, to, summary, linger)
	// The backoff counts whole passes over the heads.
	if summary.Flags.Has(frame.SummaryAsks) && (e.tries == 0 || !more) {
		e.tries++
	}
	s.due = min(s.due, s.next(now, to))
}

// transmit adds what every summary says, and queues it.
func (s *Syncer) transmit(now mono.Time, to *mesh.Peer, summary frame.Summary, linger time.Duration) {
	e, heads := s.exchanges.At(to), s.member.DurableHeads()
	summary.Floor, summary.Digest = s.member.Floor(), s.ownDigest()
	if e.watching {
		summary.Flags |= frame.SummaryWatches
	}
	if len(heads) > 0 {
		summary.Top = heads[len(heads)-1].Height
	}
	if e.sent != summary.Digest {
		e.tries = 0
	}
	e.sent, e.sentAt, e.told = summary.Digest, now, true
	s.scratch = summary.Append(s.scratch[:0])
	s.Bytes += uint64(len(s.scratch))
	key := pace.Key(frame.KindSummary, uint64(summary.Flags&frame.SummaryAnswer)) // only an answer replaces an answer
	s.out.Send(now, to, pace.Terms{Life: linger + period, Linger: linger, Key: key}, s.scratch)
}

func (s *Syncer) ownDigest() uint64 {
	if s.digest == 0 {
		s.digest = s.digestOf(s.member.DurableHeads())
	}
	return s.digest
}

func (s *Syncer) digestOf(heads []wire.ID) uint64 {
	s.scratch = wire.AppendIDs(s.scratch[:0], heads)
	sum := sha256.Sum256(s.scratch)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
