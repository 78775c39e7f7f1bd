package rpc

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
)

// A newcomer waits joinProbePatience for keepers that are alive, and joinProbeQueue if they say that they are busy. Its links would only add to their load.
const joinProbePatience, joinProbeQueue = 10 * time.Second, time.Minute

// JoinProbe is a newcomer's question whether it can join through the keepers alone, with no links. One keeper's yes is enough,
// since it only saves time. It takes two that say no or are silent, so that a keeper which restarts sends no crowd into the mesh.
type JoinProbe struct {
	channelCaller
	// It began at since, and a keeper last had it wait in line at queuedAt, if that is later.
	since, queuedAt mono.Time
	// So many keepers were asked. Calls holds the questions to those that have not said no.
	calls []*session.Call
	asked int
	// Guide, unless nil, is that of the keeper By, which has said yes.
	Guide []byte
	By    fleet.Keeper
}

// NewJoinProbe asks some of the channel's keepers.
func NewJoinProbe(now mono.Time, config Config, keepers []fleet.Keeper) *JoinProbe {
	e := &JoinProbe{channelCaller: channelCaller{Config: config, due: now.Add(checkEvery)}, since: now, queuedAt: now, asked: len(keepers)}
	for _, k := range keepers {
		call := e.callOn(now, k, kindGuide, []byte{asNewcomer}, func(_ mono.Time, s standing, rest *wire.Reader) {
			raw := rest.Bytes(rest.Len())
			if guide := ParseGuide(raw); s.refusal != 0 || guide == nil || !guide.EndsJoins || !guide.Room {
				e.calls = slices.DeleteFunc(e.calls, func(call *session.Call) bool { return call.To == session.Server(k) })
			} else if e.Guide == nil {
				e.Guide, e.By = raw, k
			}
		})
		call.Urgent, call.Priority, e.calls = true, session.Awaited, append(e.calls, call)
	}
	return e
}

// Waits reports whether the newcomer should go on without links for now. Sending is true if it has a message, which neighbours could take.
func (e *JoinProbe) Waits(now mono.Time, sending bool) bool {
	noes := e.asked
	for _, call := range e.calls {
		noes -= int(flag(!e.Sessions.Failing(call.To)))
		if e.Sessions.Queued(now, call.To) {
			e.queuedAt = now
		}
	}
	until := e.since.Add(joinProbePatience)
	if !sending { // its turn may have come just now
		until = min(e.queuedAt.Add(joinProbePatience), e.since.Add(joinProbeQueue))
	}
	e.due = now.Add(checkEvery)
	return now < until && (e.Guide != nil || noes < min(fleet.Quorum, e.asked))
}

// Excuse says that the newcomer is short of CPU itself. That counts like a wait in line, since links would cost it more.
func (e *JoinProbe) Excuse(now mono.Time) { e.queuedAt = now }

// Cancel ends its calls.
func (e *JoinProbe) Cancel() {
	for _, call := range e.calls {
		e.Sessions.Cancel(call)
	}
}

// Enter begins the visit of a newcomer whom a keeper has given that guide.
func (v *Client) Enter(now mono.Time, guide []byte) {
	v.takeGuide(now, guide)
	v.LostTouch(now)
}
