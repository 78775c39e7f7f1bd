package mesh

import (
	"bytes"
	"cmp"
	"slices"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/net/link"
)

// Answering a hello takes a signature, its check and a key exchange, which take about 100 µs. When a crowd joins, that
// would be 7% of a keeper's work under its lock. So a server has it done as a job.

// maxProving bounds those jobs. It is about a tenth of a second of one core.
const maxProving = 512

// answer proves a hello that the group would take, and welcomes it.
func (g *Group) answer(now mono.Time, from route, id link.MemberID, hello []byte, opened *link.Hello) {
	n, p := g.node, g.newPeer(now, proving, from, id)
	g.meet(p, &opened.Greeting)
	p.opening.hello, p.opening.purpose = bytes.Clone(hello), opened.Purpose
	opened.DrawAhead()
	own, key := g.greeting(p), n.private
	var session link.Session
	var welcome []byte
	var ok bool
	n.proving++
	n.run(now, offload.Job{
		Run: func() {
			if proved, genuine := opened.Prove(); genuine {
				session, welcome, ok = proved.Welcome(key, own)
			}
		},
		Done: func(now mono.Time) {
			switch n.proving--; {
			case p.phase != proving: // it has been given up meanwhile
			case !ok:
				g.abandon(p)
			default:
				p.session, p.opening.welcome = session, welcome
				g.welcome(now, p, &opened.Greeting)
			}
		},
	})
}

// run does a job at once, unless the node has a queue for them.
func (n *Node) run(now mono.Time, job offload.Job) {
	if n.Jobs != nil {
		n.Jobs.Start(job)
		return
	}
	job.Run()
	job.Done(now)
}

func (g *Group) welcome(now mono.Time, p *Peer, theirs *link.Greeting) {
	if g.countPending(answered) >= maxAnswered {
		g.abandon(g.pending[slices.IndexFunc(g.pending, func(p *Peer) bool { return p.phase == answered })])
	}
	p.phase = answered
	p.timing.Guess(cmp.Or(g.node.rtt, helloEvery))
	if !p.Relayed {
		g.node.observeHello(now, p, theirs)
	}
	g.send(p.route(), p.id, p.opening.welcome)
	g.yield(p)
}
