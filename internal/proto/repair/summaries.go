// Package repair compares heads with neighbours.
package repair

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
	"kestrel.example/skein/internal/proto/neighbour"
)

const (
	// lull is how long heads must stay as they are before they are compared. By then a bundle that is
	// spreading has reached the neighbours, so one that they lack was lost.
	lull = 250 * time.Millisecond
	// In a channel that changes over livelyRate times a second, the next message soon shows what was lost, so
	// a lull must last livelyLull.
	livelyRate, changeMemory, livelyLull = 4, 2 * time.Second, 600 * time.Millisecond
	// watched is how many neighbours heads are compared with after each lull. The rest wait for slowPeriod.
	watched = 4
	// period is the longest that a watched neighbour goes without a summary while heads keep changing, and
	// busyPeriod the same for every neighbour while stripes flow. Near its end, a summary rides on any packet.
	period, slowPeriod, busyPeriod = 2 * time.Second, 30 * time.Second, time.Second
	// maxRetry caps the wait between summaries that do not settle.
	maxRetry = time.Minute
	// jamPeriod is the least time between summaries that go to one neighbour by themselves in a jam.
	jamPeriod = 4 * time.Second
	// replyGap is the least time between replies to one neighbour.
	replyGap = 50 * time.Millisecond
)

// Contents is what a summary describes.
type Contents interface {
	// DurableHeads returns the heads of what is on disk, in ascending order.
	DurableHeads() []wire.ID
	Floor() uint64
	// Streaming reports whether stripes flow.
	Streaming() bool
}

type exchange struct {
	digest    uint64 // the neighbour's
	sentAt    mono.Time
	orderedAt mono.Time
	tries     int // summaries sent since this member's heads changed
	turn      int // the next head to send, when they do not all fit
}

// Summaries compares heads with each neighbour until they agree. So the loss of a channel's last
// message is noticed, and a channel in which nothing happens costs nothing.
type Summaries struct {
	links     *neighbour.Set
	contents  Contents
	exchanges neighbour.Table[exchange]
	digest    uint64 // 0 until it is needed
	changes   flow.Meter
	lullAt    mono.Time
	due       mono.Time
}

// NewSummaries returns the summaries of one channel.
func NewSummaries(links *neighbour.Set, contents Contents) *Summaries {
	return &Summaries{links: links, contents: contents, lullAt: mono.LongAgo, due: mono.Never}
}

// Deadline returns when Tick is next due.
func (s *Summaries) Deadline() mono.Time { return s.due }

// Up greets a new neighbour.
func (s *Summaries) Up(link *neighbour.Link) {
	s.exchanges.Reset(link)
	s.send(link, true)
}

// Changed notes that the heads on disk have changed.
func (s *Summaries) Changed() {
	now := s.links.Now
	s.changes.Add(now, changeMemory, 1)
	wait := lull
	if s.changes.Rate(now, changeMemory) > livelyRate && !s.contents.Streaming() {
		wait = livelyLull
	}
	s.digest, s.lullAt = 0, now.Add(wait)
	s.restart(wait)
}

func (s *Summaries) restart(after time.Duration) {
	for i := range s.exchanges {
		s.exchanges[i].tries = 0
	}
	s.due = min(s.due, s.links.Now.Add(after))
}

// Receive takes a neighbour's summary. The caller looks at its heads.
func (s *Summaries) Receive(from *neighbour.Link, summary *frame.Summary) {
	from.Known, from.KnownAt, from.Top, from.Floor = true, s.links.Now, summary.Top, summary.Floor
	e := s.exchanges.At(from)
	e.digest = summary.Digest
	if summary.Flags&frame.SummaryAsks != 0 && s.links.Now.Sub(e.sentAt) >= replyGap {
		s.send(from, false)
	}
	s.due = min(s.due, s.next(from))
}

// Tick sends the summaries that are due.
func (s *Summaries) Tick() {
	if s.due > s.links.Now {
		return
	}
	s.due = mono.Never
	for _, link := range s.links.All {
		if s.next(link) <= s.links.Now {
			s.send(link, !link.Known || s.links.Now >= s.lullAt)
		}
		s.due = min(s.due, s.next(link))
	}
}

// next returns when link is owed a summary.
func (s *Summaries) next(link *neighbour.Link) mono.Time {
	due := s.owed(link)
	if s.links.Jammed() {
		return max(due, s.exchanges.At(link).sentAt.Add(jamPeriod))
	}
	return due
}

func (s *Summaries) owed(link *neighbour.Link) mono.Time {
	e := s.exchanges.At(link)
	retry := e.sentAt.Add(min((link.Timeout())<<min(max(0, e.tries-3), 12), maxRetry))
	due := mono.Never
	switch {
	case !link.Known:
		return retry
	case s.contents.Streaming() && s.links.Now < s.lullAt:
		return min(e.sentAt.Add(busyPeriod), s.lullAt)
	case e.digest == s.currentDigest():
		return mono.Never
	case !s.watches(link):
		return max(retry, e.sentAt.Add(slowPeriod))
	}
	switch {
	case e.digest == s.currentDigest():
		return due
	case e.tries > 0:
		return min(due, max(retry, s.lullAt))
	}
	return min(due, e.sentAt.Add(period), s.lullAt)
}

// watches reports whether link is among the oldest few, or leads to a member that has few others.
func (s *Summaries) watches(link *neighbour.Link) bool {
	return link.Demand() == mesh.Idle || slices.Contains(s.links.All[:min(watched, len(s.links.All))], link)
}

func (s *Summaries) send(link *neighbour.Link, asks bool) {
	e, heads := s.exchanges.At(link), s.contents.DurableHeads()
	summary := frame.Summary{Floor: s.contents.Floor(), Digest: s.currentDigest(), Heads: heads}
	if asks {
		summary.Flags = frame.SummaryAsks
	}
	if len(heads) > 0 {
		summary.Top = heads[len(heads)-1].Height
	}
	if len(heads) > frame.MaxSummaryHeads {
		if e.turn >= len(heads) {
			e.turn = 0
		}
		summary.Heads = heads[e.turn:min(e.turn+frame.MaxSummaryHeads, len(heads))]
		e.turn += frame.MaxSummaryHeads
	}
	// Backing off counts whole rounds of the heads.
	if e.sentAt = s.links.Now; e.tries == 0 || e.turn == 0 || e.turn >= len(heads) {
		e.tries++
	}
	encoded := s.links.Scratch()
	encoded = summary.Append(encoded)
	s.links.Counters.SummaryBytes += uint64(len(encoded))
	link.Put(encoded)
	s.due = min(s.due, s.next(link))
}

func (s *Summaries) currentDigest() uint64 {
	if s.digest == 0 {
		sum := sha256.Sum256(wire.AppendIDs(s.links.Scratch(), s.contents.DurableHeads()))
		s.digest = binary.BigEndian.Uint64(sum[:]) | 1
	}
	return s.digest
}
