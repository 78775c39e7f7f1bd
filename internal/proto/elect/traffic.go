package elect

import (
	"time"

	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/flow"
	"kestrel.example/skein/internal/proto/mono"
)

// stream is the packed bundles of one publisher.
type stream struct {
	publisher uint64
	messages  flow.Meter
	lastAt    mono.Time
}

// traffic is what a member has seen of the channel's live messages.
type traffic struct {
	rate, burst flow.Meter
	busyUntil   mono.Time
	// lastRate is the messages a second as of the last bundle. Unlike rate, it does not fade when the stream stalls.
	lastRate float64
	streams  [3]stream // the busiest

	// arrivedAt is when another member's message last came in a busy channel. If none follows by stopsAt, the
	// neighbours are asked. Until one answers, stoppedAt says when.
	arrivedAt, stopsAt, stoppedAt mono.Time
}

func shortKey(key wire.Key) uint64 { return wire.ID{Hash: [wire.HashSize]byte(key[:])}.Prefix() }

// streamOf returns a copy of a publisher's stream.
func (t *traffic) streamOf(publisher wire.Key) stream {
	for _, s := range t.streams {
		if s.publisher == shortKey(publisher) && s.lastAt != 0 {
			return s
		}
	}
	return stream{lastAt: mono.LongAgo}
}

func (t *traffic) addToStream(now mono.Time, b *wire.Bundle) {
	key, chosen := shortKey(b.Publisher), &t.streams[0]
	for i := range t.streams {
		s := &t.streams[i]
		if s.publisher == key {
			chosen = s
			break
		}
		if s.weight(now) < chosen.weight(now) {
			chosen = s
		}
	}
	if chosen.publisher != key {
		*chosen = stream{publisher: key}
	}
	chosen.messages.Add(now, streamMemory, float64(len(b.Messages)))
	chosen.lastAt = now
}

func (s stream) weight(now mono.Time) float64 { return s.messages.Count(now, streamMemory) }

// Observe takes a live bundle: one that is spreading, or that this member has just published.
func (e *Election) Observe(now mono.Time, b *wire.Bundle) {
	t, count := &e.traffic, float64(len(b.Messages))
	if count == 0 {
		return
	}
	e.count(now, count)
	if !b.Solo() {
		t.addToStream(now, b)
		e.weighRival(now)
	}
	if b.Publisher != e.self() {
		e.arrived(now)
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
	if t.lastRate >= busyRate || t.lastRate >= calmRate && busy || t.burst.Count(now, burstMemory) >= burstCount {
		t.busyUntil = now.Add(busyHold)
	}
}

// Backlogged says that messages wait for this member's stream. The channel is then busy however few get through.
func (e *Election) Backlogged(now mono.Time) { e.traffic.busyUntil = now.Add(busyHold) }

// Busy reports whether the channel has so many messages that they should be bundled.
func (e *Election) Busy(now mono.Time) bool { return now < e.traffic.busyUntil }

// Writers returns about how many members write within a second. So many may find a fault at the same moment.
func (e *Election) Writers(now mono.Time) int { return min(e.Members(now), 1+int(e.traffic.lastRate)) }

// wanted reports whether the channel calls for a crew. One that it has is kept down to a smaller size,
// since each epoch's estimate differs.
func (e *Election) wanted(now mono.Time) bool {
	members := e.Members(now)
	return members >= veryLarge || members >= veryLarge*margin && e.roster.Staffed() || members >= leastChannel && e.Busy(now)
}

// pause returns the longest time between two bundles of a stream that works.
func (e *Election) pause() time.Duration { return streamMemory + 4*e.Trip() }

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
