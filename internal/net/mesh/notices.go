package mesh

import (
	"time"

	"kestrel.example/skein/internal/base/flow"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/net/introducer"
	"kestrel.example/skein/internal/net/link"
)

// bulletinLife is how long an introducer's answer serves instead of a new one.
const bulletinLife = time.Second

// promptNotices is how many notices leave at once. Further ones wait for a second, and only the last of them leaves.
var promptNotices = flow.Limit{Rate: 1, Burst: 4}

// NoticeHandler is a Handler that reads what other members have left at the introducers.
type NoticeHandler interface {
	// Bulletin is called for each answer of an introducer. The notices are valid only during the call, and may be replays.
	Bulletin(now mono.Time, notices [][]byte)
}

// bulletins is what a visit knows of one introducer's notices.
type bulletins struct {
	cursor uint64
	// owed is true until the introducer has the group's own notice.
	owed bool
	// freshUntil is when its last answer is too old, and lostUntil when it has made up for a restart.
	freshUntil, lostUntil mono.Time
}

// LeaveNotice has the introducers keep a few bytes for the other members, in place of this member's last notice.
// A large, busy channel leaves none, since each of its messages would cost the introducers a registration.
func (g *Group) LeaveNotice(now mono.Time, payload []byte) {
	r := &g.rendezvous
	if len(r.visits) == 0 || g.demand > Calm && g.wishes.Members >= largeStream {
		return
	}
	r.notice = g.keys.SealLetter(r.notice, link.KindRegister, g.node.entropy, payload)
	prompt := r.noticed.Take(now, promptNotices, 1) && !g.asleep && !g.node.asleep
	for i := range r.visits {
		v := &r.visits[i]
		v.bulletins.owed, v.reworded = true, true
		switch {
		case !g.registersWith(v) || v.failing():
		case prompt: // the app may put the node to sleep before the next tick
			g.register(now, v, v.unanswered > 0 && v.wantRoster)
		default:
			g.renew(now, v)
		}
	}
}

// AskNotices reports whether each introducer that works has answered since a time. It asks those that have not.
func (g *Group) AskNotices(now, since mono.Time) (answered bool) {
	answered = true
	for i := range g.rendezvous.visits {
		v := &g.rendezvous.visits[i]
		if v.bulletins.freshUntil > since || v.failing() || !g.registersWith(v) {
			continue
		}
		if answered = false; v.unanswered == 0 && !v.held {
			v.dueAt = now
			g.wake(now)
		}
	}
	return answered
}

// NoticesLostUntil returns until when the notices are incomplete, because every introducer that answers has restarted.
func (g *Group) NoticesLostUntil() mono.Time {
	until := mono.Never
	for i := range g.rendezvous.visits {
		if v := &g.rendezvous.visits[i]; v.rank != 0 && !v.failing() && g.registersWith(v) {
			until = min(until, v.bulletins.lostUntil)
		}
	}
	if until == mono.Never {
		return 0
	}
	return until
}

// takeBulletin takes each answer to a registration, before the visit does. It returns the notices that members have sealed.
func (g *Group) takeBulletin(now mono.Time, v *visit, answer *introducer.Answer) (notices [][]byte) {
	b, forgotten := &v.bulletins, v.rank != 0 && v.rank != answer.Rank
	b.freshUntil, b.owed = now.Add(bulletinLife), b.owed && v.reworded
	if !answer.Young {
		b.lostUntil = 0
	} else if forgotten {
		b.lostUntil, b.owed = now.Add(introducer.Infancy), g.rendezvous.notice != nil
	}
	if answer.Cursor != 0 {
		b.cursor = answer.Cursor
	}
	for _, sealed := range answer.Notices {
		if payload, ok := g.keys.OpenLetter(sealed); ok && link.Kind(sealed[0]) == link.KindRegister {
			notices = append(notices, payload)
		}
	}
	return notices
}
