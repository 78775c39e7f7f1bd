package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/pace"
)

// Contents is what a summary describes.
type Contents interface {
	// DurableHeads returns the heads of what is on disk, in ascending order.
	DurableHeads() []wire.ID
	// Floor returns the height under which the log is not whole.
	Floor() uint64
	// Delivered reports whether id is in the log.
	Delivered(id wire.ID) bool
	// Peers returns the links that are up.
	Peers() []*mesh.Peer
}

// exchange is the state of the summaries on one link.
type exchange struct {
	known bool
	// watching is true if this member has asked to hear of changes promptly, told if it has said so since
	// that last changed, and watched if the neighbour has asked.
	watching, told, watched bool
	// theirs is the neighbour's digest, sent the last one sent to it, and acked the last that it has all of.
	theirs, sent uint64
	acked        uint32
	sentAt       mono.Time
	tries        int // of the digest sent
	turn         int // the next head to send, when they do not all fit
	named        flow.Bucket
	// pushed is the digest of the last bundle that it pushed, taken as a lone head, until that is acked.
	pushed uint64
}

// Summaries tells each neighbour of this member's heads until it has them all. So the loss of a channel's last
// message is noticed, and a channel in which nothing happens costs nothing.
//
// Each member watches a few neighbours, and the two ends of a watched link tell each other promptly. That reaches
// everybody at a cost that does not grow with the number of links. The other links are told every slowPeriod.
// A member that follows a stream watches nobody, since the next bundle's cite shows what it has lost.
type Summaries struct {
	// Bytes counts the frames that it has queued.
	Bytes uint64

	out       pace.Sender
	contents  Contents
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
	// changedAt is when they first changed after a lull.
	changedAt mono.Time
	scratch   []byte
}

// NewSummaries returns the summaries of one channel.
func NewSummaries(out pace.Sender, contents Contents, rand *rand.Rand) *Summaries {
	return &Summaries{out: out, contents: contents, rand: rand, due: mono.Never, lulled: true, changedAt: mono.LongAgo, stream: stream{arrivedAt: mono.LongAgo}}
}

// Deadline returns when Tick is next due.
func (s *Summaries) Deadline() mono.Time {
	due := s.due
	if !s.lulled {
		due = min(due, s.lullAt)
	}
	if s.following {
		due = min(due, s.stream.stallsAt())
	}
	return due
}

// Up greets a new neighbour.
func (s *Summaries) Up(now mono.Time, p *mesh.Peer) {
	s.exchanges.Reset(p)
	if s.watching < s.wanted() {
		s.exchanges.At(p).watching, s.watching = true, s.watching+1
	}
	s.send(now, p, frame.Summary{Flags: frame.SummaryAsks}, 0)
}

// Down forgets a neighbour.
func (s *Summaries) Down(now mono.Time, p *mesh.Peer) {
	if s.exchanges.At(p).watching {
		s.watching, s.due = s.watching-1, now
	}
	s.exchanges.Reset(p)
}

// SetEager says whether many neighbours are to be watched, as by a member that looks for sources of history.
func (s *Summaries) SetEager(now mono.Time, eager bool) {
	if eager != s.eager {
		s.eager, s.due = eager, now
	}
}

func (s *Summaries) wanted() int {
	switch {
	case s.eager:
		return eagerlyWatched
	case s.following:
		return 0
	}
	return watched
}

// Arrived notes a new bundle from a neighbour, and whether the member had to ask for it.
func (s *Summaries) Arrived(now mono.Time, asked bool) { s.stream.arrived(now, asked) }

// Changed notes that the heads on disk, or the floor, may have changed.
func (s *Summaries) Changed(now mono.Time) {
	s.changes.Add(now, changeMemory, 1)
	s.stream.loggedAt = now
	wait := leastLull
	// In a lively channel the next bundle shows what was lost, at no cost.
	if rate := s.changes.Rate(now, changeMemory); rate > livelyRate {
		wait = min(max(time.Duration(lullGaps/rate*float64(time.Second)), leastLull), mostLull)
	}
	if s.lulled {
		s.changedAt = now
	}
	s.digest, s.lullAt, s.lulled, s.due = 0, now.Add(wait), false, min(s.due, now.Add(period))
	if !s.owesAcks {
		return
	}
	s.owesAcks = false
	for _, p := range s.contents.Peers() {
		if e := s.exchanges.At(p); e.pushed == s.current() {
			e.theirs, e.pushed = e.pushed, 0
			if s.prompt(now, e) {
				s.send(now, p, frame.Summary{}, 0)
			}
		}
	}
}

// Receive takes a neighbour's summary, and answers it if it asks. The caller looks at its heads.
func (s *Summaries) Receive(now mono.Time, from *mesh.Peer, got *frame.Summary) {
	e := s.exchanges.At(from)
	e.known, e.theirs, e.watched = true, got.Digest, got.Flags&frame.SummaryWatches != 0
	if got.Flags&frame.SummaryAcks != 0 {
		e.acked = got.Ack
	}
	// One that has just left is crossing theirs, and says all that a reply would.
	crossed := e.sent == s.current() && e.theirs == e.sent && now.Sub(e.sentAt) < from.RTT()
	if got.Flags&frame.SummaryAsks != 0 && !crossed {
		var reply frame.Summary
		if got.Digest != s.current() && s.hasAll(got) {
			reply = frame.Summary{Flags: frame.SummaryAcks, Ack: uint32(got.Digest)}
		}
		s.send(now, from, reply, 0)
	}
	s.due = min(s.due, s.next(now, from))
}

// Pushed notes that a neighbour has sent or offered a bundle unasked. In a calm channel that bundle is mostly the only head,
// so the neighbour needs no summary of it. It needs an ack, unless this member's own push has crossed it.
func (s *Summaries) Pushed(now mono.Time, from *mesh.Peer, id wire.ID, held bool) {
	if s.changes.Rate(now, changeMemory) > livelyRate {
		return
	}
	e, digest := s.exchanges.At(from), s.digestOf([]wire.ID{id})
	if e.acked = uint32(digest); !held {
		e.pushed, s.owesAcks = digest, true
	}
}

func (s *Summaries) hasAll(got *frame.Summary) bool {
	for _, id := range got.Heads {
		if !s.contents.Delivered(id) {
			return false
		}
	}
	return got.Flags&frame.SummaryPartial == 0
}

// Tick sends the summaries that are due.
func (s *Summaries) Tick(now mono.Time) {
	if s.Deadline() > now {
		return
	}
	s.due, s.lulled = mono.Never, s.lulled || now >= s.lullAt
	peers := s.contents.Peers()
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
func (s *Summaries) rewatch(peers []*mesh.Peer) {
	wanted := min(s.wanted(), len(peers))
	if s.watching == wanted {
		return
	}
	more := s.watching < wanted
	for _, i := range s.rand.Perm(len(peers)) {
		if e := s.exchanges.At(peers[i]); e.watching != more && s.watching != wanted {
			e.watching, e.told = more, false
			if s.watching--; more {
				s.watching += 2
			}
		}
	}
}

// next returns when p is owed a summary.
func (s *Summaries) next(now mono.Time, p *mesh.Peer) mono.Time {
	e, digest := s.exchanges.At(p), s.current()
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
func (s *Summaries) prompt(now mono.Time, e *exchange) bool {
	return e.watching || e.watched || s.changes.Rate(now, changeMemory) < calmRate && len(s.contents.Peers()) <= eagerlyWatched
}

func (s *Summaries) send(now mono.Time, to *mesh.Peer, summary frame.Summary, linger time.Duration) {
	e, heads := s.exchanges.At(to), s.contents.DurableHeads()
	summary.Floor, summary.Digest = s.contents.Floor(), s.current()
	if e.watching {
		summary.Flags |= frame.SummaryWatches
	}
	if len(heads) > 0 {
		summary.Top = heads[len(heads)-1].Height
	}
	if e.sent != summary.Digest {
		e.tries = 0
	}
	spent := false
	switch {
	case e.theirs == summary.Digest:
	case len(heads) > 1 && !e.named.Take(now, headsLimit, min(len(heads), frame.MaxSummaryHeads)):
		summary.Heads, summary.Flags, spent = heads[len(heads)-1:], summary.Flags|frame.SummaryPartial, true
	case len(heads) <= frame.MaxSummaryHeads:
		summary.Heads = heads
	default: // the highest come first, and then the rest in turn
		end := len(heads) - e.turn%len(heads)
		summary.Heads, summary.Flags = heads[max(0, end-frame.MaxSummaryHeads):end], summary.Flags|frame.SummaryPartial
		e.turn = (e.turn%len(heads) + len(summary.Heads)) % len(heads)
	}
	// Backing off counts whole rounds of the heads.
	if summary.Flags&frame.SummaryAsks != 0 && (e.tries == 0 || e.turn == 0 || spent || summary.Flags&frame.SummaryPartial == 0) {
		e.tries++
	}
	e.sent, e.sentAt, e.told = summary.Digest, now, true
	s.scratch = summary.Append(s.scratch[:0])
	s.Bytes += uint64(len(s.scratch))
	s.out.Send(now, to, pace.Terms{Life: linger + period, Linger: linger, Key: uint64(frame.KindSummary) << 56}, s.scratch)
	s.due = min(s.due, s.next(now, to))
}

func (s *Summaries) current() uint64 {
	if s.digest == 0 {
		s.digest = s.digestOf(s.contents.DurableHeads())
	}
	return s.digest
}

func (s *Summaries) digestOf(heads []wire.ID) uint64 {
	s.scratch = wire.AppendIDs(s.scratch[:0], heads)
	sum := sha256.Sum256(s.scratch)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
