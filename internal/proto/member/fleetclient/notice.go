package fleetclient

import (
	"errors"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/folder"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/proto/feed/rpc"
)

// A phone that only visits hears that its fleet is banned from nobody but that fleet. So a member that drops one tells its
// keepers why, whenever it is awake. They may be gone for good, so a try lasts noticeTry, and the duty noticeLife.
const noticeTry, rarestNotice, noticeLife = 10 * time.Second, time.Hour, 30 * 24 * time.Hour

type notice struct {
	// quorumCall is the present try, or nil. It ends at due, and otherwise the next begins then.
	quorumCall *rpc.QuorumCall
	due        mono.Time
	pause      time.Duration
}

func (g *Client) setOusted(ousted folder.Ousted) {
	g.stopNotice()
	g.notice = notice{}
	g.config.Writer.Amend(func(s *folder.Settings) { s.Ousted = ousted })
}

func (g *Client) stopNotice() {
	if n := &g.notice; n.quorumCall != nil {
		n.quorumCall.Cancel()
		n.quorumCall = nil
	}
}

func (g *Client) owesNotice() bool {
	return g.config.Settings.Ousted.List != nil && g.member.Awake() && !g.closed
}

func (g *Client) noticeDeadline() mono.Time {
	switch n := &g.notice; {
	case n.quorumCall == nil && !g.owesNotice():
		return mono.Never
	case n.quorumCall == nil:
		return max(n.due, g.member.Now())
	case g.owesNotice():
		return min(n.due, n.quorumCall.Deadline())
	}
	return g.member.Now()
}

func (g *Client) tickNotice() {
	now, n := g.member.Now(), &g.notice
	switch {
	case g.noticeDeadline() > now:
	case n.quorumCall == nil:
		g.beginNotice(now)
	case !g.owesNotice():
		g.stopNotice()
		n.due = now
	case now >= n.due:
		g.stopNotice()
		n.due, n.pause = now.Add(n.pause), min(2*n.pause+noticeTry, rarestNotice)
	default:
		if list, err := n.quorumCall.Tick(now); list != nil || errors.Is(err, fleet.Barred) { // keepers that know of it serve nobody
			g.setOusted(folder.Ousted{})
		} else if err != nil {
			n.quorumCall = nil
		}
	}
}

func (g *Client) beginNotice(now mono.Time) {
	ousted := g.config.Settings.Ousted
	list, err := fleet.ParseList(ousted.List)
	if err != nil || list.Fleet == g.Edition().Fleet || g.member.Wall().Sub(ousted.At) > noticeLife {
		g.setOusted(folder.Ousted{})
		return
	}
	g.notice.quorumCall = rpc.Notify(now, g.member.Calls(), list, g.config.Guard.RecordSync().CredentialsOf(list.Fleet))
	g.notice.due = now.Add(noticeTry)
}
