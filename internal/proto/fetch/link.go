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
	// named is the greatest height of a want that it is known to hold.
	named uint64
	// next is the least height at which the queue may have something for it.
	next uint64

	// window is nil until the queue has a use for the link. Most links of a quiet channel never carry history.
	window *window

	// spacing is the smoothed time between the pieces of one answer.
	spacing          time.Duration
	heardAt, fruitAt mono.Time
	stamp            frame.Stamp

	// strikes counts timeouts in a row. The link rests until restUntil.
	strikes             int
	struckAt, restUntil mono.Time
}

func (l *link) reaches(height uint64) bool { return l.floor <= height && height <= l.reach }

// answered takes a piece that was asked for at stamp, and returns how long that took.
func (l *link) answered(now mono.Time, stamp frame.Stamp) (took time.Duration) {
	took = time.Duration(stampOf(now)-stamp) * time.Millisecond
	if gap := now.Sub(l.heardAt); stamp == l.stamp && gap <= took {
		l.spacing += (gap - l.spacing) / 4
	}
	l.heardAt, l.stamp, l.strikes, l.restUntil = now, stamp, 0, 0
	return took
}

// silent takes the timeout of a request. Only a link that has answered nothing since, twice, is backed off from.
func (l *link) silent(now mono.Time, p *mesh.Peer, askedAt mono.Time) {
	if l.heardAt > askedAt || l.struckAt > askedAt {
		return
	}
	l.strikes, l.struckAt = min(l.strikes+1, deadStrikes), now
	if l.strikes < 2 {
		return
	}
	l.restUntil = now.Add(p.Timeout() * time.Duration(l.strikes-2))
	if l.window != nil {
		l.window.bytes = max(l.window.bytes/2, leastWindow)
	}
}

// pardon gives a link that was given up one more try. Only an answer clears strikes, so it must be asked again some time.
func (l *link) pardon(now mono.Time) {
	if l.strikes == deadStrikes && now.Sub(l.struckAt) > pardonAfter {
		l.strikes--
	}
}
