package outbox

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/frame"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/mesh"
)

const (
	// Quorum is how many other folders must have had a message on disk.
	Quorum = 3
	// patience is how long further members are asked and dialled in vain, before fewer than Quorum will do.
	patience = 10 * time.Second
	// silentAfter is how many queries in a row go unanswered, which takes about patience, before the author looks for another
	// neighbour. It looks for up to mostWitnesses.
	silentAfter, mostWitnesses = 12, 24
	// fresh is how long a neighbour's receipt shows that it has not left the channel.
	fresh = 2 * time.Second
)

// answer is one neighbour's receipt for an entry.
type answer struct {
	from *mesh.Peer
	// mark is of its folder. Two links with one key and mark may be one folder before and after a restart.
	mark wire.FolderMark
	had  bool
}

// standing says whether messages wait for a neighbour's receipt. Any receipt makes the neighbour awaited again.
type standing uint8

const (
	awaited standing = iota
	// overdue is a neighbour that has already kept one message waiting for all of patience.
	overdue
	// leaving is a neighbour that has left the channel, and is linked only to send its own messages.
	leaving
)

// witness is one neighbour's part in confirming.
type witness struct {
	standing standing
	// asked is the newest message that it is being asked about, until due.
	asked wire.ID
	due   mono.Time
	tries int
	// answeredAt and others are of its last receipt.
	answeredAt mono.Time
	others     int
	// from is the height under which it must be asked about each message.
	from uint64
	// passed is the height of the latest message in the chain that it has answered for.
	passed uint64
	// lastQuery is what it last asked this member about.
	lastQuery wire.ID
}

func (e *entry) answeredBy(p *mesh.Peer) bool {
	return slices.ContainsFunc(e.answers, func(a answer) bool { return a.from == p })
}

func (e *entry) refusedBy(p *mesh.Peer) bool {
	return slices.ContainsFunc(e.answers, func(a answer) bool { return a.from == p && !a.had })
}

// add notes an answer, and reports whether it is news. A neighbour that could not vouch for e may do so later.
func (e *entry) add(now mono.Time, a answer) bool {
	switch at := slices.IndexFunc(e.answers, func(old answer) bool { return old.from == a.from }); {
	case at < 0:
		e.answers = append(e.answers, a)
	case a.had && !e.answers[at].had:
		e.answers[at] = a
	default:
		return false
	}
	if a.had && e.heldSince == 0 {
		e.heldSince = cmp.Or(now.Add(-e.heldFor), 1) // it may be before the clock began
	}
	return true
}

// refused reports whether some neighbours have answered for e, and none of them has had it.
func (e *entry) refused() bool { return len(e.answers) > 0 && e.folders() == 0 }

// folders counts the different folders that have had e.
func (e *entry) folders() (count int) {
	for i, a := range e.answers {
		same := func(b answer) bool { return b.had && b.from.Key == a.from.Key && b.mark == a.mark }
		if a.had && !slices.ContainsFunc(e.answers[:i], same) {
			count++
		}
	}
	return count
}

// Up notes a new neighbour, which is the last of peers.
func (o *Outbox) Up(now mono.Time, peers []*mesh.Peer) {
	*o.linkedAt.At(peers[len(peers)-1]) = now
	if len(peers) == 1 {
		o.dialledSince = now
	}
	if o.logged+len(o.apart) > 0 {
		o.due = now
	}
}

// Down forgets a neighbour with its receipts, since it may come back with an older disk.
func (o *Outbox) Down(now mono.Time, p *mesh.Peer) {
	o.witnesses.Reset(p)
	o.linkedAt.Reset(p)
	o.owed = slices.DeleteFunc(o.owed, func(d debt) bool { return d.to == p })
	o.dialledSince = now
	o.withdraw(now, p)
}

// withdraw drops p's receipts. The wait of an entry that nobody holds any more pauses until the next receipt, so
// that it adds up over short links.
func (o *Outbox) withdraw(now mono.Time, p *mesh.Peer) {
	for e := range o.awaiting {
		e.answers = slices.DeleteFunc(e.answers, func(a answer) bool { return a.from == p })
		if e.folders() == 0 && e.heldSince != 0 {
			e.heldFor, e.heldSince = now.Sub(e.heldSince), 0
		}
		o.due = now
	}
}

// awaiting yields the entries that wait for receipts, the chain first.
func (o *Outbox) awaiting(yield func(*entry) bool) {
	for _, list := range [...][]*entry{o.chain[:o.logged], o.apart} {
		for _, e := range list {
			if e.logged && !yield(e) {
				return
			}
		}
	}
}

// Receipt takes a neighbour's word on an entry. One that has had a message has had all before it in the chain,
// as far down as it has given nothing up.
func (o *Outbox) Receipt(now mono.Time, from *mesh.Peer, receipt frame.Receipt) {
	w := o.witnesses.At(from)
	w.others = receipt.Others
	if receipt.Leaving {
		w.standing = leaving
		o.withdraw(now, from)
		return
	}
	w.standing, w.answeredAt, w.tries, o.due = awaited, now, 0, now
	e := o.find(receipt.ID)
	if e == nil || !e.logged {
		return
	}
	if !receipt.Skipped && (e.refusedBy(from) || e.reopened && !e.answeredBy(from)) { // it has arrived there late, and others may have too
		o.retryAt, o.retryGap = min(o.retryAt, now.Add(patience)), patience
		o.reopenAround(e, from)
	}
	w.from = max(w.from, receipt.From)
	word := answer{from, receipt.Mark, !receipt.Skipped}
	if !e.add(now, word) || e.apart {
		return
	}
	w.passed = max(w.passed, e.id.Height)
	if receipt.Skipped {
		w.from = max(w.from, e.id.Height)
		return
	}
	at, _ := o.search(e.id)
	if e.id.Height < receipt.From && at > 0 && o.chain[at-1].refusedBy(from) { // it may have fetched both since it refused that one
		o.ask(now, from, []wire.ID{o.chain[at-1].id}, false)
	}
	for _, earlier := range slices.Backward(o.chain[:at]) {
		if earlier.id.Height < receipt.From || !earlier.add(now, word) {
			return
		}
	}
}

// reopenAround drops p's refusals of the messages next to one that has reached it late, so that it is asked again. Such
// messages come in runs, and a round of retries through thousands takes minutes. Each further receipt widens the search.
func (o *Outbox) reopenAround(e *entry, p *mesh.Peer) {
	at, _ := o.search(e.id)
	for _, near := range slices.Concat(o.chain[max(0, at-maxQueries):min(len(o.chain), at+1+maxQueries)], o.apart) {
		near.reopened = near.reopened || near.refusedBy(p)
		near.answers = slices.DeleteFunc(near.answers, func(a answer) bool { return a.from == p && !a.had })
	}
}

// Witnesses returns how many neighbours the outbox has use for: a quorum, besides those that it does not wait for. If none
// gives receipts it wants more than it has, since all may be stuck while a member further away has the messages.
// So it does if they have refused the oldest message, which they may all have skipped as history.
func (o *Outbox) Witnesses(peers []*mesh.Peer) int {
	if o.Unconfirmed() == 0 {
		return 0
	}
	count, answering := Quorum, false
	for _, p := range peers {
		if w := o.witnesses.At(p); w.standing != awaited {
			count++
		} else {
			answering = answering || w.tries < silentAfter
		}
	}
	if !answering || o.logged > 0 && o.chain[0].refused() && o.chain[0].waitedOut {
		return max(count, min(len(peers)+2, mostWitnesses))
	}
	return count
}

// Deadline returns when Tick is next due.
func (o *Outbox) Deadline() mono.Time { return o.due }

// Confirmed is what one Tick has confirmed or removed.
type Confirmed struct {
	// Messages and Pins are confirmed, and have left the outbox.
	Messages, Pins []wire.ID
	// Early holds the messages that are confirmed, and stay until the log has them. A later Tick returns each in Logged.
	Early, Logged []wire.ID
	// Outrun holds those of the messages for which a neighbour was waited for in vain. It may still be fetching them.
	Outrun []wire.ID
	// Held, unless nil, is to be stored for the next run's Resume.
	Held *folder.Held
}

// Tick removes and returns what is confirmed, and asks about the rest. Unreached says that the member is
// dialling others that it knows.
func (o *Outbox) Tick(now mono.Time, peers []*mesh.Peer, unreached bool) (done Confirmed) {
	if o.due > now {
		return done
	}
	o.due = mono.Never
	o.noteNeed(now)
	dialUntil := o.dialUntil(peers, unreached)
	take := func(e *entry) bool {
		switch {
		case e.bundle == nil && !e.returned && (e.folders() > 0 || e.refused() && !o.awaited(e, peers)):
			done.Pins = append(done.Pins, e.id)
		case e.confirmed && e.logged:
			done.Logged = append(done.Logged, e.id)
			o.uncount(e)
		case e.kept && e.logged || e.folders() >= Quorum || e.folders() > 0 && o.settleForFewer(now, e, peers, dialUntil):
			done.Messages = append(done.Messages, e.id)
			o.uncount(e)
			if !e.kept && e.folders() < Quorum && o.markOverdue(now, e, peers) {
				done.Outrun = append(done.Outrun, e.id)
			}
		default:
			done.Pins = o.appendStranded(done.Pins, e, peers)
			return false
		}
		return true
	}
	// Messages are confirmed in order, but one that the neighbours refuse holds up no other.
	var refused []*entry
	looked := 0
	for ; looked < o.logged; looked++ {
		if e := o.chain[looked]; e.refused() && !e.confirmed {
			refused = append(refused, e)
			o.noteRefused(now, e, dialUntil)
			done.Pins = o.appendStranded(done.Pins, e, peers)
		} else if !take(e) {
			break
		}
	}
	gone := looked - len(refused)
	clear(o.chain[:gone])
	copy(o.chain[gone:], refused)
	o.chain, o.logged = o.chain[gone:], o.logged-gone
	o.apart = slices.DeleteFunc(o.apart, take)
	done.Early = o.confirmEarly(now)
	o.retryRefused(now, refused, peers)
	if o.logged+len(o.apart) > 0 {
		o.query(now, peers)
	}
	done.Held = o.noteHeld(now)
	return done
}

// noteRefused calls a message stranded only once the members that are being dialled have had their time to take it.
func (o *Outbox) noteRefused(now mono.Time, e *entry, dialUntil mono.Time) {
	e.refusedSince = cmp.Or(e.refusedSince, now)
	until := min(dialUntil, e.refusedSince.Add(patience))
	if e.waitedOut = now >= until; !e.waitedOut {
		o.due = min(o.due, until)
	}
}

// appendStranded ends the pin on a message that all have refused, as it would end on any other bundle. The message stays.
func (o *Outbox) appendStranded(pins []wire.ID, e *entry, peers []*mesh.Peer) []wire.ID {
	if e.pinned && e.refused() && !o.awaited(e, peers) {
		e.pinned, pins = false, append(pins, e.id)
	}
	return pins
}

func (o *Outbox) noteNeed(now mono.Time) {
	if o.messages == 0 {
		return
	}
	if now.Sub(o.neededAt) > patience {
		o.neededSince = now
	}
	o.neededAt = now
}

// dialUntil returns until when messages wait for links to further members, known here or to a neighbour. Time in which
// nobody was dialled does not count as time spent dialling in vain.
func (o *Outbox) dialUntil(peers []*mesh.Peer, unreached bool) mono.Time {
	others := len(peers) + o.log.Absent()
	for _, p := range peers {
		others = max(others, o.witnesses.At(p).others)
	}
	switch {
	case !unreached && others == len(peers):
		return mono.LongAgo
	case o.log.Seeking(others):
		return o.dialledSince.Add(patience)
	}
	return max(o.dialledSince, o.neededSince).Add(patience)
}

// awaited reports whether a neighbour that is worth waiting for has yet to answer for e.
func (o *Outbox) awaited(e *entry, peers []*mesh.Peer) bool {
	return slices.ContainsFunc(peers, func(p *mesh.Peer) bool { return o.witnesses.At(p).standing == awaited && !e.answeredBy(p) })
}

// settleForFewer decides whether e is confirmed with fewer than Quorum receipts, and otherwise plans the next look.
// Nothing that a neighbour does or says extends the wait beyond patience from the first receipt.
func (o *Outbox) settleForFewer(now mono.Time, e *entry, peers []*mesh.Peer, dialUntil mono.Time) bool {
	until := e.heldSince.Add(patience)
	if !o.awaited(e, peers) && (dialUntil != mono.LongAgo || o.knowsAll(peers)) {
		until = min(until, dialUntil)
	}
	// A holder may have left since its receipt, with its goodbye lost. So one of them must have answered lately.
	stale := o.lastReceipt(e).Add(fresh)
	if stale <= now {
		o.askAgain(now, e)
		return false
	}
	if now < until {
		o.due = min(o.due, until, stale)
		return false
	}
	return true
}

// knowsAll reports whether neighbours that know no more members than this one has links also know no other ones. A receipt
// only counts them, and two neighbours that each know two may be of a trio, a ring or a row.
func (o *Outbox) knowsAll(peers []*mesh.Peer) bool {
	return !slices.ContainsFunc(peers, func(p *mesh.Peer) bool { return o.witnesses.At(p).others > 1 }) || o.log.KnowsMemberLists()
}

// MemberListHeard notes that a neighbour has sent its member list.
func (o *Outbox) MemberListHeard(now mono.Time) {
	if o.messages > 0 {
		o.due = now
	}
}

// markOverdue reports whether any awaited neighbours have not answered for e. It stops waiting for those that have had
// all of patience to do so. One that has just linked has kept nobody waiting.
func (o *Outbox) markOverdue(now mono.Time, e *entry, peers []*mesh.Peer) (outrun bool) {
	for _, p := range peers {
		if w := o.witnesses.At(p); w.standing == awaited && !e.answeredBy(p) {
			if outrun = true; now.Sub(*o.linkedAt.At(p)) >= patience {
				w.standing = overdue
			}
		}
	}
	return outrun
}

// lastReceipt returns when a holder of e last gave a receipt, for any message.
func (o *Outbox) lastReceipt(e *entry) mono.Time {
	last := mono.LongAgo
	for _, a := range e.answers {
		if a.had {
			last = max(last, o.witnesses.At(a.from).answeredAt)
		}
	}
	return last
}
