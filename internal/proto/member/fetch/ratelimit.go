package fetch

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// A crowd that catches up at full speed fills the uplinks that carry the stream, and its members all ask for the same
// bundles before any of them has one to pass on. So each rate-limits its requests by the share of its neighbours that trail
// too, and asks those first. journal/crowds-that-return.md has the figures.

const (
	// halfRateLimit is the bytes a second if half of the neighbours trail: five times the peak stream.
	halfRateLimit = 350_000
	// For linking, the first second, it is a fifth of that, since the crowd's new links take more packets still.
	linking = time.Second
	// No catch-up is drawn out beyond longestRateLimiting.
	longestRateLimiting = 8 * time.Second
	// Rate limiting begins with rateLimitedLack bundles, and the last so many are asked for with spare pieces.
	rateLimitedLack = 24
	// A member with under fewLinks cannot tell how many trail, and takes all to.
	fewLinks = 8
	// rateLimitStep is the time between two rounds of requests.
	rateLimitStep = 10 * time.Millisecond
)

type rateLimit struct {
	// rate is 0 unless the member catches up in a crowd. It last did so at lastAt, and has spent so many bytes since beganAt.
	rate, spent     float64
	beganAt, lastAt mono.Time
	bucket          flow.Bucket
}

func (r *rateLimit) limit() flow.Limit {
	return flow.Limit{Rate: r.rate, Burst: 3 * r.rate * rateLimitStep.Seconds()}
}

func (r *rateLimit) usedUp(now mono.Time) bool {
	return r.rate > 0 && r.bucket.Left(now, r.limit()) <= 0
}

// nextAt returns when a rate limit that is used up allows the next round.
func (r *rateLimit) nextAt(now mono.Time) mono.Time {
	if !r.usedUp(now) {
		return mono.Never
	}
	return r.bucket.Refilled(now, r.limit()).Add(rateLimitStep)
}

// charge pays for a request. One that times out is not refunded, since its answer may only be late.
func (r *rateLimit) charge(now mono.Time, w *want, bytes int) {
	w.guess = 0
	if r.correct(now, w, bytes); w.assembly == nil {
		w.guess = bytes
	}
}

// correct replaces the guess at a bundle's size, once its first piece or a refusal has come.
func (r *rateLimit) correct(now mono.Time, w *want, bytes int) {
	if r.rate > 0 {
		r.spent += float64(bytes - w.guess)
		r.bucket.Spend(now, r.limit(), bytes-w.guess)
	}
	w.guess = 0
}

// trails reports whether the neighbour has lately shown that it is catching up, or is no further than this member.
func (l *link) trails(now mono.Time) bool {
	return l.trailedAt != 0 && now.Sub(l.trailedAt) < swappingFor
}

func (f *Fetcher) setRateLimit(now mono.Time, peers []*mesh.Peer) {
	r := &f.rateLimit
	if r.rate = 0; now.Sub(r.lastAt) > swappingFor {
		*r = rateLimit{beganAt: now}
	}
	if f.Crowded == nil || !f.Crowded() || r.spent == 0 && f.View.Lacking() < rateLimitedLack {
		return
	}
	trailing, jammed := 0, 0
	for _, p := range peers {
		if f.links.At(p).trails(now) || len(peers) < fewLinks && now.Sub(r.beganAt) < linking {
			trailing++
		}
		if p.Jam() > 0 {
			jammed++
		}
	}
	// A jam on most links is a shortage that they share, such as of CPU. No window's delay would show whose fault it is.
	inJam := 2*jammed > len(peers)
	if trailing == 0 && !inJam {
		return
	}
	// Both counts get a few more, so that a small sample does not swing the rate.
	r.rate, r.lastAt = halfRateLimit*float64(len(peers)+4)/float64(2*trailing+4), now
	switch {
	case inJam:
		r.rate = min(r.rate, halfRateLimit) / 2
	case now.Sub(r.beganAt) < linking:
		r.rate /= 5
	default:
		r.rate = max(r.rate, (r.spent+float64(f.View.Lacking())*f.typical)/longestRateLimiting.Seconds())
	}
}

// inTurn returns the neighbours in the order in which they are asked: from a random one on, and under a rate limit those first
// that the stream needs least. The crew is then left out, unless nobody else is being asked.
func (f *Fetcher) inTurn(now mono.Time, peers []*mesh.Peer) []*mesh.Peer {
	first := f.Rand.IntN(max(1, len(peers)))
	f.turns = append(append(f.turns[:0], peers[first:]...), peers[:first]...)
	if f.rateLimit.rate == 0 {
		return f.turns
	}
	const trailing, leaf, relay, crew = 0, 1, 2, 3
	rank := func(p *mesh.Peer) int {
		switch {
		case p.Demand() == mesh.Carrier:
			return crew
		case f.links.At(p).trails(now):
			return trailing
		case p.Relays:
			return relay
		}
		return leaf
	}
	slices.SortStableFunc(f.turns, func(a, b *mesh.Peer) int { return rank(a) - rank(b) })
	return slices.DeleteFunc(f.turns, func(p *mesh.Peer) bool { return f.flying > 0 && rank(p) == crew })
}
