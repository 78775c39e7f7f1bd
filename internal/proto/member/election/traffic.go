package election

import (
	"math"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// stream is the packed bundles of one publisher.
type stream struct {
	publisher uint64
	// The geometric mean of the messages in its latest bundles stands for its rate. That can be told from old
	// bundles too, and a backlog's few large ones hardly move it.
	logSum, bundles float64
	lastAt          mono.Time
}

// traffic is what a member has seen of the channel's live messages.
type traffic struct {
	rate, burst flow.Meter
	// The channel is busy until busyUntil by this member's own count, and until saidBusyUntil by a neighbour's word.
	busyUntil, saidBusyUntil mono.Time
	// lastRate is the messages a second as of the last bundle. Unlike rate, it does not fade when the stream stalls.
	lastRate float64
	streams  [3]stream // the latest

	// arrivedAt is when another member's message last came in a busy channel. If none follows by stopsAt, the
	// neighbours are asked. Until one answers, stoppedAt says when.
	arrivedAt, stopsAt, stoppedAt mono.Time
}

func shortKey(key wire.Key) uint64 { return wire.ID{Hash: [wire.HashSize]byte(key[:])}.Prefix() }

func (s stream) size() float64 {
	return math.Exp(s.logSum/max(s.bundles, 1)) * min(1, s.bundles/leastBundles)
}

// streamOf returns a copy of a publisher's stream.
func (t *traffic) streamOf(publisher wire.Key) stream {
	for _, s := range t.streams {
		if s.publisher == shortKey(publisher) && s.lastAt != 0 {
			return s
		}
	}
	return stream{lastAt: mono.LongAgo}
}

// Arrived takes a bundle that shows its publisher's stream to work, be it live or history.
func (e *Election) Arrived(now mono.Time, b *wire.Bundle) {
	if b.Solo() || len(b.Messages) == 0 {
		return
	}
	key, count, streams := shortKey(b.Publisher), float64(len(b.Messages)), e.traffic.streams[:]
	at := slices.IndexFunc(streams, func(s stream) bool { return s.publisher == key })
	if at < 0 {
		at = e.leastNeeded()
	}
	if streams[at].publisher != key || now.Sub(streams[at].lastAt) >= 2*e.pause() {
		streams[at] = stream{publisher: key}
	}
	s := &streams[at]
	if s.logSum, s.bundles, s.lastAt = s.logSum+math.Log(count), s.bundles+1, now; s.bundles >= 4*leastBundles {
		s.logSum, s.bundles = s.logSum/2, s.bundles/2
	}
	e.weighRival(now)
}

// passOn credits a successor with the stream of the carrier that named it.
func (t *traffic) passOn(from, to wire.Key) {
	for i := range t.streams {
		switch s := &t.streams[i]; s.publisher {
		case shortKey(from):
			s.publisher = shortKey(to)
		case shortKey(to):
			*s = stream{}
		}
	}
}

// leastNeeded returns the place of the stream that stopped first, other than the carrier's.
func (e *Election) leastNeeded() int {
	oldest := -1
	for i, s := range e.traffic.streams {
		if (s.lastAt == 0 || s.publisher != shortKey(e.roster.Carrier)) && (oldest < 0 || s.lastAt < e.traffic.streams[oldest].lastAt) {
			oldest = i
		}
	}
	return max(0, oldest)
}

// Observe takes a live bundle: one that is spreading, or that this member has just published.
func (e *Election) Observe(now mono.Time, b *wire.Bundle) {
	count := float64(len(b.Messages))
	if count == 0 {
		return
	}
	// A carrier saves nothing on a message that its author must publish, and makes that wait for the small one before it.
	if !b.Solo() || len(b.Raw) <= frame.MaxHanded {
		e.count(now, count)
	}
	if b.Publisher != e.self() {
		e.arrived(now)
	}
	// A stream that is not the carrier's shows that this member has missed a roster.
	if seen := int(e.traffic.streamOf(b.Publisher).bundles); (seen+1)%(leastBundles/2) == 0 && !b.Solo() && !e.flows(now, e.roster.Carrier) {
		e.Ask(now)
	}
	e.renewCensus(now)
	e.reconsider(now)
}

// count takes messages that have been written.
func (e *Election) count(now mono.Time, messages float64) {
	t, busy := &e.traffic, e.Busy(now)
	t.rate.Add(now, time.Second, messages)
	t.burst.Add(now, burstMemory, messages)
	t.lastRate = t.rate.Rate(now, time.Second)
	// Another channel's backlog is not this one's.
	backlog := e.Out.Wait(now, pace.Relay) - e.Out.Wait(now, pace.Control)
	congested := backlog > e.Trip() || e.Lossy() // few get through, which does not mean that few are written
	if t.lastRate >= busyRate || t.burst.Count(now, burstMemory) >= burstCount || t.lastRate >= calmRate && (busy || congested) {
		t.busyUntil = now.Add(busyHold)
	}
}

// Lossy reports whether so many packets are lost that floods die out. A member then sees only some of the messages.
func (e *Election) Lossy() bool { return e.Member.Loss() >= floodLoss }

// Backlogged says that messages wait for this member's stream. The channel is then busy however few get through.
func (e *Election) Backlogged(now mono.Time) { e.traffic.busyUntil = now.Add(busyHold) }

// Busy reports whether the channel has so many messages that they should be bundled.
func (e *Election) Busy(now mono.Time) bool { return now < e.traffic.busyUntil }

// Writers returns about how many members write within a second. So many may find a fault at the same moment.
func (e *Election) Writers(now mono.Time) int { return min(e.Members(now), 1+int(e.traffic.lastRate)) }

// wanted reports whether the channel calls for a roster. Once it has one it keeps it, at no cost while it is quiet.
// A neighbour's word that it is busy will not do, or newcomers that cannot carry yet would elect each other.
func (e *Election) wanted(now mono.Time) bool {
	return e.Plans(now) && e.Informed() || e.Busy(now) && e.Working(now)
}

// Plans reports whether the channel is large enough to prepare for a stream before there is one.
func (e *Election) Plans(now mono.Time) bool { return !e.Abstains && e.Members(now) >= leastPlanned }

// Working reports whether messages should go through a crew. A very large channel with a crew stays so down to a
// smaller size, since each epoch's estimate differs.
func (e *Election) Working(now mono.Time) bool {
	members, large := float64(e.Members(now)), float64(veryLarge)
	if e.roster.Staffed() {
		large *= margin
	}
	return !e.Abstains && (members >= large && !e.Kept || members >= leastChannel && (e.Busy(now) || now < e.traffic.saidBusyUntil))
}

// pause returns the longest time between two bundles of a stream that works.
func (e *Election) pause() time.Duration { return leastPause + 4*e.Trip() }

// flows reports whether a publisher's bundles are arriving.
func (e *Election) flows(now mono.Time, publisher wire.Key) bool {
	return now.Sub(e.traffic.streamOf(publisher).lastAt) < e.pause()
}

func (e *Election) arrived(now mono.Time) {
	t := &e.traffic
	if t.stoppedAt = mono.LongAgo; !e.Busy(now) || !e.roster.Staffed() {
		return
	}
	if t.arrivedAt = now; t.stopsAt == mono.Never {
		t.stopsAt = now.Add(e.pause())
	}
}

// streamStopped finds out whether the channel has fallen silent, or this member has lost the network.
func (e *Election) streamStopped(now mono.Time) {
	t := &e.traffic
	if t.stopsAt = t.arrivedAt.Add(e.pause()); t.stopsAt <= now {
		t.stopsAt, t.stoppedAt = mono.Never, now
		e.Ask(now)
	}
}

// CutOff reports whether a stream has stopped in mid-flow, and no neighbour has answered since.
func (e *Election) CutOff(now mono.Time) bool { return now.Sub(e.traffic.stoppedAt) < cutOffLimit }
