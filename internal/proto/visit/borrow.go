package visit

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// This file has the visitor's side of loans. It deals with each keeper apart, and begins each wake with small pages.

// landmarksAt is how many of its bundles of one height a visitor names to show what it has.
const landmarksAt = 2

// dealWait is how long a look waits for loans, which mostly serve others.
const dealWait = time.Second

// dealing is the state of that with one keeper, since its last answer to a look.
type dealing struct {
	call *session.Call // or nil
	// due is true if there is reason for a call, even if the member lacks and offers nothing new.
	due bool
	// since is when the first began, and slip is the last.
	since mono.Time
	slip  loanSlip
	// wanted, offered and next are from the last answer, and given holds what the member has lent for it.
	wanted, offered, next, given []wire.ID
	// lends and borrows are the sizes of the next pages, or 0 for the smallest.
	lends, borrows int
	// long is true if the last call has lent a long bundle.
	long bool
}

type borrowing struct{ dealings [fleet.Seats]dealing }

func (v *Visitor) stopBorrowing() {
	for _, d := range v.dealings {
		v.Sessions.Cancel(d.call)
	}
	v.borrowing = borrowing{}
}

// heardOfLoans follows a keeper's answer to a look.
func (v *Visitor) heardOfLoans(seat int, notice bool) {
	if d := &v.dealings[seat]; d.call == nil && !d.due {
		*d = dealing{due: notice}
	}
}

// deals reports whether a look should wait for a loan call.
func (v *Visitor) deals(now mono.Time) bool {
	for seat, d := range v.dealings {
		if until := cmp.Or(d.since, now).Add(dealWait); (d.call != nil || d.due) && !v.failing(seat) && now < until {
			v.tickBy(until)
			return true
		}
	}
	return false
}

func (v *Visitor) tickLoans(now mono.Time) {
	for seat := range v.dealings {
		d := &v.dealings[seat]
		if d.call != nil {
			continue
		}
		var s loanSlip
		var unkept []wire.ID
		if v.member.Fetches() {
			unkept = slices.DeleteFunc(slices.Concat(d.offered, v.summonses[seat].Unkept), func(id wire.ID) bool { return id.Height < v.member.FetchFrom() })
		}
		s.named = highest(slices.DeleteFunc(append(unkept, v.denied...), v.has))
		if v.deposit != nil && v.deposit.voters[seat].refusal == fleet.Full {
			s.offered = highest(slices.DeleteFunc(slices.Clone(v.member.Heads()), func(id wire.ID) bool { return !v.member.OnDisk(id) }))
		}
		lacksMore := slices.ContainsFunc(s.named, func(id wire.ID) bool { return !among(d.slip.named, id) })
		if d.due || lacksMore || len(s.offered) > 0 && len(d.slip.offered) == 0 {
			v.askLoans(now, seat, s)
		}
	}
}

func (v *Visitor) askLoans(now mono.Time, seat int, s loanSlip) {
	d := &v.dealings[seat]
	if s.from, s.bytes = (wire.ID{Height: 1}), max(d.borrows, smallestPage); len(d.next) > 0 {
		s.from = d.next[0]
	}
	if len(s.named) > 0 {
		settled := slices.DeleteFunc(slices.Clone(d.wanted), func(id wire.ID) bool { return !v.member.OnDisk(id) })
		s.has, s.floor = highest(v.member.Heads(), v.landmarks(), settled), v.member.FetchFrom()
	}
	lent := v.loanFor(d)
	d.long = slices.ContainsFunc(lent.bundles, func(b *wire.Bundle) bool { return len(b.Raw) > longBundle })
	for i, other := range v.dealings {
		if d.long && other.long && other.call != nil && !v.failing(i) { // on a shared line, neither might arrive
			return
		}
	}
	d.slip, d.due, d.since, d.given = s, false, cmp.Or(d.since, now), d.wanted
	d.call = v.ask(now, seat, kindLoan, appendBundles(s.append(nil), lent.bundles), func(_ mono.Time, st standing, rest *wire.Reader) {
		wanted, offered, raws, next := rest.IDs(nil, maxLoanIDs), rest.IDs(nil, maxLoanIDs), readBundles(rest), rest.IDs(nil, 1)
		if d.call = nil; st.refusal != 0 || rest.Err() != nil {
			return
		}
		if d.wanted, d.offered, d.next = wanted, offered, next; len(next) > 0 {
			d.borrows = min(4*s.bytes, pageBytes)
		}
		d.lends = max(d.lends, min(4*lent.bytes, v.uploadBytes()))
		d.due = len(next) > 0 || slices.ContainsFunc(wanted, func(id wire.ID) bool { return !among(d.given, id) && v.lendable(id) != nil })
		v.member.Take(v.keepers[seat].Key, raws, v.Changed)
	})
}

// lendable returns nil for what the member has not delivered, so that a half-sent message holds up nobody else.
func (v *Visitor) lendable(id wire.ID) *wire.Bundle {
	if !v.member.OnDisk(id) {
		return nil
	}
	return v.member.Bundle(id)
}

// loanFor returns a page of what a keeper wants and of its ancestors, each after a bundle that cites it.
func (v *Visitor) loanFor(d *dealing) page {
	p := page{limit: max(d.lends, smallestPage)}
	for queue := slices.Clone(d.wanted); len(queue) > 0 && !p.full(); queue = queue[1:] {
		if b := v.lendable(queue[0]); p.add(b) {
			queue = append(queue, b.Parents...)
		}
	}
	return p
}

// landmarks returns bundles at doubling distances under the top of the log. A keeper may know those where it does not know the heads.
func (v *Visitor) landmarks() (ids []wire.ID) {
	for top, back := v.member.Top(), uint64(2); back < top; back *= 2 {
		ids = append(ids, v.member.List(wire.ID{Height: top - back}, top, make([]wire.ID, 0, landmarksAt))...)
	}
	return ids
}
