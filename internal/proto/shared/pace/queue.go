package pace

import (
	"cmp"
	"net/netip"
	"slices"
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
	// clock is the virtual time of weighted fair queueing: the greatest spent at which a class has begun a packet.
	// A class that was idle starts from it, and so cannot save up a share.
	clock int64

	// While it has live frames, the channel is active and takes turns with the others.
	active bool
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
	if list, at := o.withKey(key); at >= 0 {
		q.remove(o, list, at).free()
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
	if class == Publish && q.exempt() {
		return q.heldWait(now, class)
	}
	ahead, own := 0, 0
	for c, bytes := range q.bytes {
		if own += bytes; Class(c) <= class {
			ahead += bytes
		}
	}
	rivals := len(s.active)
	if q.active {
		rivals--
	}
	ahead += min(s.liveBytes-own, (ahead+mesh.MaxPayload)*rivals)
	return max(waitFor(now, s.uplink.bucket, s.pace(), ahead), q.heldWait(now, class))
}

// exempt reports whether first copies go at once, on credit, so that a typed message does not wait behind a newcomer's
// listing or a train. They do while they are few, and no queue has shown the uplink's limit. In a larger channel many
// authors would do so together.
func (q *Queue) exempt() bool {
	const fewLinks = 4
	return len(q.wire.Peers()) <= fewLinks && q.scheduler.exempts()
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
	return Uplink{
		Rate: rate, Share: s.usage.share(rate, q.usage), Proven: s.uplink.proven, Used: s.usage.live.rate(s.usage.epoch) + s.usage.history.rate(s.usage.epoch),
		Limited: s.uplink.knee > 0, Metered: s.metered, Exempt: q.exempt(), Lag: s.Lag(),
	}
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
	*o = outlet{queue: q, peer: peer, addr: addr, lists: o.lists, lastBorn: mono.LongAgo} // the lists are empty, and keep their room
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
	// On a jammed link a small frame waits for others to share its packet, as in Nagle's algorithm.
	if o.peer != nil && len(data) < smallFrame && terms.Linger < o.peer.Jam()/2 {
		terms.Linger = o.peer.Jam() / 2
		terms.Life += terms.Linger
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
	if terms.Bulk && s.uplink.proven > Allowance {
		s.backlogFrom, s.backlogAt, s.backlogged = now.Add(-longBacklog), now, true
	}
	q.place(now, o, f)
}

// place puts f at the end of its list, or in the place of the frame that it replaces, so that a frame that is
// often replaced still gets its turn.
func (q *Queue) place(now mono.Time, o *outlet, f *frame) {
	oldList, at := f.class, -1
	if f.key != 0 {
		oldList, at = o.withKey(f.key)
	}
	replaces := at >= 0
	if replaces {
		old := q.remove(o, oldList, at)
		f.due = min(f.due, old.due)
		old.free()
	}
	list := f.class
	if f.due > now {
		list = lingering
	}
	if !replaces || oldList != list {
		at = len(o.lists[list].all)
	}
	q.insert(o, list, at, f)
	if list == lingering || replaces {
		q.settle(o)
	}
}

func (q *Queue) insert(o *outlet, list Class, at int, f *frame) {
	o.lists[list].all = slices.Insert(o.lists[list].all, at, f)
	q.resize(o, list, len(f.data))
	if o.ready(list) {
		q.enrol(o, list)
	}
}

func (q *Queue) remove(o *outlet, list Class, at int) *frame {
	f := o.lists[list].all[at]
	o.lists[list].all = slices.Delete(o.lists[list].all, at, at+1)
	q.resize(o, list, -len(f.data))
	return f
}

// resize adds to the bytes of one list, and to the sums that include it.
func (q *Queue) resize(o *outlet, list Class, bytes int) {
	o.lists[list].bytes += bytes
	q.scheduler.bytes += bytes
	if o.ready(list) {
		q.count(list, bytes)
	}
}

// count adds to the bytes that compete for the uplink.
func (q *Queue) count(class Class, bytes int) {
	if class == History {
		q.scheduler.historyBytes += bytes
		return
	}
	if q.bytes[class] += bytes; class == Publish {
		q.scheduler.publishBytes += bytes
	}
	q.scheduler.liveBytes += bytes
}

// enrol gives o a turn in a class, if it has frames for one.
func (q *Queue) enrol(o *outlet, class Class) {
	switch {
	case o.ringed[class] || len(o.lists[class].all) == 0 || !o.ready(class):
	case class == History:
		q.scheduler.history.push(o, class)
	default:
		if q.rings[class].head == nil {
			q.spent[class] = max(q.spent[class], q.clock)
		}
		q.rings[class].push(o, class)
		if !q.active {
			q.active, q.scheduler.active = true, append(q.scheduler.active, q)
		}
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
			q.resume(o, class)
		} else {
			q.count(class, -o.lists[class].bytes)
		}
	}
}

// resume is enrol at the end of a hold. The class keeps up to one turn that it was owed. A full path takes only a packet or
// two between holds, so the first class would otherwise get them all.
func (q *Queue) resume(o *outlet, class Class) {
	if class == History {
		q.enrol(o, class)
		return
	}
	owed := max(q.spent[class], q.clock-cost[class]*mesh.MaxPayload)
	q.enrol(o, class)
	q.spent[class] = min(q.spent[class], owed)
}

// wake ends a hold or a frame's lingering, whichever is due.
func (q *Queue) wake(now mono.Time, o *outlet) {
	if o.heldUntil <= now {
		q.hold(o, 0)
	}
	for at := 0; at < len(o.lists[lingering].all); {
		if f := o.lists[lingering].all[at]; f.due <= now {
			q.insert(o, f.class, len(o.lists[f.class].all), q.remove(o, lingering, at))
		} else {
			at++
		}
	}
	q.settle(o)
}

func (q *Queue) empty(o *outlet) {
	for list := range o.lists {
		for _, f := range o.lists[list].all {
			q.resize(o, Class(list), -len(f.data))
			f.free()
		}
		o.lists[list].all = nil
	}
	o.heldUntil = 0
	q.settle(o)
}

// settle sets o's timer after a change. If o has no timer and is in no ring, it is empty and goes back to the pool.
func (q *Queue) settle(o *outlet) {
	s := q.scheduler
	o.due = cmp.Or(o.heldUntil, mono.Never)
	for _, f := range o.lists[lingering].all {
		o.due = min(o.due, f.due)
	}
	if o.due != mono.Never {
		s.timers.Set(o)
		return
	}
	s.timers.Remove(o)
	if o.ringed != [lingering]bool{} {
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
