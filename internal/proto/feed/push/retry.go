package push

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
)

const (
	// An endpoint that fails waits for as long as it has been failing, within these bounds. News is tried at once.
	firstPause, longestPause = 250 * time.Millisecond, 5 * time.Minute
	// News too waits for refusedPause after a refusal, and for as long as the gateway asks, up to longestWait.
	refusedPause, longestWait = 10 * time.Second, time.Hour
	// retryFor is how long after its last news an endpoint is given up.
	retryFor = 3 * time.Hour
)

// backoff is the state of one endpoint. The zero value is that of one which works.
type backoff struct {
	failing bool
	// sparedUntil is the end of the first wait that the service has asked for, which it may ask of a sibling too. It is not renewed,
	// since a service that limits only this keeper would then keep the siblings out for good.
	sparedUntil mono.Time
	// lane is the one for its next try.
	lane laneID
	// It has been failing since failedAt. The next try is at retryAt, and news cannot bring that before notBefore.
	failedAt, retryAt, notBefore mono.Time
}

// stuck reports whether the endpoint has failed for so long that a sibling should try it. Only this keeper may be refused, or lack a route.
func (b *backoff) stuck(now mono.Time) bool {
	return b.failing && now >= b.sparedUntil && now.Sub(b.failedAt) >= stepIn
}

type retrying struct {
	// failed holds the subscribers that wait, and is looked at again at retriesAt.
	failed    []*subscriber
	retriesAt mono.Time
	// reached is true if the gateway has taken a push since the last sweep, and has answered since.
	reached bool
	// outAt is since when it has taken none, or mono.Never.
	outAt mono.Time
}

func (p *Pusher) putOff(now mono.Time, row *subscriber, result Result) {
	if !row.failing {
		row.failing, row.failedAt = true, now
	}
	row.lane = mainLane
	if result.Outcome == Unanswered {
		row.lane = retryLane
	}
	wait := min(result.Wait, longestWait)
	if wait >= stepIn { // a shorter one is over before a sibling posts
		row.sparedUntil = cmp.Or(row.sparedUntil, now.Add(wait))
	} else if wait == 0 {
		p.outAt, p.reached = min(p.outAt, now), p.reached && result.Outcome != Unanswered
	}
	if result.Outcome == Refused {
		wait = max(wait, refusedPause)
	}
	row.notBefore = now.Add(wait)
	p.wait(row, now.Add(max(wait, firstPause, min(now.Sub(row.failedAt), longestPause))))
}

func (p *Pusher) wait(row *subscriber, until mono.Time) {
	row.retryAt, p.failed, p.retriesAt = until, append(p.failed, row), min(p.retriesAt, until)
}

func (p *Pusher) retry(now mono.Time) {
	if now >= p.retriesAt {
		p.retriesAt = mono.Never
		p.failed = slices.DeleteFunc(p.failed, func(row *subscriber) bool {
			if now < row.retryAt {
				p.retriesAt = min(p.retriesAt, max(row.retryAt, now.Add(firstPause/2)))
				return false
			}
			p.queues[row.lane] = append(p.queues[row.lane], row)
			return true
		})
	}
	p.tickBy(p.retriesAt)
}

// unreached reports whether no service has taken a push for a while. A sibling then makes all, since most may not have been tried.
func (p *Pusher) unreached(now mono.Time) bool {
	return !p.reached && p.outAt != mono.Never && now.Sub(p.outAt) >= stepIn
}
