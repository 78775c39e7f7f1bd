package fetch

import (
	"cmp"
	"math"
	"time"

	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/mono"
)

// link is what is known of one neighbour as a source.
type link struct {
	// From its last summary: head is the highest of its heads that was not delivered here. While that is so, it is
	// taken to hold what lies from floor to reach.
	peer         *mesh.Peer // nil until a summary has come
	floor, reach uint64
	head         wire.ID
	// next is the least height at which the queue may have something for it.
	next uint64

	// window is how many bytes of history may be on their way, or 0 before the first answer. It follows the
	// queueing delay, as LEDBAT's does, within the limit that loss sets.
	window   float64
	cruising bool // once a queue has shown, it stops doubling
	loss     lossLimit
	// asked counts the bytes of history that have been asked for, and cut is that count at the last cut for loss.
	// A neighbour answers in order, so all bytes up to passed have either come or been lost.
	asked, passed, cut int64
	requests           int // for history, that are out

	// Of answers for history: the least delay, the smoothed one and its variation, the last, and the
	// smoothed difference from one to the next.
	base, delay, variation, latest, jitter time.Duration
	// spacing is the smoothed time between the pieces of one answer.
	spacing          time.Duration
	heardAt, fruitAt mono.Time
	stamp            frame.Stamp

	// strikes counts timeouts in a row. The link rests until restUntil.
	strikes             int
	struckAt, restUntil mono.Time
}

func (l *link) reaches(height uint64) bool { return l.floor <= height && height <= l.reach }

func (l *link) size() float64 { return cmp.Or(l.window, firstWindow) }

// flying returns the bytes of history that are on their way.
func (l *link) flying() float64 { return float64(l.asked - l.passed) }

// ask counts a request for so many bytes of history, and returns the count of bytes before it.
func (l *link) ask(bytes int, nodeLoss float64) (offset int64) {
	if l.asked == 0 {
		l.loss = newLossLimit(nodeLoss)
	}
	offset = l.asked
	l.asked += int64(bytes)
	l.requests++
	return offset
}

// ended counts the end of a request for history.
func (l *link) ended() {
	l.requests--
	if l.requests == 0 {
		l.passed = l.asked
	}
}

// untried reports whether the link has been asked for history, and has yet to answer for the first time.
func (l *link) untried() bool { return l.requests > 0 && l.window == 0 }

// hasRoom reports whether enough of the window is free for a refill, which is at least a packet's worth. So requests
// share packets, and so do their answers. TCP avoids silly windows in the same way.
func (l *link) hasRoom() bool { return l.flying() <= l.size()-max(l.size()/refills, piece.MaxLen) }

// pieces returns how many pieces so many windows hold. A usual bundle is not split if half a window holds it.
func (l *link) pieces(windows float64) uint8 {
	return uint8(min(max(windows*l.size(), min(l.size()/2, usualBundle))/piece.MaxLen, 255))
}

// target returns the queueing delay that the link aims at. It is shorter for a larger window, as in Swift, so that
// links which share a bottleneck tend to equal parts of it.
func (l *link) target() time.Duration {
	scale := min(0.2+0.8*math.Sqrt(evenWindow/l.size()), 2)
	return time.Duration(scale*float64(queueTarget)) + 2*l.jitter
}

// timeout returns how long an answer for history may take.
func (l *link) timeout(p *mesh.Peer) time.Duration {
	if l.delay == 0 {
		return p.Timeout() + 2*queueTarget
	}
	return max(p.Timeout(), l.delay+max(4*l.variation, queueTarget))
}

// answered takes a piece of so many bytes, which was asked for at stamp.
func (l *link) answered(now mono.Time, p *mesh.Peer, stamp frame.Stamp, bytes int, history bool) {
	took := time.Duration(stampOf(now)-stamp) * time.Millisecond
	if gap := now.Sub(l.heardAt); stamp == l.stamp && gap <= took {
		l.spacing += (gap - l.spacing) / 4
	}
	l.heardAt, l.stamp, l.strikes, l.restUntil = now, stamp, 0, 0
	if history && took <= frame.MaxWait {
		l.sample(p, took, bytes)
		l.judgeLoss(p)
	}
}

// sample takes the delay of so many bytes of history.
func (l *link) sample(p *mesh.Peer, took time.Duration, bytes int) {
	if took = max(took, time.Millisecond); l.delay == 0 {
		l.base, l.delay, l.variation, l.latest = took, took, took/4, took
	}
	l.base = min(l.base, took)
	l.jitter += ((took - l.latest).Abs() - l.jitter) / 16
	l.variation += ((took - l.delay).Abs() - l.variation) / 8
	l.delay, l.latest = l.delay+(took-l.delay)/8, took

	base, target := min(l.base, p.RTT()), l.target()
	off := max(1-float64(took-base)/float64(target), -2)
	// A change shows a round trip later, so a greater gain would overshoot.
	gain := float64(target) / float64(base+target)
	l.cruising = l.cruising || l.delay-base > target/2
	if !l.cruising {
		gain = 1
	}
	if off < 0 || l.flying() >= l.size()/2 {
		l.window = min(max(l.size()+gain*min(off, 1)*float64(bytes), leastWindow), cmp.Or(l.loss.bytes, mostWindow))
	}
}

// judgeLoss applies the limit that loss sets. What was asked for before a cut says nothing about the new window.
func (l *link) judgeLoss(p *mesh.Peer) {
	if l.passed <= l.cut {
		l.loss.began = p.PacketsIn()
		return
	}
	if l.loss.judge(p.PacketsIn(), l.size()) {
		l.window, l.cut = l.loss.bytes, l.asked
	}
}

// silent takes the timeout of a request. Only a link that has answered nothing since, twice, is backed off from.
func (l *link) silent(now mono.Time, p *mesh.Peer, askedAt mono.Time) {
	if l.heardAt > askedAt || l.struckAt > askedAt {
		return
	}
	if l.strikes, l.struckAt = min(l.strikes+1, deadStrikes), now; l.strikes > 1 {
		l.window = max(l.size()/2, leastWindow)
		l.restUntil = now.Add(p.Timeout() * time.Duration(l.strikes-2))
	}
}

// pardon gives a link that was given up one more try. Only an answer clears strikes, so it must be asked again some time.
func (l *link) pardon(now mono.Time) {
	if l.strikes == deadStrikes && now.Sub(l.struckAt) > pardonAfter {
		l.strikes--
	}
}
