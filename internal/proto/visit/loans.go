package visit

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// Two phones that wake for seconds may never be awake together. So a keeper passes on what its log does not take, because that
// has expired or the quota is full: a visitor says what it lacks, a later one lends it, and the keeper holds it in memory.
// A loan is not kept, and confirms nothing. Its borrower verifies it. This file has the keeper's side, and borrow.go the visitor's.

const (
	// loanLife is how long a keeper remembers a wish, an offered head, and its loans after the last has come.
	loanLife = time.Hour
	// deskLoans and keeperLoans bound the memory for one channel's loans and for all. Each takes loanCost beyond its bytes.
	deskLoans, keeperLoans, loanCost = 4 << 20, 64 << 20, 200
	// maxWishes is how many visitors' wishes a desk remembers, and maxLoanIDs bounds each list of IDs.
	maxWishes, maxLoanIDs = 8, 128
)

// loanNotices is how many of a channel's visitors are told of wishes and offers.
var loanNotices = flow.Limit{Rate: 8, Burst: 16}

// wish is what a visitor lacks: the named IDs, and their ancestors from a height up, but for what it has with all that follows from that.
type wish struct {
	named, has []wire.ID
	floor      uint64
}

// loanSlip is the request of a loan call. Lent bundles follow it.
type loanSlip struct {
	wish
	// It asks for about so many bytes of the wish, lowest first, from an ID on.
	from  wire.ID
	bytes int
	// offered holds the visitor's heads if the keepers refuse them.
	offered []wire.ID
}

func (s loanSlip) append(b []byte) []byte {
	b = binary.AppendUvarint(wire.AppendIDs(wire.AppendIDs(b, s.named), s.has), s.floor)
	return wire.AppendIDs(binary.AppendUvarint(wire.AppendID(b, s.from), uint64(s.bytes)), s.offered)
}

func readLoanSlip(r *wire.Reader) loanSlip {
	return loanSlip{wish{r.IDs(nil, maxLoanIDs), r.IDs(nil, maxLoanIDs), r.Uvarint()}, r.ID(), r.Count(pageBytes), r.IDs(nil, maxLoanIDs)}
}

// highest returns as many of the IDs as a list holds, each once and in ascending order.
func highest(ids ...[]wire.ID) []wire.ID {
	all := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(ids...)), wire.ID.Compare))
	return all[max(0, len(all)-maxLoanIDs):]
}

// loans is one desk's.
type loans struct {
	// order holds the IDs of those in lent, oldest first. They take so many bytes, and the last came at lentAt.
	lent   map[wire.ID]loan
	order  []wire.ID
	bytes  int
	lentAt mono.Time
	// overrun is true once there has been no room even for their cites. Nothing more is wanted then, until they expire.
	overrun bool

	// Both lists have the oldest first.
	wishes  []standingWish
	offered []offeredHead
	notices flow.Bucket
}

type loan struct {
	// raw is nil once it has made room. The cites still lead to the rest of its branch.
	raw    []byte
	length int
	cites  []wire.ID
}

func (l loan) size() int { return len(l.raw) + loanCost + len(l.cites)*(8+wire.HashSize) }

type standingWish struct {
	wish
	by wire.Key
	at mono.Time
	// unmet holds the IDs at which the loans for it end.
	unmet []wire.ID
}

type offeredHead struct {
	id wire.ID
	at mono.Time
}

// trace returns, in ascending order, the loans that a wish asks for, and the IDs that neither they nor the log supply.
func (d *Desk) trace(w wish) (found, unmet []wire.ID) {
	seen := map[wire.ID]bool{}
	walk := func(from []wire.ID, visit func(id wire.ID, lent bool)) {
		for queue := slices.Clone(from); len(queue) > 0; queue = queue[1:] {
			if id := queue[0]; !seen[id] && (id.Height >= w.floor || among(from, id)) {
				l, lent := d.loans.lent[id]
				seen[id], queue = true, append(queue, l.cites...)
				visit(id, lent)
			}
		}
	}
	if len(w.named) > 0 {
		walk(w.has, func(wire.ID, bool) {})
	}
	walk(w.named, func(id wire.ID, lent bool) {
		if lent {
			found = append(found, id)
		} else if len(unmet) < maxLoanIDs && !d.logs(id) {
			unmet = append(unmet, id)
		}
	})
	slices.SortFunc(found, wire.ID.Compare)
	if len(unmet) == 0 {
		unmet = d.loans.emptied(found)
	}
	if end := slices.IndexFunc(found, func(id wire.ID) bool { return d.loans.lent[id].raw == nil }); end >= 0 {
		found = found[:end]
	}
	return found, highest(unmet)
}

// emptied returns those of the first loans that have made room, and are needed again soon.
func (l *loans) emptied(ids []wire.ID) (needed []wire.ID) {
	for room := deskLoans / 4; len(ids) > 0 && room > 0; ids = ids[1:] {
		if room -= l.lent[ids[0]].length; l.lent[ids[0]].raw == nil {
			needed = append(needed, ids[0])
		}
	}
	return needed
}

// logs reports whether a fetch finds id in the log.
func (d *Desk) logs(id wire.ID) bool { return d.shelf.Had(id) && d.shelf.Bundle(id) != nil }

// wanted gives each wish its share of one list.
func (l *loans) wanted() (ids []wire.ID) {
	if l.overrun {
		return nil
	}
	for _, w := range l.wishes {
		ids = append(ids, w.unmet[max(0, len(w.unmet)-maxLoanIDs/len(l.wishes)):]...)
	}
	return highest(ids)
}

// noticeOfLoans reports whether the answer to a look is to ask for a loan call.
func (d *Desk) noticeOfLoans(now mono.Time) bool {
	return len(d.loans.wishes)+len(d.loans.offered) > 0 && d.loans.notices.Take(now, loanNotices, 1)
}

// lend answers a loan call.
func (d *Desk) lend(now mono.Time, request session.Request, r *wire.Reader) fleet.Refusal {
	s, raws := readLoanSlip(r), readBundles(r)
	if r.Err() != nil {
		return fleet.NotUnderstood
	}
	l, refusal := &d.loans, d.shelf.RefusesDeposit()
	if refusal != 0 && refusal != fleet.Full {
		return refusal
	}
	for _, id := range s.offered {
		if refusal == fleet.Full && !d.shelf.Had(id) {
			l.offered = slices.DeleteFunc(l.offered, func(o offeredHead) bool { return o.id == id })
			l.offered = append(l.offered[max(0, len(l.offered)+1-maxLoanIDs/2):], offeredHead{id, now})
		}
	}
	var found, offered []wire.ID
	if !d.busy(now, false) {
		d.takeLoans(now, raws)
		found = d.noteWish(standingWish{wish: s.wish, by: request.From(), at: now})
	}
	d.expireLoans(now)
	d.shelf.Touch()
	for _, o := range l.offered {
		offered = append(offered, o.id)
	}
	answer := l.appendPage(wire.AppendIDs(wire.AppendIDs(nil, l.wanted()), highest(offered)), found, s)
	d.spend(now, len(answer))
	d.answer(request, answer)
	return 0
}

// noteWish returns the loans that a wish asks for, and remembers it if those are not all.
func (d *Desk) noteWish(w standingWish) (found []wire.ID) {
	l := &d.loans
	l.wishes = slices.DeleteFunc(l.wishes, func(old standingWish) bool { return old.by == w.by && len(w.named) > 0 })
	if found, w.unmet = d.trace(w.wish); len(w.unmet) > 0 {
		l.wishes = append(l.wishes[max(0, len(l.wishes)+1-maxWishes):], w)
	}
	return found
}

// appendPage appends the part of the ascending loans that a slip asks for, and then the ID of the next, if there is one.
func (l *loans) appendPage(b []byte, ids []wire.ID, s loanSlip) []byte {
	at, _ := slices.BinarySearchFunc(ids, s.from, wire.ID.Compare)
	p := page{limit: s.bytes}
	for ids = ids[at:]; len(ids) > 0 && !p.full(); ids = ids[1:] {
		p.add(&wire.Bundle{ID: ids[0], Raw: l.lent[ids[0]].raw})
	}
	return wire.AppendIDs(appendBundles(b, p.bundles), ids[:min(1, len(ids))])
}

// takeLoans takes the bundles that are wanted, or that an earlier one of them cites.
func (d *Desk) takeLoans(now mono.Time, raws [][]byte) {
	l, wanted, before := &d.loans, map[wire.ID]bool{}, d.loans.bytes
	for _, id := range l.wanted() {
		wanted[id] = true
	}
	for _, raw := range raws {
		b, err := wire.Parse(d.channel, raw)
		if err != nil || !wanted[b.ID] || d.logs(b.ID) {
			continue
		}
		for _, id := range b.Parents {
			wanted[id] = true
		}
		if l.lent[b.ID].raw == nil {
			l.add(b)
		}
	}
	if l.bytes == before {
		return
	}
	d.chargeLoans(now)
	for i := range l.wishes {
		_, l.wishes[i].unmet = d.trace(l.wishes[i].wish)
	}
}

// chargeLoans follows new ones.
func (d *Desk) chargeLoans(now mono.Time) {
	d.loans.lentAt, d.due = now, min(d.due, now.Add(loanLife))
	d.loans.shrink(deskLoans)
	d.keeper.Allowance().charge(&d.loans)
	d.shelf.Touch()
}

func (l *loans) add(b *wire.Bundle) { l.put(b.ID, loan{b.Raw, len(b.Raw), slices.Clone(b.Parents)}) }

func (l *loans) put(id wire.ID, next loan) {
	if l.remove(id); l.lent == nil {
		l.lent = map[wire.ID]loan{}
	}
	l.lent[id], l.order, l.bytes = next, append(l.order, id), l.bytes+next.size()
}

func (l *loans) remove(id wire.ID) {
	if old, known := l.lent[id]; known {
		l.bytes, l.order = l.bytes-old.size(), slices.DeleteFunc(l.order, func(other wire.ID) bool { return other == id })
		delete(l.lent, id)
	}
}

// shrink empties the oldest loans, and then drops them. Of one branch those are the highest, which its borrower can use last.
func (l *loans) shrink(bytes int) {
	for i := 0; i < len(l.order) && l.bytes > bytes; i++ {
		old := l.lent[l.order[i]]
		l.bytes, l.lent[l.order[i]] = l.bytes-len(old.raw), loan{nil, old.length, old.cites}
	}
	for ; l.bytes > bytes; l.order = l.order[1:] {
		l.bytes -= l.lent[l.order[0]].size()
		delete(l.lent, l.order[0])
		l.overrun = true
	}
	if l.bytes == 0 {
		l.lent, l.order, l.overrun = nil, nil, false
	}
}

// charge follows a desk's new loans, and makes room at the desks that have gone longest without.
func (a *Allowance) charge(latest *loans) {
	a.lenders = append(slices.DeleteFunc(a.lenders, func(l *loans) bool { return l == latest || l.bytes == 0 }), latest)
	room := keeperLoans
	for _, l := range slices.Backward(a.lenders) {
		if latest.lentAt.Sub(l.lentAt) >= loanLife { // its channel has closed
			room = 0
		}
		l.shrink(room)
		room -= l.bytes
	}
}

func (d *Desk) expireLoans(now mono.Time) {
	l := &d.loans
	over := func(since mono.Time) bool {
		if end := since.Add(loanLife); now < end {
			d.due = min(d.due, end)
			return false
		}
		return true
	}
	l.wishes = slices.DeleteFunc(l.wishes, func(w standingWish) bool { return len(w.unmet) == 0 || over(w.at) })
	l.offered = slices.DeleteFunc(l.offered, func(o offeredHead) bool { return over(o.at) || d.shelf.Had(o.id) })
	if l.bytes > 0 && over(l.lentAt) {
		l.shrink(0)
	}
}
