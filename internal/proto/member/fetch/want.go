package fetch

import (
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/ranked"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// Own is the payer of what no neighbour has caused.
const Own = -1

// want is a bundle that this member knows of and lacks. It is either in the queue or has a timer.
type want struct {
	id           wire.ID
	assembly     *piece.Assembly
	born         mono.Time
	due          mono.Time
	ranked.Place // among the timers

	// came holds the pieces that have come unasked.
	came piece.Held

	// holders are neighbours that have said that they hold it. Near holds the last two that sent a piece of it or a
	// bundle that cites it. They are asked next, since a random draw among many links would miss an only holder.
	holders []*mesh.Peer
	near    [2]*mesh.Peer
	// server, and perhaps second, have been asked and have yet to answer. Last is the latest server, and shunned the
	// latest that did not answer.
	server, second, last, shunned *mesh.Peer
	// busy is the latest that had no time for a live request, and freeAt when it said that it would.
	busy   *mesh.Peer
	freeAt mono.Time

	askedAt mono.Time
	bytes   int   // what the request takes of its server's window; 0 for a live one
	got, of int   // pieces of the answer that have come, and that were sent
	offset  int64 // the link's count of asked bytes before this request
	// silences counts the requests in a row that brought nothing, and spent those paid from the budget.
	silences, spent int
	enclosed        int // answers that it is inside a packed bundle

	payer, cost int // cost is 0 if it counts as listed, and not in bytes

	hop   frame.Hop
	cause cause
	// gained is true if the last request has brought a piece, and answered if any has.
	asked, gained, answered bool
	history, queued         bool
	// listed is true if a reconciliation or an offer named it, and claimed if a summary or an announcement did.
	listed, claimed bool
	// awaited is true if a parked bundle has cited it.
	awaited bool
	// fits is 0 until an answer has lost most of its pieces. The rest is then fetched from the queue, and fits is how
	// many pieces the path has shown that it takes.
	fits int
	// guess is what the rate limit has been charged, while the size is unknown.
	guess int
	// exact is true if only holders are asked, since a neighbour's height says too little.
	exact bool
	// wary is true once the pieces have made bytes with the wrong hash. From then on all pieces must come from one
	// server, so that a liar can be told from the others.
	wary bool
}

// hold notes that p holds w.
func (f *Fetcher) hold(w *want, p *mesh.Peer) {
	l := f.links.At(p)
	l.named = max(l.named, w.id.Height)
	if !slices.Contains(w.holders, p) {
		w.holders = append(w.holders[max(0, len(w.holders)+1-maxHolders):], p)
	}
}

func (w *want) hear(p *mesh.Peer) {
	if w.near[0] != p {
		w.near = [2]*mesh.Peer{p, w.near[0]}
	}
}

func (w *want) forget(p *mesh.Peer) {
	w.holders = slices.DeleteFunc(w.holders, func(holder *mesh.Peer) bool { return holder == p })
	for _, field := range []**mesh.Peer{&w.near[0], &w.near[1], &w.second, &w.last, &w.shunned, &w.busy} {
		if *field == p {
			*field = nil
		}
	}
}

func (w *want) dropPieces() {
	if w.assembly != nil {
		w.assembly.Release()
		w.assembly = nil
	}
}

// account is what the wants that one link has caused take.
type account struct {
	bytes, listed int
	budget        flow.Bucket
}

func (f *Fetcher) account(payer int) *account {
	if missing := payer - Own + 1 - len(f.accounts); missing > 0 {
		f.accounts = append(f.accounts, make([]account, missing)...)
	}
	return &f.accounts[payer-Own]
}

// add makes a want, or returns nil if its payer is over its quota. Fresh says that a neighbour has just named id. Such
// a want may replace an unanswered one, so that old gaps cannot keep new ones out.
func (f *Fetcher) add(now mono.Time, id wire.ID, payer int, history, fresh bool) *want {
	if f.account(payer).bytes >= hintBytes && (!fresh || !f.shed(payer)) {
		f.OverQuota++
		return nil
	}
	w := f.insert(now, id, payer)
	w.history = history
	f.bill(w, wantBytes)
	return w
}

func (f *Fetcher) insert(now mono.Time, id wire.ID, payer int) *want {
	if f.wants == nil {
		f.wants = map[wire.ID]*want{}
	}
	w := &want{id: id, born: now, payer: payer, hop: frame.FarHop}
	f.wants[id] = w
	f.account(payer).listed++
	return w
}

// bill sets what w takes of its payer's bytes. With 0 it counts as listed.
func (f *Fetcher) bill(w *want, cost int) {
	a := f.account(w.payer)
	a.bytes += cost - w.cost
	a.listed += min(w.cost, 1) - min(cost, 1)
	w.cost = cost
}

// shed drops the oldest of a payer's wants that have gone unanswered, and reports whether there was one.
func (f *Fetcher) shed(payer int) bool {
	var oldest *want
	for _, w := range f.timers {
		if w.payer == payer && w.cost > 0 && w.silences > 0 && (oldest == nil || w.born < oldest.born) {
			oldest = w
		}
	}
	if oldest != nil {
		f.remove(oldest)
		f.Shed = true
	}
	return oldest != nil
}

func (f *Fetcher) remove(w *want) {
	delete(f.wants, w.id)
	f.timers.Remove(w)
	f.dequeue(w)
	f.land(w)
	f.bill(w, 0)
	f.account(w.payer).listed--
	w.dropPieces()
}

// Before puts the want that is due first at the front of the timers.
func (w *want) Before(other *want) bool { return w.due < other.due }

// setTimer has expire called for w at that time.
func (f *Fetcher) setTimer(w *want, due mono.Time) {
	w.due = due
	f.timers.Set(w)
}

// nextTimer returns when the first timer is due.
func (f *Fetcher) nextTimer() mono.Time {
	if len(f.timers) == 0 {
		return mono.Never
	}
	return f.timers[0].due
}
