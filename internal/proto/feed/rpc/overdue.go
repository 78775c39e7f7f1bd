package rpc

import (
	"cmp"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/net/session"
)

// Keepers that are dead keep nothing new, so a member may then take its neighbours' silence for no news. But if the keepers answer and
// still do not bring it up to date, its line is probably full. What the neighbours send is then held up too.

// overdueAfter is how long keepers that answer may take to assure a member.
const overdueAfter = 10 * time.Second

// waitingForWord is the state of that.
type waitingForWord struct {
	// Since unassuredAt, unless that is 0, the member has relied on keepers that have not assured it. Two last answered at aliveAt.
	unassuredAt, aliveAt mono.Time
	// keepersWork is true if they have lately done so, and packets from keepers still arrive. On a full line sessions often seem dead for a while.
	keepersWork bool
}

// Overdue reports whether keepers that work have long failed to assure the member. It may be called on nil.
func (v *Client) Overdue() bool {
	return v != nil && v.unassuredAt != 0 && v.aliveAt.Sub(v.unassuredAt) >= overdueAfter
}

func (v *Client) tickOverdue(now mono.Time) {
	alive := 0
	for seat, keeper := range v.keepers {
		alive += int(flag(v.Sessions.Connected(session.Server(keeper)) && !v.failing(seat)))
	}
	if alive >= fleet.Quorum {
		v.aliveAt = now
	}
	lately := v.aliveAt != 0 && now.Sub(v.aliveAt) < overdueAfter
	v.keepersWork = lately && (v.aliveAt == now || v.Sessions.Silence(now) < time.Second)
	if !lately || v.Assured() || v.Idle() || len(v.rounds) > 0 && v.rounds[0].undecidable(&v.channelCaller) {
		v.unassuredAt = 0
	} else {
		v.unassuredAt = cmp.Or(v.unassuredAt, now)
	}
	if v.unassuredAt != 0 {
		v.tickBy(now.Add(overdueAfter / 4))
	}
}

// undecidable reports whether the keepers refuse, or all that work have replied and no two agree.
func (p *poll) undecidable(g *channelCaller) bool {
	for seat, v := range p.voters {
		if v.againAt == 0 && !g.failing(seat) {
			return p.refusal() != 0
		}
	}
	return !p.answered() && p.willing(g) >= fleet.Quorum || p.refusal() != 0
}
