package fetch

import (
	"math"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/net/mesh"
	"kestrel.example/skein/internal/proto/shared/pace"
)

// cause is the last sign of a bundle that may still come unasked. Each has its own wait.
type cause uint8

const (
	immediate cause = iota
	cited
	announced
	summarised
	begun
	causes
)

// wait returns how long after such a sign from p a bundle is asked for.
func (f *Fetcher) wait(why cause, p *mesh.Peer) time.Duration {
	if why == immediate {
		return 0
	}
	if f.patience[why] == 0 {
		// The head of a summary may be anywhere on its way here, unless the channel is so quiet that it waited for a lull.
		if f.patience[why] = p.Timeout(); why != summarised || p.Demand() == mesh.Idle {
			f.patience[why] /= 2
		}
		if why == begun { // a bundle's pieces come close together
			f.patience[why] /= 2
		}
	}
	return min(f.patience[why], 2*p.Timeout()) + p.Lag()
}

func (f *Fetcher) await(now mono.Time, w *want, why cause, p *mesh.Peer) {
	wait := f.wait(why, p)
	// The more pieces are short, the more a needless request costs, and the less likely a neighbour has them.
	if a := w.assembly; a != nil {
		wait += p.Timeout() * time.Duration(a.Short()-1) / time.Duration(a.Shape().K())
	}
	w.cause = why
	f.setTimer(w, now.Add(wait))
}

// learn moves the wait that w had. It settles where as many requests are needless as are needed, and spuriousShare of
// all bundles more. So a member whose bundles often lack pieces asks sooner.
func (f *Fetcher) learn(w *want, from *mesh.Peer) {
	const step = 1.0 / 8
	switch patience := &f.patience[w.cause]; {
	case w.answered && from.Jam() == 0: // in a jam, asking sooner would only add to the queue that holds the pieces up
		*patience -= time.Duration(float64(*patience) * step)
		if w.cause == begun {
			copy(f.answered[1:], f.answered[:])
			f.answered[0] = race{w.id.Prefix(), w.came}
		}
	case w.asked && !w.answered:
		*patience = time.Duration(float64(f.wait(w.cause, from))*(1+step)) + time.Millisecond
	default:
		*patience -= time.Duration(float64(*patience) * step * spuriousShare)
	}
}

// race is a bundle that an answer has completed, and the pieces of it that have come unasked.
type race struct {
	prefix uint64
	came   piece.Held
}

// overtaken takes a piece of a bundle that is whole already. An answer jumps its sender's queue, so it can seem needed
// when the missing pieces were only waiting there. If those come after all, the member asked too soon.
func (f *Fetcher) overtaken(from *mesh.Peer, p frame.Piece) {
	for i := range f.answered {
		if r := &f.answered[i]; r.prefix == p.ID.Prefix() {
			if r.came = r.came.With(p.Index); r.came.Len() >= p.Shape.K() {
				*r, f.patience[begun] = race{}, f.wait(begun, from)*3/2+time.Millisecond
			}
		}
	}
}

// askLive asks for w at once, so that one round trip will very likely do. It reports false if there is no link
// or no budget.
func (f *Fetcher) askLive(now mono.Time, w *want) bool {
	budget, reserve := &f.account(w.payer).budget, 0.0
	if w.silences > 0 {
		reserve = requestBudget.Burst / 2
	}
	if budget.Left(now, requestBudget) <= reserve {
		return false
	}
	server := f.choose(w, nil)
	if server == nil {
		return false
	}
	budget.Spend(now, requestBudget, 1)
	if w.spent++; w.silences > 0 {
		f.retries.Spend(now, retryBudget, retryCost)
	}

	short, _ := f.short(w)
	timeout := (server.Timeout() + server.RTT()/4) << min(w.silences/4, 1)
	if server == w.busy { // it would decline again
		timeout += max(0, w.freeAt.Sub(now))
	}
	r := frame.Want{Most: max(f.share(server).source.pieces(3), uint8(min(2*w.got, 255))), Patience: timeout - server.RTT()/2}
	lavish := w.streams() || !f.permit.contested()
	if lavish {
		r.Spare = spareFor(short, f.View.Loss())
	}
	terms := pace.Terms{Key: keyOf(frame.KindWant, w.id, 0)}
	f.request(now, w, server, r, terms)

	// The request may be lost too, so it goes again: a little later, since losses come in bursts. A second neighbour
	// gets it if few pieces are short, or if a whole bundle was lost, which only an outage does.
	var second *mesh.Peer
	if lavish && server.Lag() == 0 && f.retries.Left(now, retryBudget) > retryBudget.Burst/2 && w.silences < hintSilences {
		outage := w.assembly == nil && (w.cause == cited || w.silences > 0)
		if terms.Linger = server.RTT() / 5; !w.wary && (outage || w.assembly != nil && (short <= hedgedPieces || f.bereaved())) {
			second = f.choose(w, server)
		}
		if w.last = server; second != nil {
			r.Flags |= frame.WantFromEnd
			f.request(now, w, second, r, terms)
		} else if r.Spare > 0 {
			f.request(now, w, server, r, pace.Terms{Apart: true, Linger: terms.Linger, Key: keyOf(frame.KindWant, w.id, 1)})
		}
	}
	if w.cause == cited && !w.asked {
		f.Leads = append(f.Leads, Lead{Peer: server, ID: w.id})
	}
	f.takeOff(now, w, server, 0, timeout+f.Out.Wait(now, pace.Control))
	w.second = second
	return true
}

// refund gives back to the budget what the requests for w took, now that one has been answered.
func (f *Fetcher) refund(now mono.Time, w *want) {
	f.account(w.payer).budget.Spend(now, requestBudget, -w.spent)
	f.retries.Spend(now, retryBudget, -min(w.spent, 1))
	w.spent = 0
}

// spareFor returns how many more pieces it takes for short of them to arrive about 19 times in 20.
func spareFor(short int, loss float64) int {
	loss = min(loss, 0.5)
	lost := float64(short) * loss
	return min(int(math.Round((lost+2*math.Sqrt(lost))/(1-loss))), frame.MaxSpare)
}

// choose returns the neighbour most likely to answer for w, other than except. Since a claim may be false, or
// the only holder silent about it, each retry passes over the last one asked and draws new candidates.
func (f *Fetcher) choose(w *want, except *mesh.Peer) (best *mesh.Peer) {
	var least float64
	consider := func(p *mesh.Peer, cost float64) {
		if p == nil || p == except {
			return
		}
		l := f.links.At(p)
		if cost *= p.RTT().Seconds() * float64(1+l.misses.count); p == w.shunned || p.Doubted {
			cost *= 16
		}
		if p.Relayed {
			cost *= 2
		}
		if w.silences == 0 && f.View.Spent(p) { // later on, it may be the only holder
			cost *= 8
		}
		if w.silences > 1 {
			cost *= 1 + 7*f.Rand.Float64()
		}
		if best == nil || cost < least {
			best, least = p, cost
		}
	}
	for _, p := range w.holders {
		consider(p, 1)
	}
	for _, p := range w.near {
		consider(p, 2)
	}
	if w.assembly == nil {
		consider(f.lister, 4) // it may be the only one that keeps old history
	}
	peers := f.View.Peers()
	for range min(sampled, len(peers)) {
		p := peers[f.Rand.IntN(len(peers))]
		switch l := f.links.At(p); {
		case l.reaches(w.id.Height):
			consider(p, 3)
		case l.floor <= w.id.Height:
			consider(p, 5)
		default:
			consider(p, 20)
		}
	}
	return best
}
