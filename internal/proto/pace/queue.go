package pace

import (
	"container/heap"
	"net/netip"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/mesh"
)

// Wire is what a channel's packets leave by. A mesh.Group is one.
type Wire interface {
	Send(now mono.Time, to *mesh.Peer, payload []byte)
	Signal(now mono.Time, to *mesh.Peer, payload []byte)
	Post(now mono.Time, to netip.AddrPort, payload []byte)
	Pad(now mono.Time, to *mesh.Peer, bytes int)
	Peers() []*mesh.Peer
}

// Queue is one channel's way into the scheduler. It is a Sender.
type Queue struct {
	scheduler *Scheduler
	wire      Wire
	links     mesh.Table[*outlet]
	letters   map[netip.AddrPort]*outlet

	// For each live class: the outlets that wait, their bytes, and the cost of what has been sent.
	rings [History]ring
	bytes [History]int
	spent [History]int64
	// clock is the greatest cost at which a class has begun a packet. A class that has rested starts from it.
	clock int64

	// While it has live frames, the channel is active and takes turns with the others.
	active bool
	behind *Queue
	credit int
	usage  usage
	closed bool
}

// Send implements Sender.
func (q *Queue) Send(now mono.Time, to *mesh.Peer, terms Terms, data []byte) {
	if to.Gone() { // its slot may be another's by now
		return
	}
	slot := q.links.At(to)
	if *slot == nil {
		*slot = q.open(to, netip.AddrPort{})
	}
	q.add(now, *slot, terms, data)
}

// Post implements Sender.
func (q *Queue) Post(now mono.Time, to netip.AddrPort, terms Terms, data []byte) {
	o := q.letters[to]
	if o == nil {
		if q.letters == nil {
			q.letters = map[netip.AddrPort]*outlet{}
		}
		o = q.open(nil, to)
		q.letters[to] = o
	}
	q.add(now, o, terms, data)
}

// Withdraw implements Sender.
func (q *Queue) Withdraw(to *mesh.Peer, key uint64) {
	o := *q.links.At(to)
	if o == nil || o.peer != to {
		return
	}
	list, before, f := o.withKey(key)
	if f != nil {
		q.remove(o, list, before, f)
		f.free()
		q.settle(o)
	}
}

// Wait implements Sender.
func (q *Queue) Wait(now mono.Time, class Class) time.Duration {
	s := q.scheduler
	if class == History {
		ahead := s.historyBytes + min(s.liveBytes, int(float64(s.historyBytes)/historyShare))
		return max(waitFor(now, s.uplink.bucket, s.pace(), ahead), waitFor(now, s.wary, s.waryPace(now), s.historyBytes))
	}
	ahead, own := 0, 0
	for c, bytes := range q.bytes {
		if own += bytes; Class(c) <= class {
			ahead += bytes
		}
	}
	rivals := s.activeCount
	if q.active {
		rivals--
	}
	ahead += min(s.liveBytes-own, (ahead+mesh.MaxPayload)*rivals)
	return max(waitFor(now, s.uplink.bucket, s.pace(), ahead), q.heldWait(now, class))
}

// heldWait returns how long a frame of a class would wait for the path to the neighbour that takes it soonest.
// So one slow neighbour slows no sender, but a sender all of whose paths are full does slow down.
func (q *Queue) heldWait(now mono.Time, class Class) time.Duration {
	var least time.Duration
	for i, p := range q.wire.Peers() {
		o, path := *q.links.At(p), q.scheduler.paths[p]
		if o == nil || path == nil || class == Control {
			return 0
		}
		ahead := 0
		for _, list := range o.lists[:class+1] {
			ahead += list.bytes
		}
		if wait := waitFor(now, path.bucket, path.pace(), ahead); i == 0 || wait < least {
			least = wait
		}
	}
	return least
}

// Uplink implements Sender.
func (q *Queue) Uplink() Uplink {
	s := q.scheduler
	rate := s.pace().Rate
	return Uplink{Rate: rate, Share: s.usage.share(rate, q.usage), Proven: s.uplink.proven, Limited: s.uplink.knee > 0, Metered: s.metered}
}

// Probe implements Sender.
func (q *Queue) Probe(now mono.Time, rate float64) { q.scheduler.probe(now, q, rate) }

// Up takes a new link. Once there are enough, the node finds out whether its uplink carries the allowance, so that
// its first burst does not overflow a thin one.
func (q *Queue) Up(now mono.Time) {
	if len(q.wire.Peers()) > witnesses {
		q.Probe(now, Allowance)
	}
}

// Down drops what waits for a link that has gone.
func (q *Queue) Down(p *mesh.Peer) {
	delete(q.scheduler.paths, p)
	if o := *q.links.At(p); o != nil && o.peer == p {
		q.links.Reset(p)
		q.empty(o)
	}
}

// Close drops all that waits, for a channel that has been left.
func (q *Queue) Close() {
	q.closed = true
	for _, p := range q.wire.Peers() {
		q.Down(p)
	}
	for _, o := range q.letters {
		q.empty(o)
	}
}

func (q *Queue) open(peer *mesh.Peer, addr netip.AddrPort) *outlet {
	o := outlets.Get().(*outlet)
	*o = outlet{queue: q, peer: peer, addr: addr, lastBorn: mono.LongAgo}
	q.scheduler.outlets++
	return o
}

func (q *Queue) add(now mono.Time, o *outlet, terms Terms, data []byte) {
	s := q.scheduler
	if q.closed || !s.admits(o, terms.Class) {
		s.dropped++
		q.settle(o)
		return
	}
	if o.lastBorn != now {
		o.lastBorn, o.lastTurn = now, 0
	} else if terms.Apart {
		o.lastTurn++
	}
	f := framePool(len(data)).Get().(*frame)
	*f = frame{
		data: append(f.data[:0], data...), born: now, turn: o.lastTurn, class: terms.Class,
		expires: now.Add(terms.Life), due: now.Add(min(terms.Linger, terms.Life)), key: terms.Key, cargo: terms.Cargo,
	}
	if terms.Class == Publish || terms.Heavy { // a relay bounds its own grants
		s.usage.publish(now, len(data))
	}
	q.place(now, o, f)
}

// place puts f at the end of its list, or in the place of the frame that it replaces, so that a frame that is
// often replaced still gets its turn.
func (q *Queue) place(now mono.Time, o *outlet, f *frame) {
	var oldList Class
	var before, old *frame
	if f.key != 0 {
		if oldList, before, old = o.withKey(f.key); old != nil {
			f.due = min(f.due, old.due)
			q.remove(o, oldList, before, old)
			old.free()
		}
	}
	list := f.class
	if f.due > now {
		list = lingering
	}
	if old == nil || oldList != list {
		before = o.lists[list].tail
	}
	q.insert(o, list, before, f)
	if list == lingering || old != nil {
		q.settle(o)
	}
}

func (q *Queue) insert(o *outlet, list Class, before, f *frame) {
	o.lists[list].insert(before, f)
	if q.scheduler.bytes += len(f.data); o.ready(list) {
		q.count(list, len(f.data))
		q.enrol(o, list)
	}
}

func (q *Queue) remove(o *outlet, list Class, before, f *frame) {
	o.lists[list].remove(before, f)
	if q.scheduler.bytes -= len(f.data); o.ready(list) {
		q.count(list, -len(f.data))
	}
}

// count adds to the bytes that compete for the uplink.
func (q *Queue) count(class Class, bytes int) {
	if class == History {
		q.scheduler.historyBytes += bytes
		return
	}
	q.bytes[class] += bytes
	q.scheduler.liveBytes += bytes
}

// enrol gives o a turn in a class, if it has frames for one.
func (q *Queue) enrol(o *outlet, class Class) {
	switch {
	case o.ringed[class] || o.lists[class].head == nil || !o.ready(class):
	case class == History:
		q.scheduler.history.push(o, class)
	default:
		if q.rings[class].head == nil {
			q.spent[class] = max(q.spent[class], q.clock)
		}
		q.rings[class].push(o, class)
		q.scheduler.activate(q)
	}
}

// nextClass returns the live class whose turn it is. If all that waits may leave at once, that is the first.
func (q *Queue) nextClass(allFits bool) (class Class, ok bool) {
	for c := range q.rings {
		if q.rings[c].head != nil && (!ok || !allFits && q.spent[c]+cost[c]*mesh.MaxPayload < q.spent[class]+cost[class]*mesh.MaxPayload) {
			class, ok = Class(c), true
		}
	}
	return class, ok
}

// hold keeps all but o's Control frames back until a time. Zero releases them.
func (q *Queue) hold(o *outlet, until mono.Time) {
	was := o.heldUntil != 0
	if o.heldUntil = until; was == (until != 0) {
		return
	}
	for class := Control + 1; class < lingering; class++ {
		if was {
			q.count(class, o.lists[class].bytes)
			q.enrol(o, class)
		} else {
			q.count(class, -o.lists[class].bytes)
		}
	}
}

// wake ends a hold or a frame's lingering, whichever is due.
func (q *Queue) wake(now mono.Time, o *outlet) {
	if o.heldUntil <= now {
		q.hold(o, 0)
	}
	for before, f := (*frame)(nil), o.lists[lingering].head; f != nil; {
		next := f.next
		if f.due <= now {
			q.remove(o, lingering, before, f)
			q.insert(o, f.class, o.lists[f.class].tail, f)
		} else {
			before = f
		}
		f = next
	}
	q.settle(o)
}

func (q *Queue) empty(o *outlet) {
	for list := range o.lists {
		for f := o.lists[list].head; f != nil; f = o.lists[list].head {
			q.remove(o, Class(list), nil, f)
			f.free()
		}
	}
	o.heldUntil = 0
	q.settle(o)
}

// settle sets o's timer after a change, and gives o up if nothing refers to it any more.
func (q *Queue) settle(o *outlet) {
	s, due := q.scheduler, mono.Never
	if o.heldUntil != 0 {
		due = o.heldUntil
	}
	for f := o.lists[lingering].head; f != nil; f = f.next {
		due = min(due, f.due)
	}
	switch o.due = due; {
	case due != mono.Never && o.timer == 0:
		heap.Push(&s.timers, o)
	case due != mono.Never:
		heap.Fix(&s.timers, o.timer-1)
	case o.timer != 0:
		heap.Remove(&s.timers, o.timer-1)
	}
	if o.timer != 0 || o.ringed != [lingering]bool{} {
		return
	}
	if o.peer == nil {
		delete(q.letters, o.addr)
	} else if *q.links.At(o.peer) == o {
		q.links.Reset(o.peer)
	}
	s.outlets--
	outlets.Put(o)
}
