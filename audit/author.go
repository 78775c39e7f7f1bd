//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxPayload      = 64 << 10 // bytes; the documented limit
	smallestPayload = 100      // bytes; room for the text, which makes a payload unique
	outboxLimit     = 100      // messages; a busy author who is cut off reaches it within seconds
	maxSends        = 32       // requests in flight; while they are all stuck, the app writes nothing new
	maxWaits        = 8        // messages whose confirmation an app watches at one time
	quietRate       = 4        // messages a second in the whole channel
	replyShare      = 0.25     // of all messages
	twinShare       = 0.02     // of messages are sent again under a new key, and must arrive twice
	repeatShare     = 0.1      // of watched messages are sent again under the same key, and must not
)

// A load says who writes how much, and when: quiet for the first and the last fifth, and at the peak between.
type load struct {
	seed     uint64
	members  int
	peak     float64 // messages a second in the whole channel
	start    time.Time
	duration time.Duration
	share    *atomic.Int64 // in a staged case, the percent of the peak that is written now
}

func (l load) end() time.Time { return l.start.Add(l.duration) }

// rate is a member's messages a second now. Among 32 members the first writes 12 times as much as the last.
func (l load) rate(member int) float64 {
	weight := func(i int) float64 { return 1 / float64(i+3) }
	total := 0.0
	for i := range l.members {
		total += weight(i)
	}
	switch done := time.Since(l.start).Seconds() / l.duration.Seconds(); {
	case done < 0 || done > 1:
		return 0
	case l.share != nil:
		return l.peak * float64(l.share.Load()) / 100 * weight(member) / total
	case done < 0.2 || done > 0.8:
		return min(quietRate, l.peak) * weight(member) / total
	}
	return l.peak * weight(member) / total
}

// dice are random numbers that depend on their words alone, not on which goroutine asks first.
func dice(words ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, words...))))
}

func drawSize(r *rand.Rand) int {
	switch n := r.IntN(1000); {
	case n < 2:
		return maxPayload + 1
	case n < 4:
		return maxPayload
	case n < 9:
		return smallestPayload + r.IntN(maxPayload-smallestPayload)
	case n < 60:
		return smallestPayload + r.IntN(4000) // around the size of a packet, and a few packets
	}
	return smallestPayload + r.IntN(200)
}

// payloadOf makes the bytes of a tried event: its text, and then noise.
func payloadOf(try event) []byte {
	b := make([]byte, try.Size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(try.Text))).Read(b) // never fails
	copy(b, try.Text)
	return b
}

// An author is the writing half of an app.
type author struct {
	load   load
	member int
	sends  chan struct{} // a token for each send in flight
	waits  chan struct{} // and for each watched confirmation

	mu    sync.Mutex
	tries int // in all lives, so that no key is used twice
}

func take(tokens chan struct{}) bool {
	select {
	case tokens <- struct{}{}:
		return true
	default:
		return false
	}
}

// startAuthor repeats the sends that this life left open, and begins to write.
func (a *app) startAuthor(ctx context.Context, record []event, life *life) {
	a.sends, a.waits = make(chan struct{}, maxSends), make(chan struct{}, maxWaits)
	for _, e := range record {
		if e.Kind == tried {
			a.tries++
		}
	}
	for _, try := range life.openSends() {
		a.rec.add(event{Kind: retried, Key: try.Key})
		a.sends <- struct{}{}
		a.tasks.Go(func() { a.deliver(ctx, try, true) })
	}
	r := dice(a.load.seed, "writes", a.member, a.tries)
	a.tasks.Go(func() { a.write(ctx, r) })
}

// write draws arrivals at the peak rate and keeps a share of them, which follows a changing rate exactly.
func (a *app) write(ctx context.Context, r *rand.Rand) {
	for next := time.Now(); sleep(ctx, time.Until(next)) && next.Before(a.load.end()); {
		next = next.Add(time.Duration(r.ExpFloat64() / a.load.peak * float64(time.Second)))
		if r.Float64() < (1-replyShare)*a.load.rate(a.member)/a.load.peak {
			a.compose(ctx, "says", drawSize(r))
		}
	}
}

// maybeReply answers a message the moment that it arrives, which is when a reply can most easily overtake it.
func (a *app) maybeReply(ctx context.Context, m message) {
	r := dice(a.load.seed, "replies", a.member, m.ID)
	if a.load.rate(a.member) > 0 && !a.status.Load().CatchingUp && r.Float64() < replyShare/float64(a.load.members) {
		a.compose(ctx, "answers "+m.ID, drawSize(r))
	}
}

// compose sends a new message in the background. A member's very first one is empty.
func (a *app) compose(ctx context.Context, words string, size int) {
	key, first := a.newKey()
	if first {
		size = 0
	}
	a.try(ctx, event{Key: key, Text: key + " " + words, Size: size})
}

func (a *app) newKey() (key string, first bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tries++
	return fmt.Sprintf("m%d-%d-%x", a.member, a.tries, now()), a.tries == 1
}

func (a *app) try(ctx context.Context, try event) {
	if !take(a.sends) {
		return
	}
	try.Kind, try.Sum = tried, sum(payloadOf(try))
	a.rec.add(try)
	a.tasks.Go(func() { a.deliver(ctx, try, false) })
}

// deliver sees one send through, gives back its token, and follows the message up.
func (a *app) deliver(ctx context.Context, try event, unsure bool) {
	id := a.insist(ctx, try, unsure)
	<-a.sends
	if id == "" {
		return
	}
	r := dice(a.load.seed, "follows up", try.Key)
	if r.Float64() < twinShare && a.load.rate(a.member) > 0 {
		twin := try
		twin.Key, _ = a.newKey()
		a.try(ctx, twin)
	}
	if !take(a.waits) {
		return
	}
	a.awaitConfirmation(ctx, id)
	<-a.waits
	// A pause of up to ten seconds often has a restart in it.
	if r.Float64() < repeatShare && sleep(ctx, time.Duration(r.Int64N(int64(10*time.Second)))) {
		a.insist(ctx, try, true)
	}
}

// insist repeats a send until it returns an ID, or until it is certain that nothing was sent.
func (a *app) insist(ctx context.Context, try event, unsure bool) (id string) {
	for payload := payloadOf(try); ; {
		id, err := a.send(ctx, try.Key, payload)
		switch code := codeOf(err); {
		case err == nil:
			a.rec.add(event{Kind: saved, Key: try.Key, ID: id})
			return id
		case code == "too_large", !unsure && (code == "full" || code == "busy"):
			a.rec.add(event{Kind: refused, Key: try.Key, Text: code})
			return ""
		case code != "full" && code != "busy" && code != "internal":
			a.unexpected("a send", err)
		}
		if !unsure {
			unsure = true
			a.rec.add(event{Kind: retried, Key: try.Key})
		}
		if !sleep(ctx, retryGap) {
			return ""
		}
	}
}

func (a *app) awaitConfirmation(ctx context.Context, id string) {
	for {
		var reply struct{ State string }
		a.unexpected("a message's state", a.get(ctx, a.channel+"/messages/"+id+"?wait=2", &reply))
		switch reply.State {
		case "confirmed":
			a.rec.add(event{Kind: confirmed, ID: id})
			return
		case "unknown":
			a.rec.add(event{Kind: forgotten, ID: id})
			return
		}
		if !sleep(ctx, retryGap) {
			return
		}
	}
}
