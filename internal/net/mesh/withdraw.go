package mesh

import (
	"net/netip"
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/introducer"
)

// withdrawals is how many copies of a Withdraw go out at first. That of a pause is not answered, and a program may exit
// as soon as it has left a channel.
const withdrawals = 3

// deletion is a Withdraw of a member that has left, which is repeated until the introducer answers.
type deletion struct {
	introducer.Withdraw
	at           netip.AddrPort
	since, dueAt mono.Time
}

// withdraw tells the introducers that the group is off. They hear the node's keep-alives for its other groups, and would
// go on naming this member in place of those that are awake.
func (g *Group) withdraw() {
	g.rendezvous.voidHeadcount()
	for _, v := range g.rendezvous.visits {
		if v.rank != 0 && v.unanswered == 0 { // an open request is repeated with its nonce
			g.node.sendWithdraw(v.addr, introducer.Withdraw{Member: g.id, Nonce: v.nonce}, withdrawals)
		}
	}
}

// unlist has the introducers forget this member, since a recovery would wait for it as for one that is only off.
func (g *Group) unlist(now mono.Time) {
	n := g.node
	for _, v := range g.rendezvous.visits {
		// The introducer has the nonce of the last answer, or that of a request whose answer is still out.
		for _, nonce := range slices.Compact([]uint64{v.answeredNonce, v.nonce}) {
			if nonce != 0 {
				d := deletion{introducer.Withdraw{Member: g.id, Nonce: nonce, Deleted: true}, v.addr, now, now.Add(time.Second)}
				n.sendWithdraw(d.at, d.Withdraw, withdrawals)
				n.deletions, n.deadline = append(n.deletions, d), min(n.deadline, d.dueAt)
			}
		}
	}
}

func (n *Node) sendWithdraw(to netip.AddrPort, w introducer.Withdraw, copies int) {
	if n.asleep {
		return
	}
	for range copies {
		n.emit(route{addr: to}, w.Append(n.begin(route{}, 0)))
	}
}

// repeatDeletions sends those that are due, ever more rarely, and returns when the next is. It gives up once the
// registration has expired by itself.
func (n *Node) repeatDeletions(now mono.Time) mono.Time {
	n.deletions = slices.DeleteFunc(n.deletions, func(d deletion) bool { return now.Sub(d.since) > introducer.MemberLife })
	next := mono.Never
	for i := range n.deletions {
		d := &n.deletions[i]
		if now >= d.dueAt {
			n.sendWithdraw(d.at, d.Withdraw, 1)
			d.dueAt = n.withKeepAlive(now, max(now.Sub(d.since)/2, time.Second))
		}
		next = min(next, d.dueAt)
	}
	return next
}

func (n *Node) receiveDeleted(packet []byte) {
	if nonce, err := introducer.ParseDeleted(packet); err == nil {
		n.deletions = slices.DeleteFunc(n.deletions, func(d deletion) bool { return d.Nonce == nonce })
	}
}
