package fetch

import (
	"container/heap"
	"slices"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/piece"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

// Own is the payer of what no neighbour has caused.
const Own = -1

// want is a bundle that this member knows of and lacks. It is either in the queue or has a timer.
type want struct {
	id       wire.ID
	assembly *piece.Assembly
	born     mono.Time
	due      mono.Time
	place    int // in the timer heap, or -1

	// holders have said that they hold it. Near have sent a piece of it or a bundle that cites it.
	holders []*mesh.Peer
	near    [2]*mesh.Peer
	// server and second have a request that is out. Last had the one before, and shunned left one unanswered.
	server, second, last, shunned *mesh.Peer

	askedAt mono.Time
	bytes   int   // what the request takes of its server's window; 0 for a live one
	got, of int   // pieces of the answer that have come, and that were sent
	offset  int64 // the link's count of asked bytes before this request
	// silences counts the requests in a row that brought nothing, and spent those paid from the budget.
	silences, spent int
	tries           int // requests from the queue
	enclosed        int // answers that it is inside a packed bundle

	payer, cost int // cost is 0 if it counts as listed, and not in bytes

	hop   frame.Hop
	cause cause
	// gained is true if the last request has brought a piece, and answered if any has.
	asked, gained, answered bool
	history, queued         bool
	// listed is true if a reconciliation or an offer named it, and walked if a fetched bundle's cite did.
	listed, walked bool
	// awaited is true if a parked bundle has cited it.
	awaited bool
	// overflowed is true once an answer has lost most of its pieces. The rest is then fetched within a window.
	overflowed bool
	// exact is true if only holders are asked, since a neighbour's height says too little.
	exact bool
	// wary is true once pieces have failed to make the bundle. Only one server's count then.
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
	for _, field := range []**mesh.Peer{&w.near[0], &w.near[1], &w.second, &w.last, &w.shunned} {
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

// add makes a want, unless its payer is over its quota. One that is fresh takes the place of a hopeless one.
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
	w := &want{id: id, born: now, place: -1, payer: payer, hop: frame.FarHop}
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
	f.timers.remove(w)
	f.dequeue(w)
	f.land(w)
	f.bill(w, 0)
	f.account(w.payer).listed--
	w.dropPieces()
}

// timers is a heap of wants, with the one due first on top.
type timers []*want

func (t timers) next() mono.Time {
	if len(t) == 0 {
		return mono.Never
	}
	return t[0].due
}

func (t *timers) set(w *want, due mono.Time) {
	if w.due = due; w.place < 0 {
		heap.Push(t, w)
	} else {
		heap.Fix(t, w.place)
	}
}

func (t *timers) remove(w *want) {
	if w.place >= 0 {
		heap.Remove(t, w.place)
	}
}

func (t timers) Len() int { return len(t) }

func (t timers) Less(i, j int) bool { return t[i].due < t[j].due }

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].place, t[j].place = i, j
}

func (t *timers) Push(x any) {
	w := x.(*want)
	w.place, *t = len(*t), append(*t, w)
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	(*t)[last].place = -1
	(*t)[last], *t = nil, (*t)[:last]
	return nil
}
