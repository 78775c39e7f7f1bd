package mesh

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/link"
)

// A member may have joined that only an introducer has heard of. So whoever is about to act on knowing all members first
// takes a headcount: it asks each introducer for a roster. Only an answer ends that, and it holds for a moment.

const (
	// headcountLife is how long a headcount holds, and how long its answers may be on their way.
	headcountLife = 3 * time.Second
	// headcountGrace is how long the other introducers get once one has answered.
	headcountGrace = time.Second
	// relistTime is how long the members that are awake take to register with an introducer that has restarted.
	relistTime = maxPause + 20*time.Second
)

type headcount struct {
	running bool
	beganAt mono.Time
	// endsAt is mono.Never until an introducer has answered.
	endsAt, holdsUntil mono.Time
	ended              func()
	// relistedAt is when the last introducer to restart has its members back.
	relistedAt mono.Time
}

// Headcount reports whether Registered is up to date. If not, it has the introducers asked, and calls ended once they have answered.
func (g *Group) Headcount(now mono.Time, ended func()) bool {
	r := &g.rendezvous
	if !r.hasIntroducers || now < r.headcount.holdsUntil {
		return true
	}
	if !r.headcount.running && !g.asleep && !g.node.asleep {
		r.headcount.running, r.headcount.beganAt, r.headcount.endsAt, r.headcount.ended = true, now, mono.Never, ended
		for i := range r.visits {
			r.visits[i].counted = false
		}
		g.HastenHeadcount(now)
	}
	return false
}

// JustListed reports whether each introducer has just sent a roster anyway, as at a join. That can save a headcount.
func (g *Group) JustListed(now mono.Time) bool {
	visits := g.rendezvous.visits
	return len(visits) > 0 && !slices.ContainsFunc(visits, func(v visit) bool { return now >= v.freshUntil })
}

// TakingHeadcount reports whether one is under way.
func (g *Group) TakingHeadcount() bool { return g.rendezvous.headcount.running }

// Relisting reports whether an introducer has restarted so lately that its rosters may lack members that are awake.
func (g *Group) Relisting(now mono.Time) bool { return now < g.rendezvous.headcount.relistedAt }

// Registered returns the other members in each introducer's last roster, silent or not, unless they are known to be gone.
func (g *Group) Registered() (contacts []link.Contact) {
	for _, v := range g.rendezvous.visits {
		contacts = append(contacts, v.named...)
	}
	return slices.DeleteFunc(contacts, func(c link.Contact) bool {
		return c.ID == g.id || slices.Contains(g.lost.left, c.ID) || g.superseded(c)
	})
}

// voidHeadcount is for a group that goes off the network, or whose clock has missed some time.
func (r *rendezvous) voidHeadcount() {
	r.headcount.running, r.headcount.holdsUntil = false, 0
	for i := range r.visits {
		r.visits[i].freshUntil, r.visits[i].bulletins.freshUntil = 0, 0
	}
}

// headcountAwaits reports whether a roster from that introducer is wanted.
func (g *Group) headcountAwaits(v *visit) bool {
	return g.rendezvous.headcount.running && !v.counted && g.registersWith(v)
}

// HastenHeadcount ends the pauses that an outage has left, and reports whether any introducer has yet to answer.
func (g *Group) HastenHeadcount(now mono.Time) (awaits bool) {
	for i := range g.rendezvous.visits {
		if v := &g.rendezvous.visits[i]; g.headcountAwaits(v) {
			g.renew(now, v)
			awaits = true
		}
	}
	g.wake(now)
	return awaits
}

// countAnswer takes each answer to a registration, before the visit does.
func (g *Group) countAnswer(now mono.Time, v *visit, answer *introducer.Answer) {
	c := &g.rendezvous.headcount
	if v.rank != 0 && v.rank != answer.Rank && now < v.expiresAt {
		c.relistedAt = now.Add(relistTime)
	}
	if v.expiresAt = now.Add(introducer.MemberLife); !v.wantRoster {
		return
	}
	v.named, v.freshUntil = append(append(v.named[:0], answer.Seniors...), answer.Others...), v.askedAt.Add(headcountLife)
	if !c.running || v.askedAt < c.beganAt || now.Sub(v.askedAt) > g.node.atPace(headcountLife)+v.slowness {
		v.slowness = min(now.Sub(v.askedAt), openingLife)
		return
	}
	g.dropDeparted(answer.Departed)
	v.counted, v.slowness, c.endsAt = true, 0, min(c.endsAt, now.Add(g.node.atPace(headcountGrace)))
	if !g.HastenHeadcount(now) {
		c.endsAt = min(c.endsAt, now)
	}
}

// dropDeparted stops expecting members that an introducer has seen leave. A roster names any that joins again.
func (g *Group) dropDeparted(ids []link.MemberID) {
	before := len(g.lost.entries)
	g.lost.entries = slices.DeleteFunc(g.lost.entries, func(e lostEntry) bool { return slices.Contains(ids, e.ID) })
	g.changed = g.changed || len(g.lost.entries) < before
}

func (g *Group) tickHeadcount(now mono.Time) {
	if c := &g.rendezvous.headcount; c.running && g.due(now, c.endsAt) {
		c.running, c.holdsUntil = false, c.endsAt.Add(headcountLife)
		for i := range g.rendezvous.visits {
			if v := &g.rendezvous.visits[i]; !v.counted { // it would never say that they have left
				v.named, v.freshUntil = nil, 0
			}
		}
		c.ended()
	}
}
