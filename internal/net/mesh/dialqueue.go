package mesh

import (
	"net/netip"
	"slices"
	"sort"
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/link"
)

const (
	// leastOpening is how many groups may always seek their first link at once. Each link brings a kilobyte or more.
	leastOpening = 8
	// A turn counts as at least shortestTurn long, since a busy process answers in bursts.
	shortestTurn = 50 * time.Millisecond
)

// dialQueue has the groups of a node that starts or wakes take turns at dialling, so that the answers do not overflow
// its line. As many may dial as have been answered in the last two round trips. That doubles until the line is full.
type dialQueue struct {
	// waiting is in order of rank. A group's rank counts those before it in this rush that seek the same node, so that a
	// friend's channel does not wait behind a server's hundred.
	waiting []*Group
	ranks   map[*Group]int
	sought  map[netip.AddrPort]int
	opening []dialTurn // oldest first
	ended   flow.Meter
	// quickest is the shortest turn of this rush that was answered.
	quickest time.Duration
}

type dialTurn struct {
	group *Group
	began mono.Time
}

func (t dialTurn) answered() bool {
	v := t.group.rendezvous.guide()
	return len(t.group.peers) > 0 || v != nil && v.sentAt >= t.began && v.unanswered == 0
}

// dialBudget bounds the dials of all a node's groups together. The zero value allows any number.
type dialBudget struct {
	limit  flow.Limit
	bucket flow.Bucket
}

// LimitDials is for a server that members dial by themselves. Those to the addresses in Seeds are not counted.
func (n *Node) LimitDials(limit flow.Limit) { n.dialBudget.limit = limit }

func (b *dialBudget) allows(now mono.Time, c link.Contact) bool {
	return b.limit == flow.Limit{} || c.ID == 0 || b.bucket.Take(now, b.limit, 1)
}

// startsAfresh reports whether the group's next tick would try every way into the channel.
func (g *Group) startsAfresh() bool { return g.lost.all && len(g.peers)+len(g.pending) == 0 }

// tickInTurn ticks a group that is due, unless it must wait for others.
func (n *Node) tickInTurn(now mono.Time, g *Group) {
	if !g.startsAfresh() {
		g.tick(now)
	} else if _, queued := n.dials.ranks[g]; !queued {
		n.dials.add(g)
	}
}

func (q *dialQueue) add(g *Group) {
	if q.ranks == nil {
		*q = dialQueue{ranks: map[*Group]int{}, sought: map[netip.AddrPort]int{}, quickest: openingLife}
	}
	var latest netip.AddrPort
	if lost := g.lost.entries; len(lost) > 0 {
		latest = lost[len(lost)-1].Addr
	}
	q.sought[latest]++
	if q.ranks[g] = q.sought[latest]; g.needed > 0 { // it has something to send
		q.ranks[g] = 0
	}
	at := sort.Search(len(q.waiting), func(i int) bool { return q.ranks[q.waiting[i]] > q.ranks[g] })
	q.waiting = slices.Insert(q.waiting, at, g)
}

// serveDials lets the next groups dial, and returns when it must be called again.
func (n *Node) serveDials(now mono.Time) mono.Time {
	q, patience := &n.dials, n.atPace(helloEvery)
	q.opening = slices.DeleteFunc(q.opening, func(turn dialTurn) bool {
		answered, took := turn.answered(), now.Sub(turn.began)
		if answered {
			q.quickest = min(q.quickest, max(took, shortestTurn))
		}
		// Silence makes room for more only if the line is idle. Otherwise the answer may have found no room.
		if answered || took >= patience && n.heard < turn.began {
			q.ended.Add(now, 2*q.quickest, 1)
		}
		return answered || took >= patience
	})
	for len(q.waiting) > 0 {
		if len(q.opening) >= max(leastOpening, int(q.ended.Count(now, 2*q.quickest))) {
			return q.opening[0].began.Add(patience)
		}
		g := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		if delete(q.ranks, g); g.left || g.asleep {
			continue
		}
		if g.tick(now); len(g.pending)+len(g.rendezvous.visits) > 0 { // one with nobody to ask waits for no answer
			q.opening = append(q.opening, dialTurn{g, now})
		}
	}
	if len(q.opening) == 0 {
		*q = dialQueue{}
	}
	return mono.Never
}
