package rpc

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
)

// This file has a client's loan calls. It tells all three keepers its wish, but moves bundles with one at a time, in pages that suit its line.

// Loans and testimonies mostly serve others. So a look waits only dealWait for them, and a Sync that has time left up to longestDeal.
const dealWait, longestDeal = time.Second, 4 * time.Second

// dealing is the state of that with one keeper, since its last answer to a look.
type dealing struct {
	call *session.Call // or nil
	// moves is true if that call takes the turn to move bundles, and taking while those of its answer are verified.
	moves, taking bool
	// due is true if there is reason for a call, even if the member has nothing new to say. Refused ends all calls.
	due, refused bool
	// said and heard are the last slip and answer. Settled holds what that slip told of the tips.
	said    loanSlip
	heard   loanAnswer
	settled []wire.ID
	// early is true if it has wished during a read. It does so again afterwards, or a lender would send what that has brought.
	early bool
	// from is where its loan queue goes on.
	from wire.ID
	// holds is what the member can lend of what is wanted, and sought is true once the keeper has no further order for it.
	holds  []wire.ID
	sought bool
}

type borrowing struct {
	dealings [fleet.Seats]dealing
	// tips holds the last bundles that it has borrowed, and under what those wait for.
	tips, under []wire.ID
	lending     *lending // or nil
	// served holds those to whom it has lent, at any keeper.
	served []borrower
	// lends and borrows are the sizes of the next pages, or 0 for the smallest.
	lends, borrows int
	// dealtAt is when the first call began. Deal is true while it is at work, and lingers for up to longestDeal of that.
	dealtAt       mono.Time
	deal, lingers bool
}

func (v *Client) stopBorrowing() {
	for _, d := range v.dealings {
		v.Sessions.Cancel(d.call)
	}
	v.borrowing = borrowing{}
}

// heardOfLoans follows a keeper's answer to a look.
func (v *Client) heardOfLoans(seat int, notice bool) {
	if !v.deal {
		v.served, v.dealtAt = nil, 0
	}
	if d := &v.dealings[seat]; v.deal || d.call != nil {
		d.due = d.due || notice && d.call == nil
	} else {
		*d = dealing{due: d.due || notice}
	}
}

// deals reports whether a look should wait for loans.
func (v *Client) deals(now mono.Time) bool { return v.dealsWithin(now, dealWait) }

func (v *Client) dealsWithin(now mono.Time, limit time.Duration) bool {
	until := v.dealtAt.Add(limit)
	if v.deal && now < until {
		v.tickBy(until)
	}
	return v.deal && now < until
}

// Deals reports whether a Sync that has time left should wait for loans.
func (v *Client) Deals() bool { return v != nil && v.lingers }

func (v *Client) tickLoans(now mono.Time) {
	v.dropSpentParts()
	if l := v.lending; l != nil && v.failing(l.seat) {
		v.lending = nil
	} else if l != nil && !l.walked {
		l.walked = l.walk.Step()
		v.tickBy(now.Add(time.Millisecond))
	}
	named := v.lacks()
	v.deal = v.lending != nil
	for seat := range v.dealings {
		d := &v.dealings[seat]
		if d.call == nil && !d.taking && !d.refused {
			v.dealWith(now, seat, named)
		}
		v.deal = v.deal || d.taking || d.call != nil && !v.failing(seat) || v.surveys(seat)
	}
	if v.deal {
		v.dealtAt = cmp.Or(v.dealtAt, now)
		v.tickBy(now.Add(checkEvery))
	}
	v.lingers = v.dealsWithin(now, longestDeal)
}

// lacks returns what the member wishes for.
func (v *Client) lacks() []wire.ID {
	var unkept []wire.ID
	for seat, d := range v.dealings {
		unkept = slices.Concat(unkept, d.heard.offered, v.summonses[seat].Unkept)
	}
	if len(unkept) > 0 && !v.member.Fetches() {
		unkept = nil
	}
	unkept = slices.DeleteFunc(append(unkept, v.under...), func(id wire.ID) bool { return id.Height < v.member.FetchFrom() })
	if named := slices.DeleteFunc(append(unkept, v.denied...), v.has); len(named) > 0 {
		return highest(named)
	}
	return nil
}

// hasTurn reports whether no bundles are on their way to or from a keeper that answers.
func (v *Client) hasTurn() bool {
	for seat := range v.dealings {
		if d := &v.dealings[seat]; d.moves && (d.taking || d.call != nil && !v.failing(seat)) {
			return false
		}
	}
	return true
}

// dealWith makes the next call to a keeper, if there is reason for one.
func (v *Client) dealWith(now mono.Time, seat int, named []wire.ID) {
	d, l, turn := &v.dealings[seat], v.lending, v.hasTurn()
	s := loanSlip{unit: uint32(v.Unit), wish: wish{named: named}}
	if v.deposit != nil && v.deposit.voters[seat].refusal == fleet.Full {
		s.offered = highest(those(v.member.Heads(), v.member.OnDisk))
	}
	lacksMore := slices.ContainsFunc(named, func(id wire.ID) bool { return !among(d.said.named, id) })
	if lacksMore && len(d.heard.next) == 0 {
		d.from, s.bytes = v.member.Thin().Positions[seat].LoanQueue, smallestPage
	}
	settled := those(slices.Concat(v.tips, d.said.named), v.member.Settled)
	switch {
	case turn && len(d.heard.next) > 0 && len(named) > 0:
		_, had := v.borrowedPart(seat, d.from)
		s.bytes, s.begun = max(v.borrows, longBundle), bookmark{d.from, len(had)}
	case turn && l != nil && l.seat == seat && l.walked:
		s.to, s.load = l.by, v.nextLoad(l, max(v.lends, longBundle), d.heard.begun)
		if s.seeks = len(l.walk.Found) == 0; s.seeks {
			v.endLending()
		}
	case turn && l == nil && len(d.holds) > 0 && !d.sought:
		s.seeks = true
	case d.due:
		s.seeks = true
	case lacksMore, d.early && !v.Pulling() && len(named) > 0, len(s.offered) > 0 && len(d.said.offered) == 0:
	case turn && len(d.said.named) > 0 && slices.ContainsFunc(settled, func(id wire.ID) bool { return !slices.Contains(d.settled, id) }): // that frees their room
	default:
		return
	}
	if len(named) > 0 {
		s.has, s.floor = highest(v.member.Heads(), feed.Landmarks(v.member, named[0].Height), those(v.tips, v.member.OnDisk)), v.member.FetchFrom()
	}
	if s.seeks = s.seeks && len(v.served) < maxWishes; s.seeks {
		s.served = v.served
	} else if len(v.served) >= maxWishes {
		d.sought = true
	}
	s.from, s.holds = d.from, highest(d.holds, those(d.said.named, v.member.Settled))
	d.said, d.settled, d.due, d.moves = s, settled, false, s.bytes >= longBundle || s.to != 0 || s.seeks && len(d.holds) > 0
	d.said.load, d.early = load{}, len(named) > 0 && v.Pulling()
	d.call = v.ask(now, seat, kindLoan, s.append(nil), func(then mono.Time, st standing, rest *wire.Reader) {
		a := readLoanAnswer(rest)
		if d.call, d.refused = nil, st.refusal != 0 || rest.Err() != nil; d.refused {
			a = loanAnswer{}
		}
		v.lends, v.borrows = v.paced(v.lends, s.size(), then.Sub(now)), v.paced(v.borrows, a.size(), then.Sub(now))
		v.heardOrder(seat, a)
		v.takeBorrowed(seat, a)
		d.heard = loanAnswer{offered: a.offered, next: a.next, begun: a.begun}
	})
}

// paced returns the size of the next page, after one of so many bytes.
func (v *Client) paced(size, bytes int, took time.Duration) int {
	suits := bytes * int((slowPage/2+v.Sessions.Trip())/time.Millisecond) / int(took/time.Millisecond+1)
	if suits < bytes {
		return suits
	}
	return max(size, min(suits, 4*bytes, pageBytes))
}

func (v *Client) endLending() { v.served, v.lending = append(v.served, v.lending.by), nil }

func (v *Client) heardOrder(seat int, a loanAnswer) {
	d := &v.dealings[seat]
	d.holds = those(a.wanted, v.canLend)
	if l := v.lending; l != nil && l.seat == seat && (d.refused || d.said.to != 0 && !a.more) {
		v.endLending()
	}
	if !d.said.seeks {
		return
	}
	serves := !slices.Contains(v.served, a.order.by) && slices.ContainsFunc(a.order.named, v.canLend)
	if serves && v.lending == nil {
		v.lending = v.beginLending(seat, a.order)
	} else if !serves && len(d.said.holds) > 0 && a.order.by != 0 { // it has trimmed them since
		v.served = append(v.served, a.order.by)
	}
	d.sought = !a.further && (!serves || v.lending.by == a.order.by)
}

// borrowedPart returns what the member has stored of a long bundle, and in which place. Each keeper has one, since their loan queues may differ.
func (v *Client) borrowedPart(seat int, id wire.ID) (place int, had []byte) {
	for place, stored := range v.member.Thin().Loans {
		if stored.ID == id {
			return place, stored.Start()
		}
	}
	return seat, nil
}

// storeLoanQueue stores where a loan queue goes on. Loans that are parked stay in it, so a wake that began at its start might get only those.
func (v *Client) storeLoanQueue(seat int, a loanAnswer) {
	if v.dealings[seat].said.bytes == 0 {
		return
	}
	var next wire.ID
	if len(a.next) > 0 {
		next = a.next[0]
	}
	v.noteThin(func(t *folder.Thin) { t.Positions[seat].LoanQueue = next })
}

func (v *Client) takeBorrowed(seat int, a loanAnswer) {
	d := &v.dealings[seat]
	if len(a.next) > 0 {
		d.from = a.next[0]
	}
	v.storeLoanQueue(seat, a)
	if next := a.part; next.length > 0 {
		var stored folder.Part
		place, had := v.borrowedPart(seat, next.id)
		if had = next.after(had); len(had) == next.length {
			a.raws = [][]byte{had}
		} else {
			stored = folder.PartOf(next.id, had)
		}
		v.noteThin(func(t *folder.Thin) { t.Loans[place] = stored })
	}
	var cites []wire.ID
	for _, raw := range a.raws {
		if b, err := wire.Parse(v.channel, raw); err == nil {
			v.noteTip(b.ID, b.Covers)
			cites, d.from = append(cites, b.Cites...), b.ID.Next()
		} else {
			d.refused = true
		}
	}
	if len(a.raws) == 0 {
		if len(a.next) > 0 && v.has(d.from) { // another keeper has sent it
			v.noteTip(d.from, func(wire.ID) bool { return false })
			d.from = d.from.Next()
		}
		return
	}
	d.taking = true
	v.member.Take(v.keepers[seat].Key, a.raws, func(now mono.Time) {
		gaps := v.member.Gaps()
		d.taking, v.under = false, highest(those(append(cites, v.under...), func(id wire.ID) bool { return among(gaps, id) }))
		v.Changed(now)
	})
}

// noteTip takes a borrowed bundle. A tip that is on disk stays until one that follows it is.
func (v *Client) noteTip(id wire.ID, follows func(wire.ID) bool) {
	stored := v.member.OnDisk(id)
	v.tips = highest(slices.DeleteFunc(v.tips, func(tip wire.ID) bool { return follows(tip) && (stored || !v.member.OnDisk(tip)) }), []wire.ID{id})
}
