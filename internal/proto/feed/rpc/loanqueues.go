package rpc

import (
	"cmp"
	"slices"
	"sort"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
)

// handlerLoans and keeperLoans bound the memory for one channel's loans and for all. Each takes loanCost beyond its bytes, and each
// ID that it cites or holds takes idCost.
const handlerLoans, keeperLoans, loanCost, idCost = 4 << 20, 64 << 20, 256, 64

// loan is a lent bundle.
type loan struct {
	id  wire.ID
	raw []byte
	// messages holds those of a packed bundle.
	cites, messages []wire.ID
	// It was lent for that borrower, at that time.
	to borrower
	at mono.Time
}

func loanOf(b *wire.Bundle) *loan {
	return &loan{id: b.ID, raw: b.Raw, cites: slices.Clone(b.Cites), messages: slices.Clone(b.Contents.Messages)}
}

func (l *loan) size() int { return len(l.raw) + loanCost + (len(l.cites)+len(l.messages))*idCost }

func (l *loan) compare(other *loan) int { return l.id.Compare(other.id) }

// loanQueue is a wish, and the loans that wait for its borrower.
type loanQueue struct {
	wish
	by borrower
	// at is when it was last wished for, or lent to.
	at mono.Time
	// loans is in ascending order, and takes so many bytes. Limit is under handlerLoans if some have had to make room since the last wish.
	loans        []*loan
	bytes, limit int
	// taken holds the last loans that the borrower has been seen to have. A lender may know those where it does not know the heads.
	taken []wire.ID
	// wants holds what the borrower lacks, the keeper lacks too, and the loan queue has room for.
	wants []wire.ID
	// sent is true if the borrower has been sent its last loan.
	sent bool
	// inVain is the last lender whose loan has changed nothing in the loan queue since the wish. It would lend the same again.
	inVain wire.Key
}

// idle reports whether the wish is met, or has been withdrawn.
func (p *loanQueue) idle() bool { return len(p.named) == 0 || len(p.loans)+len(p.wants) == 0 }

// page returns the loans that a slip asks for, and the ID of the next, if there is one. What lies above all that the borrower names, it has parked.
func (p *loanQueue) page(s loanSlip) (page load, next []wire.ID) {
	for _, l := range p.loans {
		if l.id.Compare(s.from) < 0 || l.id.Height > topOf(s.named) && !slices.ContainsFunc(l.messages, func(id wire.ID) bool { return among(s.named, id) }) {
			continue
		}
		if !page.add(l.id, l.raw, s.bytes, s.begun) {
			return page, []wire.ID{l.id}
		}
		s.bytes -= len(l.raw)
	}
	p.sent = p.sent || len(s.named) > 0
	return page, nil
}

// pool holds a handler's loans, each once. Those in no loan queue are spare.
type pool struct {
	// all has the oldest first, and takes so many bytes. ByID finds them by their messages too.
	all   []*loan
	byID  map[wire.ID]*loan
	bytes int
	// loanQueues begins with the one that has gone longest without a loan.
	loanQueues []*loanQueue
}

func (o *pool) add(now mono.Time, b *wire.Bundle, to borrower) *loan {
	if l := o.byID[b.ID]; l != nil && l.id == b.ID {
		return l
	}
	l := loanOf(b)
	l.to, l.at = to, now
	o.enter(l)
	return l
}

func (o *pool) enter(l *loan) {
	if o.byID == nil {
		o.byID = map[wire.ID]*loan{}
	}
	o.all, o.byID[l.id], o.bytes = append(o.all, l), l, o.bytes+l.size()
	for _, id := range l.messages {
		o.byID[id] = cmp.Or(o.byID[id], l)
	}
}

func (o *pool) drop(goes func(*loan) bool) {
	all := o.all
	o.all, o.byID, o.bytes = nil, nil, 0
	for _, l := range slices.DeleteFunc(all, goes) {
		o.enter(l)
	}
}

func (o *pool) loanQueueOf(by borrower) *loanQueue {
	if at := slices.IndexFunc(o.loanQueues, func(p *loanQueue) bool { return p.by == by }); at >= 0 {
		return o.loanQueues[at]
	}
	return nil
}

// open returns a new loan queue. It never takes the place of one whose loans have yet to be sent, and is rather not remembered.
func (o *pool) open(by borrower) *loanQueue {
	if at := slices.IndexFunc(o.loanQueues, func(p *loanQueue) bool { return len(p.loans) == 0 || p.sent }); at >= 0 && len(o.loanQueues) == maxWishes {
		o.loanQueues = slices.Delete(o.loanQueues, at, at+1)
	}
	p := &loanQueue{by: by}
	if len(o.loanQueues) < maxWishes {
		o.loanQueues = append(o.loanQueues, p)
	}
	return p
}

// room returns how many more bytes may be lent for a loan queue, on the way to an ID. What was lent for others takes nothing of its share.
func (o *pool) room(p *loanQueue, id wire.ID) int {
	share, limit := handlerLoans/max(2, len(o.loanQueues))-wire.MaxBundle, p.limit
	for _, l := range p.loans {
		if l.id.Compare(id) > 0 {
			break
		}
		if limit -= l.size(); l.to == p.by {
			share -= l.size()
		}
	}
	return min(share, limit)
}

// descend visits each ID once, with its loan or nil, and goes on to a loan's cites if visit returns true.
func (o *pool) descend(from []wire.ID, visit func(wire.ID, *loan) bool) {
	seen := map[wire.ID]bool{}
	for queue := slices.Clone(from); len(queue) > 0; queue = queue[1:] {
		if id, l := queue[0], o.byID[queue[0]]; !seen[id] {
			if seen[id] = true; visit(id, l) && l != nil {
				queue = append(queue, l.cites...)
			}
		}
	}
}

// had returns the IDs that the loans show a borrower to have, and updates p.taken.
func (o *pool) had(p *loanQueue) map[wire.ID]bool {
	had := map[wire.ID]bool{}
	p.taken = highest(p.taken, those(p.has, func(id wire.ID) bool { return o.byID[id] != nil }))
	o.descend(slices.Concat(p.has, p.taken), func(id wire.ID, l *loan) bool {
		if l == nil || l.id != id { // to have a message is not to have all that was packed with it
			return false
		}
		for _, under := range slices.Concat(l.cites, l.messages) {
			had[under] = true
		}
		return true
	})
	p.taken = slices.DeleteFunc(p.taken, func(id wire.ID) bool { return had[id] || among(p.named, id) })
	for _, id := range slices.Concat(p.has, p.taken) {
		had[id] = true
	}
	for _, id := range p.named {
		delete(had, id)
	}
	return had
}

// following returns the loans that go on from the top of a borrower's log, towards what it names.
func (o *pool) following(p *loanQueue, had map[wire.ID]bool) (ids []wire.ID) {
	top, end, reached := topOf(p.has), topOf(p.named), map[*loan]bool{}
	above := slices.DeleteFunc(slices.Clone(o.all), func(l *loan) bool { return l.id.Height <= top || l.id.Height >= end })
	slices.SortFunc(above, (*loan).compare)
	for _, l := range above {
		if !slices.ContainsFunc(l.cites, func(id wire.ID) bool { return !had[id] && !reached[o.byID[id]] }) {
			reached[l], ids = true, append(ids, l.id)
		}
	}
	return ids
}

// pack fills a loan queue with the lowest loans that its borrower lacks, and finds what it still wants.
func (o *pool) pack(p *loanQueue, logged func(wire.ID) bool) {
	had, top := o.had(p), topOf(p.has)
	from := slices.Concat(p.named, o.following(p, had))
	for _, l := range p.loans {
		if o.byID[l.id] == l {
			from = append(from, l.id)
		}
	}
	var found []*loan
	var lacking []wire.ID
	o.descend(from, func(id wire.ID, l *loan) bool {
		switch named := among(p.named, id); {
		case had[id] || id.Height < p.floor && !named:
			return false
		case l != nil && (l.id == id || named):
			found = append(found, l)
		case l != nil: // it is sent in its turn, or else named
			return false
		case (named || id.Height > top) && len(lacking) < maxLoanIDs && !logged(id):
			lacking = append(lacking, id)
		}
		return true
	})
	slices.SortFunc(found, (*loan).compare)
	p.loans, p.bytes, p.wants = nil, 0, highest(lacking)
	for _, l := range slices.Compact(found) {
		if p.bytes < p.limit {
			p.loans, p.bytes = append(p.loans, l), p.bytes+l.size()
		}
	}
	p.wants = p.wants[:sort.Search(len(p.wants), func(i int) bool { return o.room(p, p.wants[i]) <= 0 })]
}

// shrink drops spare loans, oldest first, and then the highest of the largest loan queue. That then asks for no more until its borrower has been.
func (o *pool) shrink(bytes int) {
	if o.bytes <= bytes {
		return
	}
	users, gone, left := map[*loan]int{}, map[*loan]bool{}, o.bytes
	for _, p := range o.loanQueues {
		for _, l := range p.loans {
			users[l]++
		}
	}
	free := func(l *loan) {
		if left > bytes && users[l] == 0 {
			gone[l], left = true, left-l.size()
		}
	}
	for _, l := range o.all {
		free(l)
	}
	for left > bytes {
		p := slices.MaxFunc(o.loanQueues, func(a, b *loanQueue) int { return cmp.Compare(a.bytes, b.bytes) })
		l := p.loans[len(p.loans)-1]
		p.loans, p.bytes = slices.Delete(p.loans, len(p.loans)-1, len(p.loans)), p.bytes-l.size()
		p.limit, p.wants = p.bytes, nil
		users[l]--
		free(l)
	}
	o.drop(func(l *loan) bool { return gone[l] })
}

// charge follows a handler's new loans, and makes room at the handlers that have most.
func (a *Allowance) charge(now mono.Time, latest *pool) {
	if !slices.Contains(a.pools, latest) {
		a.pools = append(a.pools, latest)
	}
	excess := -keeperLoans
	a.pools = slices.DeleteFunc(a.pools, func(o *pool) bool {
		if o.bytes == 0 || now.Sub(o.all[len(o.all)-1].at) > loanLife { // its channel has closed
			return true
		}
		excess += o.bytes
		return false
	})
	for excess > 0 {
		largest := slices.MaxFunc(a.pools, func(a, b *pool) int { return cmp.Compare(a.bytes, b.bytes) })
		before := largest.bytes
		largest.shrink(max(0, before-min(excess, wire.MaxBundle)))
		excess -= before - largest.bytes
	}
}
