package fetch

import (
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// link is what is known of one neighbour as a source.
type link struct {
	// From its last summary: head is the highest of its heads that was not delivered here. While that is so, it is
	// taken to hold what lies from floor to reach.
	peer         *mesh.Peer // nil until a summary has come
	floor, reach uint64
	head         wire.ID
	// wasLevel is true once a summary has named nothing that the member lacked, or the link has brought a stream.
	wasLevel bool
	// trailedAt is when it last named nothing new, or offered history, or 0.
	trailedAt mono.Time
	// named is the greatest height of a want that it is known to hold.
	named uint64
	// next is the least height at which the queue may have something for it.
	next uint64

	// share is nil until the queue has a use for the link. Most links of a quiet channel never carry history.
	share *share

	// spacing is the smoothed time between the pieces of one answer.
	spacing          time.Duration
	heardAt, fruitAt mono.Time
	stamp            frame.Stamp

	// misses counts timeouts, and strikes those of requests for history. Only the latter say that the link is at fault:
	// a neighbour that lacks the bundle declines those, but keeps a live request in case the bundle comes.
	misses, strikes streak
	restUntil       mono.Time
}

// streak counts timeouts in a row. Those of requests that were out together count as one.
type streak struct {
	count int
	at    mono.Time
}

func (s *streak) add(now, askedAt mono.Time) (counted bool) {
	if counted = s.at <= askedAt; counted {
		*s = streak{min(s.count+1, deadStrikes), now}
	}
	return counted
}

func (l *link) reaches(height uint64) bool { return l.floor <= height && height <= l.reach }

// answered takes a piece that was asked for at stamp, and returns how long that took.
func (l *link) answered(now mono.Time, stamp frame.Stamp) (took time.Duration) {
	took = time.Duration(stampOf(now)-stamp) * time.Millisecond
	if gap := now.Sub(l.heardAt); stamp == l.stamp && gap <= took {
		l.spacing += (gap - l.spacing) / 4
	}
	l.stamp = stamp
	l.hear(now)
	return took
}

// hear takes any answer that is of use.
func (l *link) hear(now mono.Time) {
	l.heardAt, l.misses.count, l.strikes.count, l.restUntil = now, 0, 0, 0
}

// silent takes the timeout of a request. Only a link that has answered nothing since, twice, is backed off from.
func (l *link) silent(now mono.Time, p *mesh.Peer, w *want) {
	if l.heardAt > w.askedAt {
		return
	}
	l.misses.add(now, w.askedAt)
	if w.bytes > 0 && l.strikes.add(now, w.askedAt) && l.strikes.count >= 2 {
		l.restUntil = now.Add(p.Timeout() * time.Duration(l.strikes.count-2))
		if src := l.share.source; src.heardAt <= w.askedAt {
			src.bytes = max(src.bytes/2, leastWindow)
		}
	}
}

// pardon gives a link that was given up one more try. Only an answer clears strikes, so it must be asked again some time.
func (l *link) pardon(now mono.Time) {
	if l.strikes.count == deadStrikes && now.Sub(l.strikes.at) > pardonAfter {
		l.strikes.count--
	}
}
