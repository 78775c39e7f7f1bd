package rpc

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
)

// Two phones that wake for seconds may never be awake together. So a keeper passes on what its log does not take, because that
// has expired or the quota is full: a client says what it lacks, a later one lends it, and the keeper holds it in memory.
// A loan is not kept, and confirms nothing. Its borrower verifies it.
//
//   - Each wish has a loan queue: the lowest bundles that its borrower lacks, up to a share of the handler's room. However little that
//     is, the borrower can store it, so a branch of any length passes.
//   - A lender is asked only for what a loan queue has room for, and is told what is there. So no upload is asked for twice.
//   - A loan leaves the loan queue when its borrower has it on disk. It is then spare, and serves others until its room is needed.
//   - A long bundle travels in parts, both ways. Those of deposits have room of their own.
//
// This file has the keeper's answers, and loanqueues.go its memory. The client's side is in borrow.go and lend.go.

const (
	// loanLife is how long a keeper remembers a wish, an offered head, a loan and a part.
	loanLife = time.Hour
	// maxWishes is how many wishes a handler remembers.
	maxWishes = 32
)

// loanNotices is how many of a channel's clients are told of wishes and offers.
var loanNotices = flow.Limit{Rate: 8, Burst: 16}

// loans is one handler's.
type loans struct {
	pool
	// offered has the oldest first.
	offered []offeredHead
	notices flow.Bucket
}

type offeredHead struct {
	id wire.ID
	at mono.Time
}

// logs reports whether a fetch finds id in the log.
func (d *Handler) logs(id wire.ID) bool { return d.backend.Had(id) && d.backend.Bundle(id) != nil }

// wanted gives each wish its share of one list.
func (l *loans) wanted() (ids []wire.ID) {
	for _, p := range l.loanQueues {
		ids = append(ids, p.wants[max(0, len(p.wants)-maxLoanIDs/len(l.loanQueues)):]...)
	}
	return highest(ids)
}

// noticeOfLoans reports whether the answer to a look is to ask for a loan call.
func (d *Handler) noticeOfLoans(now mono.Time) bool {
	return d.seeksLoans() && d.loans.notices.Take(now, loanNotices, 1)
}

func (d *Handler) seeksLoans() bool {
	return len(d.loans.offered) > 0 || slices.ContainsFunc(d.loans.loanQueues, func(p *loanQueue) bool { return len(p.wants) > 0 })
}

// lend answers a loan call.
func (d *Handler) lend(now mono.Time, request session.Request, r *wire.Reader) fleet.Refusal {
	s, from := readLoanSlip(r), request.From()
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	l, all, refusal := &d.loans, d.keeper.Allowance(), d.backend.RefusesDeposit()
	if refusal == fleet.Full {
		d.noteOffered(now, s.offered)
	} else if refusal != 0 {
		return refusal
	}
	by, busy := borrower(binary.BigEndian.Uint64(from[:])+uint64(s.unit)), d.keeper.Allowance().Swamped(now)
	a := loanAnswer{more: d.takeLoans(now, from, s)}
	if p := d.noteWish(now, by, s); p != nil && !busy {
		if a.load, a.next = p.page(s); len(s.named) > 0 && len(p.wants) > 0 {
			d.backend.Nudge()
		}
	}
	if s.seeks && !busy {
		s.served = append(s.served, by)
		a.order = d.nextOrder(from, s.served, s.holds)
		a.further = (a.order.by != 0 || len(s.holds) == 0) &&
			slices.ContainsFunc(l.loanQueues, func(p *loanQueue) bool {
				return len(p.wants) > 0 && p.by != a.order.by && !slices.Contains(s.served, p.by)
			})
	}
	all.charge(now, &l.pool)
	d.expireLoans(now)
	d.backend.Touch()
	for _, o := range l.offered {
		a.offered = append(a.offered, o.id)
	}
	a.wanted, a.offered, a.begun = l.wanted(), highest(a.offered), all.lentParts.latest(d.channel, from)
	answer := a.append(nil)
	d.answer(request, answer)
	return 0
}

func (d *Handler) noteOffered(now mono.Time, heads []wire.ID) {
	for _, id := range slices.DeleteFunc(heads, d.backend.Had) {
		others := slices.DeleteFunc(d.loans.offered, func(o offeredHead) bool { return o.id == id })
		d.loans.offered = append(others[max(0, len(others)+1-maxLoanIDs/2):], offeredHead{id, now})
	}
}

// noteWish returns the client's loan queue, or nil if it wishes for nothing. A slip with no wish leaves an earlier one
// standing, since a new process may have yet to learn what it lacks.
func (d *Handler) noteWish(now mono.Time, by borrower, s loanSlip) *loanQueue {
	p := d.loans.loanQueueOf(by)
	switch {
	case len(s.named) > 0 && p == nil:
		p = d.loans.open(by)
		fallthrough
	case len(s.named) > 0:
		p.wish, p.at, p.limit, p.inVain = s.wish, now, handlerLoans, wire.Key{}
	case p != nil:
		p.named = slices.DeleteFunc(p.named, func(id wire.ID) bool { return among(s.holds, id) })
	default:
		return nil
	}
	d.loans.pack(p, d.logs)
	return p
}

// nextOrder returns one that the holder of some IDs can serve. The same comes first until a whole bundle has come for it, so that parts add up.
func (d *Handler) nextOrder(lender wire.Key, served []borrower, holds []wire.ID) order {
	serves := func(p *loanQueue) bool {
		if len(holds) == 0 {
			return len(p.wants) > 0 && len(p.loans) <= maxLoanIDs
		}
		return slices.ContainsFunc(p.wants, func(id wire.ID) bool { return among(holds, id) })
	}
	for _, p := range d.loans.loanQueues {
		if slices.Contains(served, p.by) || p.inVain == lender || !serves(p) {
			continue
		}
		if d.loans.pack(p, d.logs); serves(p) { // what others were lent may have met it
			o := order{by: p.by, wish: wish{p.wants, highest(p.has, p.taken), p.floor}, room: d.loans.room(p, p.wants[0])}
			for _, l := range p.loans {
				o.haves = append(o.haves, feed.ShortHash(l.id))
			}
			return o
		}
	}
	return order{}
}

// takeLoans takes what a slip lends, and reports whether the loan queue has room for what follows that.
func (d *Handler) takeLoans(now mono.Time, from wire.Key, s loanSlip) bool {
	l, p := &d.loans, d.loans.loanQueueOf(s.to)
	if p == nil || len(p.wants) == 0 {
		return false
	}
	if s.part.length > 0 {
		had := d.keeper.Allowance().lentParts.take(now, d.channel, from, s.part)
		if s.raws = [][]byte{had}; len(had) < s.part.length {
			return true
		}
	}
	var last *loan
	before := loanQueue{loans: slices.Clone(p.loans), taken: p.taken, wants: p.wants}
	for _, raw := range s.raws {
		if b, err := wire.Parse(d.channel, raw); err == nil {
			last = l.add(now, b, p.by)
			p.loans = append(p.loans, last)
		}
	}
	p.at, p.sent = now, false
	l.loanQueues = append(slices.DeleteFunc(l.loanQueues, func(other *loanQueue) bool { return other == p }), p)
	l.pack(p, d.logs)
	l.shrink(handlerLoans)
	if last != nil && slices.Equal(p.loans, before.loans) && slices.Equal(p.taken, before.taken) && slices.Equal(p.wants, before.wants) {
		p.inVain = from
	}
	return len(p.wants) > 0 && slices.Contains(p.loans, last)
}

func (d *Handler) expireLoans(now mono.Time) {
	l, all := &d.loans, d.keeper.Allowance()
	over := func(since mono.Time) bool {
		if end := since.Add(loanLife); now < end {
			d.due = min(d.due, end)
			return false
		}
		return true
	}
	all.lentParts.expire(over)
	all.depositedParts.expire(over)
	l.offered = slices.DeleteFunc(l.offered, func(o offeredHead) bool { return over(o.at) || d.backend.Had(o.id) })
	l.loanQueues = slices.DeleteFunc(l.loanQueues, func(p *loanQueue) bool { return p.idle() || over(p.at) })
	if len(l.all) > 0 && over(l.all[0].at) {
		l.drop(func(old *loan) bool { return over(old.at) })
		for _, p := range l.loanQueues {
			l.pack(p, d.logs)
		}
	}
}
